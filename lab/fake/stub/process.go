package stub

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"runtime"
	"strings"
)

// An Order tells a process what to serve. One process can hold only about 19,000 connections.
type Order struct {
	Answers     *Answers
	Certificate []byte // PEM with the key; without it there is no TLS
	Loops       int
}

// A Process is a running stub.
type Process struct {
	URL string
	*exec.Cmd
}

// Start runs a stub, which lasts until it is killed or this process ends.
// argv must name a program that calls [Part].
func (o Order) Start(argv ...string) (*Process, error) {
	p := &Process{Cmd: exec.Command(argv[0], argv[1:]...)}
	p.Stderr = os.Stderr
	in, errIn := p.StdinPipe()
	out, errOut := p.StdoutPipe()
	if err := errors.Join(errIn, errOut); err != nil {
		return nil, err
	}
	if err := p.Start(); err != nil {
		return nil, err
	}
	errOrder := gob.NewEncoder(in).Encode(o)
	line, errURL := bufio.NewReader(out).ReadString('\n')
	if err := errors.Join(errOrder, errURL); err != nil {
		p.Stop()
		return nil, fmt.Errorf("a stub did not start: %w", err)
	}
	p.URL = strings.TrimSpace(line)
	return p, nil
}

// Stop kills the stub, and waits until it has gone.
func (p *Process) Stop() {
	_ = p.Process.Kill() // it may have ended already
	_ = p.Wait()
}

// Part reads an order, writes its URL, and serves until in is closed.
func Part(ctx context.Context, in io.Reader, out io.Writer) error {
	var o Order
	if err := gob.NewDecoder(in).Decode(&o); err != nil {
		return err
	}
	scheme, config := "http", (*tls.Config)(nil)
	if o.Certificate != nil {
		pair, err := tls.X509KeyPair(o.Certificate, o.Certificate)
		if err != nil {
			return err
		}
		scheme, config = "https", &tls.Config{Certificates: []tls.Certificate{pair}, DynamicRecordSizingDisabled: true}
	}
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	fmt.Fprintf(out, "%s://%s\n", scheme, l.Addr())
	ctx, stop := context.WithCancel(ctx)
	go func() {
		defer stop()
		_, _ = io.Copy(io.Discard, in)
	}()
	runtime.GOMAXPROCS(2 * o.Loops) // a loop keeps its thread while it sleeps, and handshakes need others
	return o.Answers.Serve(ctx, l, config, o.Loops)
}
