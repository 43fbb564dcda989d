//go:build !linux

package udp

import (
	"errors"
	"net"

	"golang.org/x/net/ipv4"
)

const readFlags, spareFlags = 0, 0

func (p *Port) openSpare() (*ipv4.PacketConn, error) { return p.batches, nil }

func tune(conn *net.UDPConn) (net.PacketConn, error) { return conn, nil }

// UseDevice fails, since only Linux has AF_XDP.
func (p *Port) UseDevice(string) error { return errors.New("only Linux has AF_XDP") }

type device struct{}

func (*device) write(_ uint16, datagrams, _ []Datagram) ([]Datagram, int) { return datagrams, 0 }
func (*device) close()                                                    {}
