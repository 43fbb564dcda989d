package mirror_test

import (
	"errors"
	"net/http"
	"os"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/testkit/apitest"
)

// A proxy in front of it can then go on to another mirror.
func TestAMirrorThatLacksTheGenesisKeepsNoReaderWaiting(t *testing.T) {
	node := apitest.Start(t)
	node.Open(4)
	reachable := make(chan struct{})
	far := proxy(t, node.URL, func(r *http.Request, body []byte) []byte {
		select {
		case <-reachable:
		case <-r.Context().Done():
		}
		return body
	})
	m := start(t, config(t.TempDir(), node.Now, far))
	reader := http.Client{Timeout: 30 * time.Second}
	if answer, err := reader.Get(m.url + "/healthz"); err == nil {
		answer.Body.Close()
		t.Errorf("it answers with status %d", answer.StatusCode)
	} else if os.IsTimeout(errors.Unwrap(err)) {
		t.Error("the request hangs")
	}
	close(reachable)
	apitest.Eventually(t, "it serves", func() bool { return apitest.Get(m.url+"/healthz").Status != 0 })
	m.matches(4)
}
