package signstate_test

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/gofrs/flock"

	"tallyglass.example/tallyglass/internal/member/signstate"
	"tallyglass.example/tallyglass/internal/sys/durable"
)

var sample = signstate.Record{
	Last: signstate.Position{Height: 7, Turn: 2, Step: signstate.Precommit},
	Vote: []byte("vote"), Lock: []byte("lock"), Polka: []byte("polka"), Noted: 8, Abstain: 3, Resumed: 4,
	Intents: []signstate.Intent{{Member: 5, Signature: [64]byte{6}}}, Forgot: 4,
}.Bytes()

func TestAnyDamageIsNoticed(t *testing.T) {
	t.Run("used", func(t *testing.T) { damageEveryByte(t, sample) })
	t.Run("fresh", func(t *testing.T) { damageEveryByte(t, signstate.Record{}.Bytes()) })
}

func damageEveryByte(t *testing.T, sample []byte) {
	if r, err := signstate.Parse(sample); err != nil || !bytes.Equal(r.Bytes(), sample) {
		t.Fatalf("a whole record does not come back: %v", err)
	}
	for at := range sample {
		flipped := bytes.Clone(sample)
		flipped[at] ^= 1
		for _, damaged := range [][]byte{flipped, sample[:at], append(bytes.Clone(sample), sample[:at+1]...)} {
			if _, err := signstate.Parse(damaged); !signstate.Lost(err) {
				t.Errorf("damage at byte %d: %v", at, err)
			}
		}
	}
}

func TestNoFieldIsLostWhenItAloneIsSet(t *testing.T) {
	zero := []byte{0}
	for _, r := range []signstate.Record{
		{Last: signstate.Position{Height: 1}}, {Last: signstate.Position{Turn: 1}}, {Last: signstate.Position{Step: 1}},
		{Vote: zero}, {Lock: zero}, {Polka: zero}, {Noted: 1}, {Abstain: 1}, {Resumed: 1}, {Forgot: 1}, {Intents: []signstate.Intent{{}}},
	} {
		if got, err := signstate.Parse(r.Bytes()); err != nil || fmt.Sprint(got) != fmt.Sprint(r) {
			t.Errorf("%+v comes back as %+v: %v", r, got, err)
		}
	}
}

// The checksum is added here, since no fuzzer would find it.
func FuzzParse(f *testing.F) {
	f.Add(sample[:len(sample)-32])
	f.Add([]byte{})
	f.Fuzz(func(t *testing.T, body []byte) {
		data := durable.AddChecksum(body)
		if r, err := signstate.Parse(data); err == nil && data[0] == sample[0] && !bytes.Equal(r.Bytes(), data) {
			t.Error("a record has a second encoding")
		}
	})
}

func TestAnotherReleasesRecordIsNotTakenForDamage(t *testing.T) {
	usedByVersion1 := []byte{0: 1, 8: 7, 25: 0}
	for _, body := range [][]byte{usedByVersion1, []byte("\x07 whatever a later release keeps")} {
		if _, err := signstate.Parse(durable.AddChecksum(body)); !errors.Is(err, signstate.ErrVersion) {
			t.Errorf("version %d: got %v", body[0], err)
		}
	}
}

// Its member may have seen any other vote at the height that it noted, with no intent.
func TestARecordOfTheReleaseBeforeIsReadAndHasForgottenItsIntents(t *testing.T) {
	body := append([]byte{0: 4, 8: 7, 13: 2, 21: 8, 47: 1, 48: 'v', 50: 0}, "polka"...)
	want := signstate.Record{
		Last: signstate.Position{Height: 7, Step: signstate.Prevote}, Vote: []byte("v"), Polka: []byte("polka"), Noted: 8, Forgot: 8,
	}
	if got, err := signstate.Parse(durable.AddChecksum(body)); err != nil || fmt.Sprint(got) != fmt.Sprint(want) {
		t.Errorf("got %+v: %v", got, err)
	}
}

// A height that is open during the upgrade must go on, and not in the turn of the last ballot.
func TestARecordWithoutMarksIsReadAsHavingLeasedItsLastTurn(t *testing.T) {
	body := append([]byte{0: 5, 8: 7, 12: 3, 13: 2, 21: 7, 59: 1, 61: 9, 125: 0}, "polka"...)
	want := signstate.Record{
		Last: signstate.Position{Height: 7, Turn: 3, Step: signstate.Prevote}, Polka: []byte("polka"), Noted: 7,
		Intents: []signstate.Intent{{Member: 9}}, Leased: 3,
	}
	if got, err := signstate.Parse(durable.AddChecksum(body)); err != nil || fmt.Sprint(got) != fmt.Sprint(want) {
		t.Errorf("got %+v: %v", got, err)
	}
}

