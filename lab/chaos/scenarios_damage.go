package chaos

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tallyglass.example/tallyglass/internal/crypto/curve"
	"tallyglass.example/tallyglass/internal/store"
	"tallyglass.example/tallyglass/internal/sys/delay"
	"tallyglass.example/tallyglass/lab/check/history"
)

// RepairTime is how soon a running member must serve a record again, once it has found it damaged.
const RepairTime = 5 * time.Second

var damageScenarios = []Scenario{
	{Name: "bit-rot", Summary: "every member restarts with one bit flipped, each in a different place", Play: func(r *Run) {
		r.awaitRound(r.twoSeals())
		for _, kind := range recordKinds {
			records := r.pickRecords(kind, r.All())
			sealed := r.Sealed()
			r.Lapse()
			r.Kill(r.All())
			r.flip(records)
			r.ExpectRecovery(sealed, func() { r.Restart(r.All()) })
			r.expectRepaired(records, RejoinPaused)
		}
		r.ExpectBlock(r.NextHeight(), r.All())
	}},
	{Name: "live-damage", Summary: "with f down, all the others find a bit flipped while they run", Play: func(r *Run) {
		r.awaitRound(r.twoSeals())
		r.Kill(r.Victims) // so that a member which stopped for its repair would halt the beacon
		starts := r.starts()
		for _, kind := range recordKinds {
			records := r.pickRecords(kind, r.Others())
			r.MidBlock()
			r.flip(records)
			r.expectRepaired(records, RepairTime)
		}
		r.ExpectVoting(r.Others())
		if r.starts() != starts {
			r.Fatalf("a member restarted itself")
		}
	}},
	{
		Name:    "unreadable-file",
		Summary: "one member's file takes writes and fails every read, while a reader keeps asking for it",
		Setup: func(r *Run) {
			if _, err := exec.LookPath("strace"); err != nil || os.Geteuid() != 0 {
				r.result.Skipped = "it needs root and strace"
				runtime.Goexit()
			}
		},
		Play: playUnreadableFile,
	},
}

func playUnreadableFile(r *Run) {
	r.awaitRound(r.twoSeals())
	victim := r.Victims[:1]
	p := r.Net.Members[victim[0]]
	file, _ := store.Locate(filepath.Join(p.Dir, "store"), r.Net.Chain, store.Commitments, 0)
	calls := filepath.Join(r.Net.Dir, "calls")
	strace := exec.CommandContext(r.ctx, "strace", "-f", "-qq", "-s0", "-o", calls, "-p", strconv.Itoa(p.Run().Pid),
		"-P", file, "-e", "trace=pread64,preadv2,pwrite64", "-e", "inject=pread64,preadv2:error=EIO")
	r.must(strace.Start())
	mend := sync.OnceFunc(func() { _, _ = strace.Process.Signal(os.Interrupt), strace.Wait() })
	defer mend()
	r.Logf("reads of %s fail", file)
	for end := time.Now().Add(20 * time.Second); time.Now().Before(end); r.Wait(250 * time.Millisecond) {
		r.reader(p).Ask(r.ctx, history.Shares, r.FirstRound(1), 0)
	}
	const unreadable = "tallyglass_store_unreadable_records"
	alerted := r.metrics(victim[0], unreadable)[unreadable] > 0
	mend()

	// Whatever is fetched is written, so the writes show what the file has cost.
	log, err := os.ReadFile(calls)
	r.must(err)
	info, err := os.Stat(file)
	r.must(err)
	written := 0
	for _, call := range regexp.MustCompile(`pwrite64\(\d+, ""\.*, (\d+),`).FindAllSubmatch(log, -1) {
		size, _ := strconv.Atoi(string(call[1]))
		written += size
	}
	times := float64(written) / float64(info.Size())
	if r.Notef("the file was written %.1f times over", times); written == 0 || times > 10 || !alerted {
		r.Fatalf("the file was written %.1f times over, and the alert's condition is %v", times, alerted)
	}
	r.awaitEach("the repair", victim, time.Now().Add(time.Minute), func(_ int, metrics map[string]float64) bool {
		return metrics[unreadable] == 0
	})
	r.ExpectServing(victim, RejoinPaused)
}

// twoSeals returns a round by which members can be dealt different seals.
// If all that run lost the same one, none could repair it.
func (r *Run) twoSeals() uint64 { return max(12, r.FirstRound(1)+2*r.RoundsThrough(1)-1) }

func (r *Run) awaitRound(round uint64) {
	r.await(fmt.Sprint("round ", round), time.Now().Add(max(0, time.Until(r.Due(round)))+Resumption), func() bool {
		return r.history.Newest() >= round
	})
}

