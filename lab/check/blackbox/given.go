package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
)

// watchCluster describes a devnet whose processes somebody else runs, perhaps on many machines.
func watchCluster(dir string) (*cluster, error) {
	c := &cluster{dir: dir}
	if !c.readLayout() {
		return nil, fmt.Errorf("%s cannot be read", filepath.Join(dir, "devnet.json"))
	}
	c.seated = numbers(0, c.chain.size)
	return c, nil
}

var standardInput = bufio.NewReader(os.Stdin)

// given waits while somebody else plays a fault, such as a power cut, and then says on one line what it was.
func (d *driver) given(ctx context.Context) error {
	var spans []span
	told := make(chan error, 1)
	go func() {
		line, err := standardInput.ReadBytes('\n')
		told <- errors.Join(err, json.Unmarshal(line, &spans))
	}()
	select {
	case <-ctx.Done():
		return ctx.Err()
	case err := <-told:
		d.readers.mu.Lock()
		defer d.readers.mu.Unlock()
		d.readers.record.Spans = append(d.readers.record.Spans, spans...)
		return err
	}
}
