package main

import (
	"bytes"
	"io"
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tallyglass.example/tallyglass/draw"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/apitest"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

func TestABatchThatWasCopiedInPartIsNotRegistered(t *testing.T) {
	t.Parallel()
	network := chaintest.New(1, 4, spec.Params{StartMS: time.Now().UnixMilli() - 10_000, PeriodMS: 500,
		RoundsPerEpoch: 2, EpochsPerBlock: 1, LookaheadMS: 2000})
	url, stop := apitest.Live(network, math.MaxUint64)
	defer stop()
	dir, organiser := t.TempDir(), draw.NewOrganiser()
	batch, dice := organiser.NewBatch(network.Reader(), time.Now()), draw.Rules{Method: draw.Integers, Count: 1, Range: &draw.Range{Min: 1, Max: 6}}
	var tickets []byte
	for i := range 3 {
		chaintest.Must(batch.Add(dice, nil, time.Unix(time.Now().Unix()-5, 0)))
		tickets = append(tickets, batch.Ticket(i).JSON()...)
	}
	write := func(name string, text []byte) { chaintest.Must(0, os.WriteFile(filepath.Join(dir, name), text, 0o600)) }
	run := func(draws int) error {
		var file bytes.Buffer
		batch.First(draws).Save(&file, 0)
		write("batch.jsonl", file.Bytes())
		cmd := rootCommand()
		cmd.SetArgs([]string{"ticket", "run", "--url", url, "--chain", network.Hash().String(), "--key", filepath.Join(dir, "key"), dir})
		cmd.SetOut(io.Discard)
		cmd.SetErr(io.Discard)
		return cmd.ExecuteContext(t.Context())
	}
	write("key", organiser.File())
	for range 2 { // before the tickets have been copied, and after
		if err := run(2); err == nil || !strings.Contains(err.Error(), "--plans") {
			t.Fatalf("a short copy: %v", err)
		}
		write("tickets.jsonl", tickets)
	}
	for range 2 { // once it is registered, it needs no tickets
		if err := run(3); err != nil {
			t.Fatalf("the whole batch: %v", err)
		}
		os.Remove(filepath.Join(dir, "tickets.jsonl"))
	}
}