// starts counts how often members have started.
func (r *Run) starts() (count int) {
	for _, p := range r.Net.Members {
		log, _ := os.ReadFile(p.Log)
		count += bytes.Count(log, []byte(`msg="member started"`))
	}
	return count
}

// A recordKind is named by a document whose reading needs the record.
type recordKind struct {
	name     string
	document history.Document
}

var recordKinds = []recordKind{
	{"seal", history.Transcript}, {"shares", history.Shares}, {"opening", history.Transcript},
}

// A record is known by some of its bytes, so that no scenario depends on the store's layout.
type record struct {
	recordKind
	member int
	round  uint64
	bytes  []byte
}

// pickRecords gives each member a record of a past round, and different ones as far as there are enough.
func (r *Run) pickRecords(kind recordKind, m Members) (records []record) {
	// The first epoch is left out, because the probes keep its documents in every cache.
	first, past := r.FirstRound(1), r.history.Newest()
	step := uint64(1)
	switch kind.name {
	case "shares":
		step = uint64(r.RoundsPerEpoch)
	case "seal":
		step = r.RoundsThrough(1)
	}
	for k, i := range m {
		number := first + (r.picked+uint64(k))*step%(past+1-first)
		round, err := r.Net.Chain.VerifyRound(r.fetch(fmt.Sprintf("/v1/rounds/%d", number)))
		r.must(err)
		data := round.Proof.Opening[:]
		switch kind.name {
		case "seal":
			data = round.Proof.V
		case "shares":
			body := r.fetch(fmt.Sprintf("/v1/epochs/%d/shares", r.EpochOf(number)))
			shares, err := r.Net.Chain.VerifyShares(round.Proof.Header, body)
			r.must(err)
			data = shares.Encrypted[:curve.G1Size]
		}
		records = append(records, record{kind, i, number, data})
	}
	r.picked += uint64(len(m))
	return records
}

// fetch asks a mirror, so that no member has the answer in its cache.
func (r *Run) fetch(path string) (body []byte) {
	r.await(path, time.Now().Add(Resumption), func() bool {
		response, err := http.Get(r.Net.Mirrors[0].URL + path)
		if err != nil {
			return false
		}
		defer response.Body.Close()
		body, err = io.ReadAll(response.Body)
		return err == nil && response.StatusCode == http.StatusOK
	})
	return body
}

// find returns where a record's bytes lie in its member's store.
func (r *Run) find(rec record) map[string]int {
	offsets := map[string]int{}
	root := filepath.Join(r.Net.Members[rec.member].Dir, "store")
	r.must(filepath.WalkDir(root, func(path string, _ fs.DirEntry, _ error) error {
		data, _ := os.ReadFile(path) // it may be a folder, or gone
		if offset := bytes.Index(data, rec.bytes); offset >= 0 {
			offsets[path] = offset
		}
		return nil
	}))
	return offsets
}

// flip changes one bit of each record, in place.
func (r *Run) flip(records []record) {
	r.Logf("flip a bit in the %s of one round, on each of %d members", records[0].name, len(records))
	for _, rec := range records {
		offsets := r.find(rec)
		if len(offsets) == 0 {
			r.Fatalf("the %s of round %d is not on the disk of member %d", rec.name, rec.round, rec.member)
		}
		for path, offset := range offsets {
			at := r.Rand.IntN(len(rec.bytes))
			file, err := os.OpenFile(path, os.O_WRONLY, 0)
			r.must(err)
			_, err = file.WriteAt([]byte{rec.bytes[at] ^ 1<<r.Rand.IntN(8)}, int64(offset+at))
			r.must(err)
			r.must(file.Close())
		}
	}
}

// expectRepaired has each member find its damage by a read, and then both hold and serve the record within a limit.
// All are asked at once and no answer counts after the limit, or a late member would pass if it was asked late.
func (r *Run) expectRepaired(records []record, limit time.Duration) {
	repaired := func(rec record) bool {
		code := r.reader(r.Net.Members[rec.member]).Ask(r.ctx, rec.document, rec.round, 0)
		return code == http.StatusOK && len(r.find(rec)) > 0
	}
	found := time.Now()
	ctx, cancel := context.WithTimeout(r.ctx, limit)
	defer cancel()
	var askers errgroup.Group
	for _, rec := range records {
		askers.Go(func() error {
			for !repaired(rec) && ctx.Err() == nil {
				delay.Sleep(ctx, 100*time.Millisecond)
			}
			if ctx.Err() != nil {
				return fmt.Errorf("the %s of round %d at member %d did not come in time", rec.name, rec.round, rec.member)
			}
			return nil
		})
	}
	r.must(askers.Wait())
	r.Notef("each %s was served again within %v", records[0].name, time.Since(found).Round(10*time.Millisecond))
}
