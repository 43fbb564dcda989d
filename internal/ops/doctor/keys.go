package doctor

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"time"

	"tallyglass.example/tallyglass/internal/member"
	"tallyglass.example/tallyglass/internal/member/keyfolder"
	"tallyglass.example/tallyglass/internal/member/monitor"
	"tallyglass.example/tallyglass/internal/ops/change"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/status"
)

// Change turns the review of a renewal or a motion into findings.
func Change(results []change.Result) []Finding {
	var f findings
	for _, r := range results {
		switch {
		case r.Err != nil:
			f.add(r.Check, Fail, "%s", strings.TrimPrefix(r.Err.Error(), change.ErrRefused.Error()+": "))
		case r.Warning:
			f.add(r.Check, Warn, "%s", r.Text)
		default:
			f.add(r.Check, OK, "%s", r.Text)
		}
	}
	return f
}

// keys returns the newest seat that the member's keys have on chain, which may be nil.
func (f *findings) keys(files Files, chain *spec.Chain) *keyfolder.Seat {
	var committees []*spec.Committee
	if chain != nil {
		committees = chain.Committees()
	}
	seat, err := keyfolder.FindSeat(files.Keys, committees...)
	switch {
	case err != nil:
		f.add("keys", Fail, "%v", err)
		return nil
	case chain == nil:
		return nil
	case seat != nil:
		f.seat(seat)
	case awaitsSeat(files.Keys, chain):
		f.add("keys", Warn, "they have no seat yet, as far as this member knows; it waits for a motion or a renewal")
	default:
		f.add("keys", Fail, "those in %s belong to no member of this genesis; check both paths", files.Keys)
		return nil
	}
	f.secrets(files, seat)
	return seat
}

// awaitsSeat reports whether a key folder is a newcomer's, or holds the keys of a renewal.
func awaitsSeat(dir string, chain *spec.Chain) bool {
	_, err := os.Stat(keyfolder.RenewedPath(dir))
	return keyfolder.CardIn(dir).Chain == chain.Hash() || err == nil
}

func (f *findings) seat(seat *keyfolder.Seat) {
	c := seat.Committee
	since := c.Due(c.FirstRound(c.KeysSince(seat.Number)))
	switch standing := monitor.StandingOf(c, seat.Name()); {
	case standing != nil && standing.Kind == status.KeysReplaced:
		f.add("keys", Fail, "%v", standing)
	case standing != nil:
		f.add("keys", Warn, "%v", standing)
	case monitor.OperatorKeyReplaced(c, seat.Number):
		f.add("keys", Fail, "%s", status.OperatorKeyAdvice)
	case time.Since(since) > status.OldKeys:
		f.add("keys", Warn, "they are %s's, and over a year old; run tallyglass renew", seat.Name())
	default:
		f.add("keys", OK, "they are %s's, from %s", seat.Name(), since.Format(time.DateOnly))
	}
	if c == c.Chain().Newest() {
		f.add("keys", OK, "the seat's operator key is %x", []byte(c.Members[seat.Number].OperatorKey))
	}
}

// earlierKeys says so if the seat's earlier keys, and so their backups, may be destroyed.
func (f *findings) earlierKeys(seat *keyfolder.Seat, report status.Report) {
	if earlierKeysAreSpent(seat, report) {
		f.add("keys", OK, "they are in force, and no round needs earlier keys")
	}
}

// CheckEarlierKeysSpent fails unless the running member, whose API is at an address, shows that nobody needs
// its seat's earlier keys. A machine that replaces a lost one holds a single key from the start,
// so its files prove nothing. It returns the member's newest round.
func CheckEarlierKeysSpent(ctx context.Context, keysDir, address string, chain *spec.Chain) (uint64, error) {
	seat, err := keyfolder.FindSeat(keysDir, chain.Newest())
	if err != nil {
		return 0, err
	} else if seat == nil {
		return 0, fmt.Errorf("no keys in %s have a seat; if the member has left and ended, delete the unused ones from %s; "+
			"otherwise the old keys may still be needed", keysDir, keyfolder.RenewedPath(keysDir))
	}
	report, err := askStatus(ctx, address, chain.Hash())
	if err != nil || !earlierKeysAreSpent(seat, report) {
		return 0, errors.Join(errors.New("the old keys may still be needed; wait until the member runs with keys that "+
			"have been in force for some minutes, and tallyglass status shows it and the beacon as sound"), err)
	}
	return report.Round, nil
}

func earlierKeysAreSpent(seat *keyfolder.Seat, report status.Report) bool {
	c := seat.Committee
	first := c.FirstRound(c.KeysSince(seat.Number))
	over := c == c.Chain().Newest() && report.Round >= first-1+member.EraseAfter
	holdsThePast := slices.ContainsFunc(report.Members, func(m status.Member) bool {
		return m.Name == seat.Name() && m.Name == report.ViewOf && m.State == status.OK
	})
	return over && holdsThePast && report.Alarm() == nil
}

// secrets checks where the secrets lie. seat may be nil.
func (f *findings) secrets(files Files, seat *keyfolder.Seat) {
	folders, _ := keyfolder.SeedFolders(files.Keys) // FindSeat has reported any failure
	for _, folder := range folders {
		secret := keyfolder.SeedPath(folder)
		if info, err := os.Stat(secret); err == nil && info.Mode()&0o077 != 0 && runtime.GOOS != "windows" {
			f.add("keys", Fail, "other users have access to the secret; chmod 600 %s", secret)
		}
		if seat != nil && folder != seat.Folder {
			f.add("keys", OK, "%s holds other keys: old ones that are not erased yet, or new ones with no seat yet", folder)
		}
	}
	for _, path := range keyfolder.OperatorKeysIn(files.Keys) {
		f.add("keys", Warn, "%s is an operator key, so a thief here could keep the seat; move it offline", path)
	}
	data, _ := filepath.Abs(files.Dir)
	keys, _ := filepath.Abs(files.Keys)
	if within, err := filepath.Rel(data, keys); err == nil && filepath.IsLocal(within) {
		f.add("keys", Warn, "they are inside the data folder, so wiping or restoring that hits them too; move them")
	}
}
