// Engines serves one file as a round, with the API's headers and none of its
// logic, on each HTTP engine that was considered. lab/scripts/reads.sh measures them
// beside nginx and a real mirror; journal/http-engine.md has the outcome.
//
//	go run -C experiments ./engines net/http 127.0.0.1:8080 round.json
package main

import (
	"bufio"
	"fmt"
	"log"
	"net"
	"net/http"
	"os"
	"strconv"

	"github.com/valyala/fasthttp"
)

var headers = [][2]string{
	{"Content-Type", "application/json"}, {"Access-Control-Allow-Origin", "*"},
	{"Cache-Control", "no-cache"}, {"ETag", `"0123456789abcdef"`}, {"Vary", "Accept"},
}

var engines = map[string]func(net.Listener, []byte) error{
	"net/http": func(l net.Listener, body []byte) error {
		return http.Serve(l, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			for _, h := range headers {
				w.Header().Set(h[0], h[1])
			}
			w.Header().Set("Content-Length", strconv.Itoa(len(body)))
			w.Write(body)
		}))
	},
	"fasthttp": func(l net.Listener, body []byte) error {
		return fasthttp.Serve(l, func(ctx *fasthttp.RequestCtx) {
			for _, h := range headers {
				ctx.Response.Header.Set(h[0], h[1])
			}
			ctx.Response.SetBodyRaw(body)
		})
	},
	// Not HTTP at all: the floor for any Go server with a goroutine a connection.
	"bare": func(l net.Listener, body []byte) error {
		answer := []byte("HTTP/1.1 200 OK\r\n")
		for _, h := range headers {
			answer = fmt.Appendf(answer, "%s: %s\r\n", h[0], h[1])
		}
		answer = fmt.Appendf(answer, "Content-Length: %d\r\n\r\n%s", len(body), body)
		for {
			c, err := l.Accept()
			if err != nil {
				return err
			}
			go func() {
				defer c.Close()
				for lines := bufio.NewScanner(c); lines.Scan(); {
					if len(lines.Bytes()) == 0 {
						c.Write(answer)
					}
				}
			}()
		}
	},
}

func main() {
	if len(os.Args) != 4 || engines[os.Args[1]] == nil {
		log.Fatal("usage: engines net/http|fasthttp|bare ADDRESS FILE")
	}
	body, err := os.ReadFile(os.Args[3])
	if err != nil {
		log.Fatal(err)
	}
	l, err := net.Listen("tcp", os.Args[2])
	if err != nil {
		log.Fatal(err)
	}
	log.Fatal(engines[os.Args[1]](l, body))
}
