//go:build linux

package main

import (
	"encoding/hex"
	"flag"
	"math/rand/v2"
	"net"
	"net/url"
	"sync/atomic"
	"time"

	"tallyglass.example/tallyglass/internal/lease"
	"tallyglass.example/tallyglass/internal/spec"
)

var chain = flag.String("chain", "", "hold leases of the chain with this hash, in place of streams")

// holdLease returns once the lease is granted. Its renewals count towards the cost of its copies.
func holdLease(i int, copies *atomic.Int64) {
	from := &net.UDPAddr{IP: net.IPv4(byte(*network), byte(1+i%240), byte(i/240), 1)}
	c := must((&net.Dialer{LocalAddr: from}).Dial("udp", must(url.Parse(*target)).Host))
	h, b := lease.NewHolder(spec.Hash(must(hex.DecodeString(*chain)))), make([]byte, lease.MaxSize)
	ask := func(next time.Duration) {
		must(c.Write(h.Ask(lease.Hold(uint8(i%*ranks), lease.Term))))
		must(0, c.SetReadDeadline(time.Now().Add(next)))
	}
	hear := func() (granted bool) {
		n, err := c.Read(b)
		if err != nil {
			ask(19 * time.Second)
			return false
		}
		a := must(lease.ParseAnswer(b[:n]))
		if again, _ := h.Take(&a); again != nil {
			must(c.Write(again))
		} else if a.Kind == lease.KindCopy {
			copies.Add(1)
		}
		return a.Outcome == lease.Granted
	}
	for ask(rand.N(19 * time.Second)); !hear(); {
	}
	go func() {
		for {
			hear()
		}
	}()
}