// Each of two copies of a record must be shown the other's intent, and a member must not be able to grow the record.
func TestARecordKeepsAMembersNewestIntentAndOneRival(t *testing.T) {
	mark := func(number uint32, nonce byte) signstate.Mark {
		return signstate.Mark{Number: number, Nonce: [16]byte{nonce}}
	}
	r := signstate.Record{Mark: mark(4, 4), Leased: 2}
	for _, step := range []struct {
		mark    signstate.Mark
		changes bool
	}{{mark(0, 0), true}, {mark(2, 1), true}, {mark(2, 1), false}, {mark(1, 1), false}, {mark(2, 2), true}, {mark(2, 3), false}} {
		if r.Witness(signstate.Intent{Member: 1, Mark: step.mark}) != step.changes {
			t.Errorf("%+v did not change it as it should", step.mark)
		}
	}
	read, err := signstate.Parse(r.Bytes())
	if err != nil || fmt.Sprint(read) != fmt.Sprint(r) || len(r.Intents) != 2 {
		t.Fatalf("%+v is read as %+v: %v", r, read, err)
	}
	for nonce := range byte(4) {
		if own := mark(2, nonce); !r.IntentOf(1, own).Mark.Outdates(own) {
			t.Errorf("the copy with %+v is not shown a rival", own)
		}
	}
}

// It has dropped the intents of those heights, or never had them.
func TestARecordDeniesNoHeightBeforeItsNoteOrThatItSitsOut(t *testing.T) {
	for _, r := range []signstate.Record{{Noted: 8}, {Noted: 7, Abstain: 7}} {
		if began, _ := r.Began(1); began != 7 {
			t.Errorf("%+v denies the heights above %d", r, began)
		}
	}
}

func TestResumeNeverReplacesAWholeRecord(t *testing.T) {
	path := filepath.Join(t.TempDir(), "record")
	if err := os.WriteFile(path, sample[1:], 0o600); err != nil {
		t.Fatal(err)
	}
	if err := signstate.Resume(path, 9); err != nil {
		t.Fatalf("over a damaged record: %v", err)
	}
	if err := signstate.Resume(path, 5); !errors.Is(err, fs.ErrExist) {
		t.Errorf("over a whole record: %v", err)
	}
	r, _ := signstate.Load(path)
	if r.Abstain != 8 || r.Noted != 9 {
		t.Errorf("the record is %+v", r)
	}
	if !r.Covers(signstate.Position{Height: 9, Turn: 4}) || r.Covers(signstate.Position{Height: 10}) {
		t.Error("an old vote must be excused at the resumed height, and at no later one")
	}
}

// A resume is stopped while it holds the lock. A folder that is not empty stands for a draft that cannot be removed.
func TestAResumeThatCannotBeCancelledKeepsItsLock(t *testing.T) {
	path := filepath.Join(t.TempDir(), "record")
	held := flock.New(path + ".lock")
	if err := errors.Join(held.Lock(), os.MkdirAll(path+".resume-1/x", 0o700)); err != nil {
		t.Fatal(err)
	}
	defer held.Close()
	for _, start := range []string{"first", "next"} {
		if unlock, err := signstate.Lock(path); err == nil {
			unlock()
			t.Errorf("the %s start got the lock, and the draft is still there", start)
		}
	}
}

// A resume is stopped before its rename, and the member is killed just as it has taken that resume's lock away.
func TestACancellingThatWasCutShortIsFinishedAtTheNextStart(t *testing.T) {
	path := filepath.Join(t.TempDir(), "record")
	held, draft := flock.New(path+".lock"), path+".resume-1"
	defer held.Close()
	start := func() (cancels bool) {
		if err := os.WriteFile(draft, signstate.ResumedAt(9).Bytes(), 0o600); err != nil {
			t.Fatal(err)
		}
		unlock, err := signstate.Lock(path)
		if err != nil {
			t.Fatal(err)
		}
		defer unlock()
		_, err = os.Stat(draft)
		return errors.Is(err, fs.ErrNotExist)
	}
	if err := errors.Join(held.Lock(), os.Rename(path+".lock", path+".lock-taken")); err != nil {
		t.Fatal(err)
	}
	if !start() {
		t.Error("the member has the lock, and the resume can still replace its record")
	}
	if start() {
		t.Error("a later resume was cancelled, though it held nobody up")
	}
}
