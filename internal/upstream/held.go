package upstream

import (
	"context"
	"errors"
	"net/http"
	"regexp"
	"strconv"
	"time"

	"tallyglass.example/tallyglass/internal/api"
	"tallyglass.example/tallyglass/internal/spec"
)

// Held is a server's word on its store. Nothing in it is proved.
type Held struct {
	ID       string    // empty if it names none
	Forgets  bool      // it says that it has none, as a relay or a member does
	Sealed   uint64    // its newest such height
	Since    time.Time // since when that store has forgotten nothing
	CaughtUp bool
}

var storeWord = regexp.MustCompile(`^([0-9a-f]{32}|` + api.NoStore + `) (\d{1,18}) (\d{1,18})$`)

// Held reads a server's [api.StoreHeader]. An earlier release sends none. A refusal without one may be a proxy's,
// so that is a failure. A zero hash stands for whichever chain the server has.
func (s Server) Held(ctx context.Context, chain spec.Hash) (held Held, err error) {
	path := "/v1/" + newestHeld
	if chain != (spec.Hash{}) {
		path = api.ChainPath(chain) + path
	}
	var word []string
	s.onHeader = func(h http.Header) { word = storeWord.FindStringSubmatch(h.Get(api.StoreHeader)) }
	_, err = s.get(ctx, path, 0, maxRoundBytes)
	refusal, refused := errors.AsType[*Refusal](err)
	held.CaughtUp = err == nil || (refused && refusal.NotYet)
	if !held.CaughtUp && (!refused || word == nil) {
		return Held{}, err
	} else if word == nil {
		return held, nil
	}
	held.Forgets = word[1] == api.NoStore
	if !held.Forgets {
		held.ID = word[1]
	}
	held.Sealed, _ = strconv.ParseUint(word[2], 10, 64) // 18 digits fit
	since, _ := strconv.ParseInt(word[3], 10, 64)
	held.Since = time.UnixMilli(since)
	return held, nil
}
