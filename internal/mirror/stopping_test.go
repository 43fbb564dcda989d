package mirror_test

import (
	"fmt"
	"io"
	gonet "net"
	"strings"
	"testing"

	"tallyglass.example/tallyglass/internal/testkit/apitest"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// The round comes once the mirror has begun to stop. On a slow machine it may come too late for all, so the test tries again.
func TestAStoppingMirrorGivesRoundsToThoseItHasNotLetGo(t *testing.T) {
	const crowd = 1000
	node, round := apitest.Start(t), uint64(0)
	apitest.Eventually(t, "some streams get the round and others end without it", func() bool {
		round += 2
		node.Open(round - 1)
		m := start(t, config(t.TempDir(), node.Now, node.URL))
		m.awaitStatus(fmt.Sprint("/v1/rounds/", round-1), 200)
		m.awaitStatus("/v1/rounds/latest", 200)
		ended := make(chan string, crowd)
		for range crowd {
			c := chaintest.Must(gonet.Dial("tcp", strings.TrimPrefix(m.url, "http://")))
			fmt.Fprintf(c, "GET /v1/stream?from=%d HTTP/1.1\r\nHost: x\r\n\r\n", round)
			go func() {
				defer c.Close()
				all, _ := io.ReadAll(c)
				ended <- string(all)
			}()
		}
		m.awaitSeries("http_waiting", crowd)
		go m.stop()
		<-ended
		node.Open(round)
		served := 0
		for range crowd - 1 {
			served += strings.Count(<-ended, fmt.Sprint("id: ", round))
		}
		return served > 0
	})
}
