package main

import (
	"testing"
	"time"

	"tallyglass.example/tallyglass/lab/storm"
)

// A simulation in which these clients did well would say nothing about their successors.
func TestTheClientsOfVersion2Collapse(t *testing.T) {
	if r := storm.Run(storm.Named("one-dies"), version2); r.Lag > 500*time.Millisecond {
		t.Errorf("a death alone should do no harm: %v", r)
	}
	for _, name := range []string{"late-rounds-and-death", "crowd-starts"} {
		if r := storm.Run(storm.Named(name), version2); r.Wait < 15*time.Second {
			t.Errorf("%s: no collapse: %v", name, r)
		}
	}
}
