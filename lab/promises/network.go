//go:build linux

package main

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"strings"
	"syscall"
	"time"
	"unsafe"
)

// wire makes a process's network.
func (d *driver) wire(name, ip, pool string) *process {
	gateway := net.ParseIP(ip).To4()
	gateway[3]--
	shell(fmt.Sprintf(`touch %[1]s; unshare --net=%[1]s true
		ip link add %[2]s type veth peer name e0 netns %[1]s
		ip addr add %[4]s/30 dev %[2]s; ip link set %[2]s up
		nsenter --net=%[1]s sh -ec 'ip link set lo up; ip addr add %[3]s/30 dev e0; ip link set e0 up
			ip route add default via %[4]s; %[5]s
			echo 20000 >/proc/sys/net/core/somaxconn; echo 10000 65535 >/proc/sys/net/ipv4/ip_local_port_range'`,
		d.path("ns", name), name, ip, gateway, forbidDatagrams))
	return &process{name: name, ip: ip, pool: pool}
}

// cut drops all packets between two sets of servers, or with no second set between the first and everybody else.
func (d *driver) cut(a, b []int) {
	set := func(which []int) string {
		var ips []string
		for _, i := range which {
			ips = append(ips, d.servers[i].ip)
		}
		return "{ " + strings.Join(ips, ", ") + " }"
	}
	others := "!= " + set(a)
	if b != nil {
		others = set(b)
	}
	shell(fmt.Sprintf("nft 'add rule ip t f ip saddr %[1]s ip daddr %[2]s drop; "+
		"add rule ip t f ip saddr %[2]s ip daddr %[1]s drop'", set(a), others))
}

// mend undoes every cut.
func (d *driver) mend() { shell("nft flush chain ip t f") }

// lines are the delays, in milliseconds, that a process's packets can be given.
var lines = []int{300, 1000}

// layLines starts a process for each delay, since not every kernel can delay packets itself.
func (d *driver) layLines() {
	for _, ms := range lines {
		shell(fmt.Sprintf("ip tuntap add dev line%[1]d mode tun; ip link set line%[1]d txqueuelen 20000 up; "+
			"ip route add default dev line%[1]d table %[1]d", ms))
		check(d.onCores(context.Background(), "timed", d.path("bin", "promises"), "delay", d.dir,
			fmt.Sprint(ms)).Start())
	}
}

// delay hands every packet of a tunnel back to the kernel, later.
func delay(ms int) {
	fd := must(syscall.Open("/dev/net/tun", syscall.O_RDWR, 0))
	request := struct {
		name  [16]byte
		flags uint16
		_     [22]byte
	}{flags: syscall.IFF_TUN | syscall.IFF_NO_PI}
	copy(request.name[:], fmt.Sprint("line", ms))
	if _, _, errno := syscall.Syscall(syscall.SYS_IOCTL, uintptr(fd), syscall.TUNSETIFF,
		uintptr(unsafe.Pointer(&request))); errno != 0 {
		check(errno)
	}
	type packet struct {
		due  time.Time
		data []byte
	}
	queue := make(chan packet, 1<<16)
	go func() {
		for p := range queue {
			time.Sleep(time.Until(p.due))
			syscall.Write(fd, p.data)
		}
	}()
	for buffer := make([]byte, 1<<16); ; {
		if n, _ := syscall.Read(fd, buffer); n > 0 {
			queue <- packet{time.Now().Add(time.Duration(ms) * time.Millisecond), bytes.Clone(buffer[:n])}
		}
	}
}

// slow adds so many milliseconds to every round trip between a process and a network.
func (d *driver) slow(p *process, to string, ms int) (undo func()) {
	rule := fmt.Sprintf("iif %s to %s table %d", p.name, to, ms)
	shell("ip rule add " + rule)
	return func() { shell("ip rule del " + rule) }
}
