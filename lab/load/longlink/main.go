//go:build linux

// Longlink joins two new network devices by a slow, long link, so that real TCP can be measured
// across it on a kernel that has no netem. It needs root.
//
//	longlink DEVICE DEVICE MBIT ROUND-TRIP
package main

import (
	"log"
	"os"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// queued is how much a direction holds before it drops packets, as a router with a common amount of buffer would.
const queued = 300 * time.Millisecond

func main() {
	if len(os.Args) != 5 {
		log.Fatal("usage: longlink DEVICE DEVICE MBIT ROUND-TRIP")
	}
	mbit, err := strconv.ParseFloat(os.Args[3], 64)
	check(err)
	trip, err := time.ParseDuration(os.Args[4])
	check(err)
	a, b := open(os.Args[1]), open(os.Args[2])
	go carry(a, b, mbit, trip/2)
	carry(b, a, mbit, trip/2)
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func open(name string) (device int) {
	device, err := unix.Open("/dev/net/tun", unix.O_RDWR, 0)
	check(err)
	request, err := unix.NewIfreq(name)
	check(err)
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	check(unix.IoctlIfreq(device, unix.TUNSETIFF, request))
	return device
}

func carry(from, to int, mbit float64, delay time.Duration) {
	type packet struct {
		data    []byte
		arrives time.Time
	}
	moving := make(chan packet, 1<<18)
	go func() {
		for p := range moving {
			time.Sleep(time.Until(p.arrives))
			_, _ = unix.Write(to, p.data) // it is lost if the device is down
		}
	}()
	var free time.Time // when all that is queued will have left
	for buffer := make([]byte, 1<<16); ; {
		size, err := unix.Read(from, buffer)
		now := time.Now()
		if err != nil || free.Sub(now) > queued {
			continue
		}
		if free.Before(now) {
			free = now
		}
		free = free.Add(time.Duration(float64(size) * 8e3 / mbit))
		moving <- packet{append([]byte(nil), buffer[:size]...), free.Add(delay)}
	}
}
