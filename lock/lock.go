// Package lock encrypts sealed bids and moves to a coming round of the beacon. Nobody can open
// such a file before that round, and anybody can afterwards, without its sender's help.
//
//	file, err := lock.Lock(ctx, c, round, "auction 7, bidder ann", bid)
//	...
//	opened, err := c.Wait(ctx, round)
//	bid, err := lock.Unlock(opened, "auction 7, bidder ann", file)
//
// A lock reaches only one lookahead ahead, a little over six minutes by default. Its secrecy rests
// on an assumption that nobody outside the project has reviewed. docs/GAMES.md states it.
//
// The label says whose file it is, and for what. Whoever opens a file gives the label that it should
// have, so a rival cannot hand in a copy as its own. Take files only until [Deadline], and keep or
// publish each one whole: once the round is out, anybody can put other contents behind a file's header.
//
// The files are in the format of age (age-encryption.org/v1). [Recipient] and [Identity] work
// with filippo.io/age, for contents that are too large to hold in memory.
package lock

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"filippo.io/age"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/client"
	"tallyglass.example/tallyglass/internal/secrecy"
	"tallyglass.example/tallyglass/internal/sys/delay"
)

// Test for these with [errors.Is]. A file that does not open gives [beacon.ErrMalformed] if its header
// is not a lock's, [beacon.ErrWrongChain] if it is another chain's, and otherwise [beacon.ErrInvalid].
var (
	// ErrTooLate reports a round that is past its [Deadline].
	ErrTooLate = secrecy.ErrTooLate
	// ErrNotSealed reports a round that is too far ahead to have a key yet.
	ErrNotSealed = errors.New("not sealed yet")
)

// Deadline returns the time from which somebody may be able to open a round's files: a period and 2 s
// before it is due. An auction must take no file from then on, even if the round is late.
func Deadline(chain *beacon.Chain, round uint64) time.Time { return secrecy.Until(chain, round) }

// To returns the recipient for a round that is not past its [Deadline]. If the round is due within the
// lookahead and is not sealed yet, it waits for that, which takes up to a block.
func To(ctx context.Context, c *client.Client, round uint64, label string) (*Recipient, error) {
	chain := c.Chain()
	header, err := newHeader(chain.Hash(), round, label)
	if err != nil {
		return nil, err
	}
	if err := secrecy.Check(ctx, c, round); err != nil {
		return nil, err
	}
	for {
		seal, err := c.Seal(ctx, round)
		if err == nil {
			return &Recipient{header, seal.Key(round), chain}, nil
		} else if !errors.Is(err, client.ErrNotYet) {
			return nil, err
		}
		switch reach, err := c.Lookahead(ctx); { // a motion may have changed it
		case err != nil:
			return nil, err
		case time.Until(chain.Due(round)) > reach:
			return nil, fmt.Errorf("round %d is %w: it is due at %s, and a lock reaches only about %v ahead",
				round, ErrNotSealed, chain.Due(round).Format(beacon.TimeLayout), reach.Round(time.Second))
		case time.Until(Deadline(chain, round)) < sealPause:
			return nil, fmt.Errorf("round %d is %w, and it is now %w for it; choose one later in its block of %d rounds",
				round, ErrNotSealed, ErrTooLate, chain.RoundsPerBlock())
		case !delay.Sleep(ctx, sealPause):
			return nil, ctx.Err()
		}
	}
}

// sealPause is how often a seal that is about to come is asked for.
const sealPause = 250 * time.Millisecond

// Lock encrypts contents to a round. The file shows their length, so give all bids the same.
func Lock(ctx context.Context, c *client.Client, round uint64, label string, contents []byte) ([]byte, error) {
	recipient, err := To(ctx, c, round, label)
	if err != nil {
		return nil, err
	}
	file, err := encrypt(recipient, contents)
	if err := cmp.Or(err, secrecy.CheckClock(c.Chain(), round, time.Now())); err != nil { // a large file takes seconds
		return nil, err
	}
	return file, nil
}

func encrypt(recipient age.Recipient, contents []byte) ([]byte, error) {
	var file bytes.Buffer
	file.Grow(len(contents) + len(contents)/1024 + 1024)
	w, err := age.Encrypt(&file, recipient)
	if err != nil {
		return nil, err
	}
	_, err = w.Write(contents)
	err = errors.Join(err, w.Close())
	return file.Bytes(), err
}

// Unlock opens a file with its round. Take the round and the label from the rules of
// the auction or game, and never from the file or its sender.
func Unlock(round *beacon.Round, label string, file []byte) ([]byte, error) {
	identity, err := With(round, label)
	if err != nil {
		return nil, err
	}
	header, err := Inspect(file)
	if err != nil {
		return nil, err
	}
	if err := header.match(identity.header); err != nil {
		return nil, err
	}
	var contents bytes.Buffer
	contents.Grow(len(file) + bytes.MinRead)
	r, err := age.Decrypt(bytes.NewReader(file), identity)
	if err == nil {
		_, err = io.Copy(&contents, r)
	}
	if err != nil {
		return nil, errAltered
	}
	return contents.Bytes(), nil
}

var errAltered = fmt.Errorf("%w locked file: it was altered or cut short, or was not made with this round's key",
	beacon.ErrInvalid)
