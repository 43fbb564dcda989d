package main

import (
	"flag"
	"os/exec"
	"runtime"
	"strings"
	"testing"

	"tallyglass.example/tallyglass/internal/testkit/known"
)

var crowdedFlag = flag.Bool("crowded", false, "play the runs that fail on crowded cores, if taskset gives just so many")

// playOn runs a command of the laboratory, if it has the cores on which that was seen to fail.
func playOn(t *testing.T, cores int, command string) {
	if !*crowdedFlag || runtime.NumCPU() != cores {
		t.Skipf("it needs -crowded, and %d cores to itself", cores)
	}
	if said, err := exec.CommandContext(t.Context(), "go", strings.Fields("run . "+command)...).CombinedOutput(); err != nil {
		t.Errorf("%v:\n%s", err, said)
	}
}

func TestBlocksKeepUpUnderAFloodOnOneCore(t *testing.T) {
	if known.Bug(t, "KB11", `the block at \S+ did not come in time|sealed rounds fell to -`) {
		return
	}
	playOn(t, 1, "chaos worst-order --members 16 --load 50 --warmup 25s --uplink 100mbit")
}

const briefsLoad = "bench --members 120 --uplink none --lookahead 166s --warmup 14s --read-warmup 4s " +
	"--mirrors 24 --rate 300000 --waiters 40000 --shipped --clients 8"

func TestTheBriefsLoadLosesNothingOn32Cores(t *testing.T) { playOn(t, 32, briefsLoad+" --rounds 30") }

func TestACrashOfAllMirrorsLosesNothingOn32Cores(t *testing.T) {
	if known.Bug(t, "KB21", `[1-9]\d* failed`) {
		return
	}
	playOn(t, 32, briefsLoad+" --faults crash")
}

func TestAllOf120SeatsAreReplacedOnTimeOnEightCores(t *testing.T) {
	if known.Bug(t, "KB10", `on-time +BROKEN`) {
		return
	}
	playOn(t, 8, "chaos replace-all --members 120")
}

func TestThreeHundredMembersOutlastAnAttackOn32Cores(t *testing.T) {
	if known.Bug(t, "KB9", `a promise was broken`) {
		return
	}
	playOn(t, 32, "bench --members 300 --attack all-and-pieces --regions --lookahead 348s --warmup 90s --rounds 60")
}

func TestTheHeadStartReturnsUnderFalseAccusationsOn32Cores(t *testing.T) {
	if known.Bug(t, "HS1", `opened with early shares did not come in time`) {
		return
	}
	playOn(t, 32, "chaos bad-parts --members 120")
}
