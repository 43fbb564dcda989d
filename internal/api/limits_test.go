package api

import (
	"testing"
	"time"
)

// docs/SECURITY.md gives this sum.
func TestWhatStrangersCanPinInAMirrorsKernelIsBounded(t *testing.T) {
	l := MirrorLimits()
	if sum := l.Connections*24<<10 + l.UnsentBytes*5/4; l.UnsentBytes == 0 || sum > 1051<<20 {
		t.Errorf("they can pin %d MiB, of which %d are shared", sum>>20, l.UnsentBytes>>20)
	}
}

// P65 is the limit. The process's part is scaled from the flood that docs/SECURITY.md reports.
func TestAFloodedMirrorFitsInTwoGiB(t *testing.T) {
	const inKernel, inProcess = 24 << 10, 462 << 20 / 17_800
	l := MirrorLimits()
	if sum := int64(l.Connections)*(inKernel+inProcess) + int64(l.UnsentBytes)*5/4; sum > 2<<30 {
		t.Errorf("a flood can take %d MiB", sum>>20)
	}
}

// A client gives a stream up half a second after these times.
func TestHeartbeatsComeWhenTheSpecificationSays(t *testing.T) {
	usual, most := heartbeatAfter(2*time.Second), heartbeatAfter(time.Hour)
	if usual != 2500*time.Millisecond || most != 15*time.Second {
		t.Errorf("they come after %v, and %v at most", usual, most)
	}
}
