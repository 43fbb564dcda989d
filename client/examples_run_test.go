package client_test

import (
	"math"
	"os"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/apitest"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// The examples find their beacon in $CHAIN and $URL. Here it began a minute ago, and halts after the round last.
func TestExamples(t *testing.T) {
	for _, test := range []struct {
		example func()
		last    uint64
		want    string
	}{
		{Example, math.MaxUint64, "32 verified bytes\n"},
		{ExampleClient_Watch, 12, "1 2 3 4 5 6 7 8 9 10 11 12 "},
		{ExampleClient_Latest, 3, "nothing since round 3\n"},
		{ExampleClient_Transcript, 3, "member-001\nmember-002\nmember-003\n"},
	} {
		network := chaintest.New(1, 4, spec.Params{StartMS: time.Now().Add(-time.Minute).UnixMilli(), RoundsPerEpoch: 2})
		url, stop := apitest.Live(network, test.last)
		t.Setenv("CHAIN", network.Hash().String())
		t.Setenv("URL", url)
		stdout, file := os.Stdout, chaintest.Must(os.CreateTemp(t.TempDir(), ""))
		os.Stdout = file
		test.example()
		os.Stdout = stdout
		file.Close()
		stop()
		if got := string(chaintest.Must(os.ReadFile(file.Name()))); got != test.want {
			t.Errorf("got %q, want %q", got, test.want)
		}
	}
}
