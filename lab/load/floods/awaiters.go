//go:build linux

package main

import (
	"bufio"
	"fmt"
	"net/http"
	"strings"
	"time"
)

// awaiters sends one long poll a round on each connection, for -path with each # replaced by the round. Any but a plain GET of
// a round waits on a goroutine of its own, and so could wake together with the broadcast.
func awaiters(raw *counted) {
	c := secure(raw)
	in := bufio.NewReader(c)
	latest, err := get(c, in, "/v1/rounds/latest")
	for err == nil {
		next := latest.Round + 1 + uint64(time.Since(latest.Due)/period)
		fmt.Fprintf(c, "HEAD %s HTTP/1.1\r\nHost:m\r\n\r\n", strings.ReplaceAll(*path, "#", fmt.Sprint(next)))
		time.Sleep(period - time.Since(latest.Due)%period + period/2) // so that the stranger's cores are free at the due time
		_, err = http.ReadResponse(in, &http.Request{Method: "HEAD"})
	}
}
