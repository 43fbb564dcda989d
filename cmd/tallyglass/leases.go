package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"tallyglass.example/tallyglass/internal/cli"
	"tallyglass.example/tallyglass/internal/lease/lessor"
	"tallyglass.example/tallyglass/internal/lease/udp"
	"tallyglass.example/tallyglass/internal/mirror"
)

// mostLeases take 1 GB, and a period to send to.
const mostLeases = 20_000_000

type leaseFlags struct {
	address, device string
	max             int
}

func (f *leaseFlags) addFlags(cmd *cobra.Command) {
	flags := cmd.Flags()
	// A lease takes 50 bytes where a stream takes thousands, and no handshake after a restart. Leases are off because
	// they need a UDP port that is open to all, at the very address that clients connect to. Turn them on for a crowd
	// of Go clients that is too large for streams. See journal/leases.md.
	flags.StringVar(&f.address, "leases", "", "also send rounds as datagrams, from this UDP `HOST:PORT`")
	flags.IntVar(&f.max, "max-leases", 0,
		fmt.Sprintf("leases at once (default: %d for each core)", lessor.LeasesPerCore))
	// AF_XDP sends a copy for about a third of a socket's CPU. It is off because it needs CAP_NET_RAW, and its packets
	// pass by the machine's firewall and traffic shaping. Turn it on if sending a round takes over half a second.
	// See journal/leases.md.
	flags.StringVar(&f.device, "lease-device", "", "send those datagrams with AF_XDP on this `DEVICE`, such as eth0")
}

// open opens the port, if there is to be one.
func (f *leaseFlags) open() (l mirror.Leases, err error) {
	switch {
	case *f == leaseFlags{}:
		return l, nil
	case f.address == "":
		return l, errors.New("name a UDP port with --leases, or leave out the other flags for leases")
	case f.max < 0 || f.max > mostLeases:
		return l, fmt.Errorf("--max-leases must be from 1 to %d", mostLeases)
	}
	if err := cli.AddressFlag("--leases", f.address); err != nil {
		return l, err
	}
	port, err := udp.Listen(f.address)
	if err != nil {
		return l, fmt.Errorf("%w; choose another --leases", err)
	}
	if f.device != "" {
		if err := port.UseDevice(f.device); err != nil {
			port.Close()
			return l, fmt.Errorf("%w; check --lease-device", err)
		}
	}
	return mirror.Leases{Port: port, Max: f.max}, nil
}
