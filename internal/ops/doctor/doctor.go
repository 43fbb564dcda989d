// Package doctor checks that a member or a mirror could run well here. It is
// safe beside a running one: it takes no lock, signs no vote and replaces no link.
package doctor

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"time"

	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/status"
	"tallyglass.example/tallyglass/internal/store"
	"tallyglass.example/tallyglass/internal/sys/durable"
	"tallyglass.example/tallyglass/internal/sys/host"
	"tallyglass.example/tallyglass/internal/sys/version"
)

// A Grade says how much a finding matters.
type Grade string

const (
	OK   Grade = "ok"
	Warn Grade = "warn"
	Fail Grade = "FAIL"
)

// A Finding is the outcome of a check. Unless it is OK, it says what to do.
type Finding struct {
	Check string
	Grade Grade
	Text  string
}

type findings []Finding

func (f *findings) add(check string, grade Grade, format string, args ...any) {
	*f = append(*f, Finding{check, grade, fmt.Sprintf(format, args...)})
}

// beacon passes on what a member says of the whole beacon.
func (f *findings) beacon(r status.Report) {
	if r.ViewOf == status.NoSeat {
		return // the check of its keys says why
	}
	if alarm := r.Alarm(); alarm != nil {
		f.add("beacon", Fail, "%v, as %s sees it; tallyglass status says what to do", alarm, r.ViewOf)
	} else {
		f.add("beacon", OK, "%s with a margin of %d, as %s sees it", r.State, r.Margin, r.ViewOf)
	}
}

// clock judges this clock by how far others' are ahead of it, give or take slack.
func (f *findings) clock(offsets []time.Duration, slack time.Duration) {
	if len(offsets) == 0 {
		f.add("clock", Warn, "nobody answered to compare it with; see that NTP is running")
		return
	}
	slices.Sort(offsets)
	ahead := -offsets[len(offsets)/2].Round(time.Millisecond)
	text := fmt.Sprintf("%+d ms against the median of %d others", ahead.Milliseconds(), len(offsets))
	switch off := ahead.Abs() - slack; {
	case off > time.Second:
		f.add("clock", Fail, "%s; set it, and run NTP", text)
	case off > 250*time.Millisecond || ahead-slack > 50*time.Millisecond: // fast clocks give the head start away
		f.add("clock", Warn, "%s; see that NTP is running", text)
	case slack > 0:
		f.add("clock", OK, "within about %v of %d others", slack, len(offsets))
	default:
		f.add("clock", OK, "%s", text)
	}
}

// disk checks a data folder, or the place where it will be made. chain may be nil.
func (f *findings) disk(dir string, chain *spec.Chain) {
	err := version.CheckDir(dir)
	if err == nil && chain != nil {
		err = store.CheckChain(filepath.Join(dir, "store"), chain)
	}
	if err != nil {
		f.add("disk", Fail, "%v", err)
		return
	}
	for _, err := os.Stat(dir); errors.Is(err, fs.ErrNotExist) && dir != filepath.Dir(dir); _, err = os.Stat(dir) {
		dir = filepath.Dir(dir)
	}
	sync, err := timeWrite(dir)
	if err != nil {
		f.add("disk", Fail, "%v; let this user write in %s", err, dir)
		return
	}
	space, err := host.Disk(dir)
	if err != nil {
		f.add("disk", Warn, "the free space in %s is unknown: %v", dir, err)
		return
	}
	text := fmt.Sprintf("a synced write takes %v; %.1f GB free",
		sync.Round(100*time.Microsecond), float64(space.Free)/1e9)
	days := math.Inf(1)
	if chain != nil {
		days = float64(space.Free) / bytesPerDay(chain.Newest())
		text += fmt.Sprintf(", which is %.0f days of history with all its shares", days)
	}
	switch {
	case space.Free < 100<<20:
		f.add("disk", Fail, "%s; make room", text)
	case days < 30:
		f.add("disk", Warn, "%s; plan a larger disk", text)
	case sync > 100*time.Millisecond:
		f.add("disk", Warn, "%s; every round waits for one, so use a faster disk", text)
	default:
		f.add("disk", OK, "%s", text)
	}
}

func bytesPerDay(c *spec.Committee) float64 {
	epoch := c.Scheme().CommitmentsSize() + c.Scheme().SharesSize() + c.EpochSize() + c.RoundsPerEpoch*len(spec.Opening{})
	return float64(epoch) / (float64(c.RoundsPerEpoch) * c.Period().Hours() / 24)
}

func timeWrite(dir string) (time.Duration, error) {
	path := filepath.Join(dir, fmt.Sprintf(".doctor-%d", os.Getpid()))
	defer os.Remove(path)
	start := time.Now()
	err := durable.Create(path, make([]byte, 4096), 0o600)
	return time.Since(start), err
}

func (f *findings) files(needed int) {
	if limit := host.FileLimit(); limit < needed {
		f.add("files", Fail, "%d may be open, and %d are needed; raise ulimit -n or LimitNOFILE", limit, needed)
	} else {
		f.add("files", OK, "%d may be open, and %d are needed", limit, needed)
	}
}
