package wire

import (
	"bytes"
	"flag"
	"fmt"
	"os"
	"regexp"
	"slices"
	"testing"

	"tallyglass.example/tallyglass/internal/sys/version"
)

var update = flag.Bool("update", false, "write docs/vectors/members/messages.txt again")

const vectorsPath = "../../../../docs/vectors/members/messages.txt"

// Each sample's numbers all differ, so two that change places change its bytes. These do that for the flags.
var flagSamples = []Message{
	&Heartbeat{Asks: true}, &Heartbeat{Condition: Condition{Ready: true}}, &Heartbeat{Condition: Condition{HasRecord: true}},
}

// If a line changes, two releases can no longer run side by side (see CONTRIBUTING.md). Add new ones with -update.
func TestEveryMessageHasItsFrozenBytes(t *testing.T) {
	got := fmt.Appendf(nil, "# Wire version %d. Each message between members: its fields, and then its bytes.\n", version.Wire)
	got = append(got, "# Zeros at the end of a field of bytes are shown as dots.\n"...)
	trailingZeros := regexp.MustCompile(`( 0)+\]`)
	for _, m := range slices.Concat(samples, longSamples, flagSamples) {
		fields := trailingZeros.ReplaceAllString(fmt.Sprintf("%+v", m), " ...]")
		got = fmt.Appendf(got, "\n%s %s\n%x\n", fmt.Sprintf("%T", m)[len("*wire."):], fields[1:], Encode(m))
	}
	if *update {
		os.WriteFile(vectorsPath, got, 0o644)
	}
	if want, _ := os.ReadFile(vectorsPath); !bytes.Equal(got, want) {
		t.Errorf("the messages are no longer as in %s:\n%s", vectorsPath, got)
	}
}
