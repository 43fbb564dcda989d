//go:build linux

package main

import (
	"fmt"
	"net"
	"os"
	"slices"
	"sync/atomic"

	"golang.org/x/net/dns/dnsmessage"
)

// In one step, further clients know the mirrors only by name, and the rig plays their name servers.

const (
	zone   = ".test"
	byName = "by name" // the note with which such a user joins
)

func namedURLs() (urls []string) {
	for j := range mirrors {
		urls = append(urls, fmt.Sprintf("https://mirror-%d%s:8443", j, zone))
	}
	return urls
}

// A nameServer gives each mirror two addresses, of which the first is silent.
type nameServer struct {
	dead    atomic.Bool
	ignored atomic.Int64 // questions since then
}

func (d *driver) serveNames(s *nameServer, socket net.PacketConn) {
	for buffer := make([]byte, 1500); ; {
		n, from, err := socket.ReadFrom(buffer)
		var m dnsmessage.Message
		if err != nil {
			return
		} else if s.dead.Load() || m.Unpack(buffer[:n]) != nil || len(m.Questions) != 1 {
			s.ignored.Add(1)
			continue
		}
		q := m.Questions[0]
		m.Response, m.RecursionAvailable, m.Additionals = true, true, nil
		i := slices.IndexFunc(d.Names, func(name string) bool { return name+zone+"." == q.Name.String() })
		if i < 0 {
			m.RCode = dnsmessage.RCodeNameError
		} else if q.Type == dnsmessage.TypeA {
			for _, ip := range []string{fmt.Sprint("10.2.99.", i), d.servers[i].ip} {
				m.Answers = append(m.Answers, dnsmessage.Resource{
					Header: dnsmessage.ResourceHeader{Name: q.Name, Class: q.Class},
					Body:   &dnsmessage.AResource{A: [4]byte(net.ParseIP(ip).To4())},
				})
			}
		}
		socket.WriteTo(must(m.Pack()), from)
	}
}

// killNameServers kills the first name server and then the second. After each, half of the mirrors restart, and at last
// the first half again, so that every connection is made with no answer in time.
func (d *driver) killNameServers() {
	var servers [2]nameServer
	check(os.WriteFile(d.path("resolv.conf"), []byte("nameserver 10.9.0.53\nnameserver 10.9.0.54\n"), 0o644))
	// The run has its own mounts, so only its own processes see that file.
	shell("mount --bind " + d.path("resolv.conf") + " /etc/resolv.conf; ip route add blackhole 10.2.99.0/24")
	for k := range servers {
		ip := fmt.Sprint("10.9.0.", 53+k)
		shell("ip addr add " + ip + "/32 dev lo")
		socket := must(net.ListenPacket("udp", ip+":53"))
		defer socket.Close()
		go d.serveNames(&servers[k], socket)
	}
	inGo, inNode := d.wireCrowd("named", 102), d.wire("named-ts", "10.3.103.2", "timed")
	inNode.argv = []string{"node", d.typeScriptUser(), d.dir, "103", "named"}
	d.start(inGo, 29)
	d.start(inNode, 41)
	fmt.Fprintln(inGo.input)
	wait(16) // by when a client has dialled every mirror
	for k, wave := range [][]int{{0, 2, 4}, {1, 3, 5}, {0, 2, 4}} {
		servers[min(k, 1)].dead.Store(true)
		d.kill(d.mirror(wave...))
		wait(6)
		d.restart(d.mirror(wave...))
		d.awaitWell()
		wait(1.5)
	}
	d.dismiss(inGo, inNode)
	if servers[0].ignored.Load() == 0 || servers[1].ignored.Load() == 0 {
		missed("nobody asked a dead name server", 30, 36, 42, 44)
	}
}
