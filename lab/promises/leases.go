//go:build linux

package main

import (
	"fmt"
	"strings"
)

// Every mirror offers leases, and only the users of the class "leased" can take them. They are held to the same
// promises as every Go client.

const (
	leasePort    = "8443"
	leaseHolders = 48
	leasePromise = 101

	// forbidDatagrams keeps a network's own clients on streams. They cannot open a socket, so they send no ask.
	forbidDatagrams = "ip rule add iif lo ipproto udp dport " + leasePort + " prohibit"
)

// wireLeased makes the process of the users on leases.
func (d *driver) wireLeased() {
	d.leased = d.wireCrowd("leased", 100)
	shell(fmt.Sprintf("nsenter --net=%s %s", d.path("ns", d.leased.name),
		strings.Replace(forbidDatagrams, "add", "del", 1)))
}

// expectLeases notes it if a step begins with under half of the leases that its users could hold.
func (d *driver) expectLeases(step string) {
	held := 0
	for _, p := range d.servers[d.Members:] {
		held += gauge(p.ip+":8081", "tallyglass_leases")
	}
	if held < leaseHolders*mirrors/2 {
		missed(fmt.Sprintf("the mirrors held only %d leases as %s began", held, step), leasePromise)
	}
}

// loseDatagrams drops every datagram, as a new firewall would.
func (d *driver) loseDatagrams() {
	shell("nft add rule ip t f ip protocol udp drop")
	wait(12)
	d.mend()
}

// spoilDatagrams drops a third of them. Those of three mirrors also come a second late, and so out of order.
func (d *driver) spoilDatagrams() {
	shell("nft add rule ip t f ip protocol udp numgen random mod 3 0 drop")
	defer d.mend()
	for _, i := range d.mirror(0, 2, 4) {
		defer d.slow(d.servers[i], d.leased.ip+" ipproto udp", 1000)()
	}
	wait(12)
}
