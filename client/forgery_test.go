package client_test

import (
	"bytes"
	"errors"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/client"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// swapper needs no key. It gives round 9 the other valid certificate that the
// seal before it makes public, and is otherwise honest.
func swapper(t *testing.T) server {
	pinned := network().Open(9).Proof
	other := network().Seal(network().HeightOf(pinned.Header.Epoch) - 1).NextCertificate
	if network().CheckCertificate(pinned.Header, other) != nil || bytes.Equal(other, pinned.Certificate) {
		t.Fatal("the seal's evidence is no second certificate for round 9")
	}
	return rewriting(func(_ *http.Request, body string) string {
		return strings.ReplaceAll(body, hexOf(pinned.Certificate), hexOf(other))
	})
}

func TestAMirrorCannotSwapARoundsCertificate(t *testing.T) {
	liar := swapper(t)
	onSeals := func(s server) server {
		return func(r *http.Request) (*http.Response, error) {
			if isSeal(r) {
				return s(r)
			}
			return liar(r)
		}
	}
	liars := map[string]server{
		"with the seal changed to match": liar,
		"with the true seal":             onSeals(honest),
		"with the seal before":           onSeals(always(200, network().Seal(network().HeightOf(4)-1).JSON())),
		"with no seal":                   onSeals(always(404, nil)),
		"with a seal that never comes":   onSeals(silent),
	}
	for kind, liar := range liars {
		for name, call := range callsForRound9 {
			bubble(t, kind+"/"+name, func(t *testing.T) {
				advanceTo(9)
				start := time.Now()
				r, err := call(t, newFleet(append(slices.Repeat([]server{liar}, 6), honest)...))
				wantRound(t, 9, r, err)
				if took := time.Since(start); took >= time.Second {
					t.Errorf("it took %v", took)
				}
			})
		}
		bubble(t, kind+"/in a batch", func(t *testing.T) {
			advanceTo(40)
			next := uint64(1)
			for r, err := range newFleet(liar, honest).client().Watch(t.Context(), 1) {
				wantRound(t, next, r, err)
				if next == 12 {
					break
				}
				next++
			}
		})
	}
	bubble(t, "alone", func(t *testing.T) {
		advanceTo(9)
		if _, err := newFleet(onSeals(honest)).client().Get(t.Context(), 9); !errors.Is(err, beacon.ErrInvalid) {
			t.Errorf("got %v", err)
		}
	})
}

func TestASealIsFetchedOnceAndBeforeItsRoundsAreDue(t *testing.T) {
	bubble(t, "watching", func(t *testing.T) {
		const sealTakes = 200 * time.Millisecond
		f := newFleet(func(r *http.Request) (*http.Response, error) {
			if isSeal(r) {
				return slow(sealTakes, honest)(r)
			}
			return honest(r)
		})
		last := network().RoundsThrough(3)
		for r, err := range f.client().Watch(t.Context(), 1) {
			if err != nil || time.Since(r.Due) > 10*time.Millisecond {
				t.Fatalf("a round is late: %v", err)
			} else if r.Number == last {
				break
			}
		}
		if got := f.seals.Load(); got != 4 {
			t.Errorf("%d requests for 3 seals and the one that comes next", got)
		}
	})
}

// Each forgery here would also fail a costly check. Which refusal it gets shows
// that a cheap one came first, so that 39 liars cannot keep a client busy.
func TestForgeriesAreRefusedCheaply(t *testing.T) {
	members := network().Members
	proofs := strings.NewReplacer(hexOf(members[3].EncryptionProof), hexOf(members[2].EncryptionProof))
	other := chaintest.New(2, 4, spec.Params{})
	for want, body := range map[string]string{
		"does not hash":   proofs.Replace(string(network().Info())),
		"another chain":   string(other.Info()),
		"too many values": `{"genesis":{"members":[` + strings.Repeat("{},", 100_000) + `{}]}}`,
	} {
		f := newFleet(always(200, []byte(body)))
		_, err := client.Dial(t.Context(), beacon.Hash(network().Hash()), f.urls(), f.option())
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
	for want, spoil := range map[string]func(*spec.Transcript){
		"under another member": func(t *spec.Transcript) { t.Dealers[0].Name = "nobody" },
		"round 10, not 9":      func(t *spec.Transcript) { t.Round = network().Open(10) },
	} {
		bubble(t, want, func(t *testing.T) {
			advanceTo(9)
			forged := network().Transcript(network().Open(9), slices.Clone(shares(9).Commitments))
			spoil(forged)
			forged.Dealers[1].Commitment[9] ^= 1
			_, err := newFleet(rewriting(func(r *http.Request, body string) string {
				if isSeal(r) {
					return body
				}
				return string(forged.JSON())
			})).client().Transcript(t.Context(), 9)
			if err == nil || !strings.Contains(err.Error(), want) {
				t.Errorf("got %v", err)
			}
		})
	}
}
