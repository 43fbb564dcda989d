package mirror_test

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"tallyglass.example/tallyglass/internal/api"
	"tallyglass.example/tallyglass/internal/history"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/apitest"
	"tallyglass.example/tallyglass/internal/testkit/bubble"
)

// A block has four rounds here, and a tile 120. Rounds 100 and 101 are in the blocks 25 and 26.
func TestARelaysSingleOldRounds(t *testing.T) {
	t.Parallel()
	t.Run("one costs its block, and is final", func(t *testing.T) {
		bubble.Test(t, func(t *testing.T) {
			node := apitest.Start(t)
			node.Open(490)
			var wide atomic.Int32
			m := start(t, config("", node.Now, proxy(t, node.URL, func(r *http.Request, body []byte) []byte {
				if apitest.AsksFor(r, history.Openings, 110) || apitest.AsksFor(r, history.Seals, 28) {
					wide.Add(1)
				}
				return body
			})))
			m.complete()
			wide.Store(0)
			m.wantBody("/v1/rounds/100", apitest.Round(100).JSON())
			for _, path := range []string{"/v1/rounds/100", "/v1/epochs/49/seal"} {
				if a := apitest.Get(m.url + api.ChainPath(net.Hash()) + path); !strings.Contains(a.Header.Get("Cache-Control"), "immutable") {
					t.Errorf("%s gives %d, with %v", path, a.Status, a.Header)
				}
			}
			if wide.Load() > 0 {
				t.Error("it fetched the tile")
			}
		})
	})

	swapOpenings := func(body []byte) { // those of rounds 99 and 100, which are both points of the group
		size := len(spec.Opening{})
		third, fourth := body[len(body)-2*size:][:size], body[len(body)-size:]
		kept := string(third)
		copy(third, fourth)
		copy(fourth, kept)
	}
	for name, lie := range map[string]struct {
		part        history.Part
		number      uint64
		spoil       func(body []byte)
		first, last uint64 // the rounds that must be refused
	}{
		"openings": {history.Openings, 100, swapOpenings, 99, 100},
		// The sign of the last signature. The answers for the blocks 24 and 25 both hold that seal.
		"certificates": {history.Seals, 25, func(body []byte) { body[len(body)-48] ^= 0x20 }, 93, 100},
	} {
		t.Run("a batch with false "+name+" fails only their readers, until the truth comes", func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				node := apitest.Start(t)
				node.Open(490)
				var lying atomic.Bool
				m := start(t, config("", node.Now, proxy(t, node.URL, func(r *http.Request, body []byte) []byte {
					if lying.Load() && apitest.AsksFor(r, lie.part, lie.number) {
						lie.spoil(body)
					}
					return body
				})))
				m.complete()
				for _, lies := range []bool{true, false} {
					lying.Store(lies)
					var readers sync.WaitGroup
					for number := uint64(81); number <= 130; number++ {
						readers.Go(func() {
							path := fmt.Sprint("/v1/rounds/", number)
							if !lies || number < lie.first || number > lie.last {
								m.wantBody(path, apitest.Round(number).JSON())
							} else if a := apitest.Get(m.url + path); a.Status != http.StatusServiceUnavailable {
								t.Errorf("%s gives %d %.100s", path, a.Status, a.Body)
							}
						})
					}
					readers.Wait()
				}
			})
		})
	}

	t.Run("false evidence is not passed on", func(t *testing.T) {
		bubble.Test(t, func(t *testing.T) {
			node := apitest.Start(t)
			node.Open(490)
			m := start(t, config("", node.Now, proxy(t, node.URL, func(r *http.Request, body []byte) []byte {
				if strings.HasSuffix(r.URL.Path, "/history/seals/25/27") {
					body[len(body)-net.SealSize()-48] ^= 0x20
				}
				return body
			})))
			m.complete()
			if _, err := net.VerifySeal(apitest.Get(m.url + "/v1/epochs/49/seal").Body); err != nil {
				t.Error(err)
			}
		})
	})
}
