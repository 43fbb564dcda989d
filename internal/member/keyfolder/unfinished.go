package keyfolder

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"tallyglass.example/tallyglass/internal/member/keys"
	"tallyglass.example/tallyglass/internal/member/signstate"
	"tallyglass.example/tallyglass/internal/sys/durable"
)

// unfinishedCardPath holds the card while [Holder.Keygen] writes the other files.
func unfinishedCardPath(dir string) string { return filepath.Join(dir, "unfinished-card") }

// IsUnfinished reports whether a folder's keys are surely those of a [Holder.Keygen] that was cut short.
// Nobody has had their card, so they can never get a seat.
func IsUnfinished(dir string) bool {
	data, _ := ReadFile(unfinishedCardPath(dir))
	card, isBegun := ParseCard(data)
	for path, isOfCard := range map[string]func([]byte) bool{
		SeedPath(dir): func(data []byte) bool {
			seed, ok := ParseNodeSeed(data)
			return ok && seed.Keys().Owns(&card.Member)
		},
		OperatorPath(dir): func(data []byte) bool {
			file, ok := parseSeed(data, operatorSeed)
			return ok && bytes.Equal(keys.DeriveOperator(file.seed)[len(file.seed):], card.Member.OperatorKey)
		},
		RecordPath(dir): func(data []byte) bool { return bytes.Equal(data, signstate.Record{}.Bytes()) },
	} {
		if data, err := durable.Read(path); !isBegun || err != nil || (len(data) > 0 && !isOfCard(data)) {
			return false
		}
	}
	return checkAbsent(CardPath(dir), RenewedPath(dir)) == nil
}

// clearUnfinished leaves the unfinished card, so that it may itself be cut short.
func clearUnfinished(dir string) error {
	if !IsUnfinished(dir) {
		return nil
	}
	return errors.Join(eraseAny(SeedPath(dir)), eraseAny(OperatorPath(dir)), eraseAny(RecordPath(dir)))
}

func eraseAny(path string) error {
	if err := durable.Erase(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func checkAbsent(paths ...string) error {
	for _, path := range paths {
		if _, err := os.Lstat(path); err == nil {
			return errors.New(path + " exists, and keys are never overwritten; choose another folder")
		} else if !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}
