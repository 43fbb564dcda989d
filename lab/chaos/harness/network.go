package harness

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/pflag"
)

// A Network is what a cluster's links are like for a whole run. [Conditions] come on top.
type Network struct {
	Uplink  Uplink
	Delay   time.Duration // one way, on every link
	Regions bool          // the members live in five regions
}

// An Uplink is the speed in Mbit/s at which an honest member can send.
// Zero leaves it to the size of the cluster.
type Uplink int

const (
	// Unlimited is the speed of the machine.
	Unlimited Uplink = -1
	// Prescribed is what the operator's guide asks for. Clusters of FullSize or more get it by default.
	Prescribed Uplink = 100
)

// FullSize is the number of members that the beacon is designed for.
const FullSize = 120

// roundTrips is in milliseconds, roughly as between eastern and western North America,
// western Europe, eastern Asia and South America. Member i lives in region i mod 5.
var roundTrips = [5][5]time.Duration{
	{2, 70, 80, 160, 120},
	{70, 2, 140, 100, 170},
	{80, 140, 2, 200, 190},
	{160, 100, 200, 2, 200},
	{120, 170, 190, 200, 2},
}

// AddFlags gives a command the flags that describe the network.
func (n *Network) AddFlags(f *pflag.FlagSet) {
	f.Var(&n.Uplink, "uplink",
		"cap what each honest member can send, as in 100mbit or none (default 100mbit from 120 members on)")
	f.DurationVar(&n.Delay, "delay", 0, "add this one-way delay to every link between members")
	f.BoolVar(&n.Regions, "regions", false, "spread the members over five regions, with round trips of up to 200 ms")
}

// Settle fills in the default for a cluster of so many members, and checks the rest.
func (n *Network) Settle(members int) error {
	if n.Uplink == 0 && members >= FullSize {
		n.Uplink = Prescribed
	}
	if n.Delay < 0 {
		return errors.New("--delay cannot be negative")
	}
	return nil
}

// Args returns the flags that give "tallylab member" this network.
func (n Network) Args() (args []string) {
	if n.Uplink > 0 {
		args = append(args, "--uplink="+n.Uplink.String())
	}
	if n.Delay > 0 {
		args = append(args, "--delay="+n.Delay.String())
	}
	if n.Regions {
		args = append(args, "--regions")
	}
	return args
}

// Plain reports whether the machine's own network will do, so that members can be the product.
func (n Network) Plain() bool { return len(n.Args()) == 0 }

// LongestDelay returns the longest one-way delay of any link.
func (n Network) LongestDelay() time.Duration { return n.delay(2, 3) }

func (n Network) delay(from, to int) time.Duration {
	if !n.Regions {
		return n.Delay
	}
	return n.Delay + roundTrips[from%5][to%5]*time.Millisecond/2
}

// BytesPerSecond is for a capped uplink.
func (u Uplink) BytesPerSecond() float64 { return float64(u) * 1e6 / 8 }

func (u Uplink) String() string {
	switch u {
	case 0:
		return ""
	case Unlimited:
		return "none"
	}
	return fmt.Sprintf("%dmbit", int(u))
}

// Type implements pflag.Value.
func (*Uplink) Type() string { return "speed" }

// Set implements pflag.Value.
func (u *Uplink) Set(text string) error {
	if text == "none" {
		*u = Unlimited
		return nil
	}
	digits, hasUnit := strings.CutSuffix(text, "mbit")
	mbit, err := strconv.Atoi(digits)
	if !hasUnit || err != nil || mbit < 1 {
		return errors.New("write a speed such as 100mbit, or none")
	}
	*u = Uplink(mbit)
	return nil
}
