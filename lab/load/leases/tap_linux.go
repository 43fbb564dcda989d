package leases

import (
	"encoding/binary"
	"errors"
	"net/netip"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The kernel hands a block over when it is full, or after blockWait milliseconds.
const blockSize, blocks, blockWait = 32 << 10, 1024, 2

// A tap takes the IPv4 frames that one core delivers to its namespace, from a ring that it shares with the kernel.
// A veth runs the receiver's side on the sender's core, so with a tap for each core no sender waits for another.
type tap struct {
	fd   int
	ring []byte
	next int // block
	room []datagram
}

func openTap() (*tap, error) {
	ipv4 := binary.NativeEndian.Uint16([]byte{0x08, 0x00})
	fd, err := unix.Socket(unix.AF_PACKET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, int(ipv4))
	if err != nil {
		return nil, err
	}
	t := &tap{fd: fd}
	shape := unix.TpacketReq3{
		Block_size: blockSize, Block_nr: blocks, Frame_size: blockSize, Frame_nr: blocks, Retire_blk_tov: blockWait,
	}
	err = errors.Join(
		unix.SetsockoptInt(fd, unix.SOL_PACKET, unix.PACKET_VERSION, unix.TPACKET_V3),
		unix.SetsockoptTpacketReq3(fd, unix.SOL_PACKET, unix.PACKET_RX_RING, &shape),
		unix.SetsockoptInt(fd, unix.SOL_PACKET, unix.PACKET_FANOUT, unix.PACKET_FANOUT_CPU<<16|1),
	)
	if err == nil {
		t.ring, err = unix.Mmap(fd, 0, blockSize*blocks, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	}
	if err != nil {
		unix.Close(fd)
	}
	return t, err
}

// read hands over the datagrams of the next block, and reports whether there was one.
func (t *tap) read(take func([]datagram)) bool {
	block := t.ring[t.next*blockSize:][:blockSize]
	head := (*unix.TpacketHdrV1)(unsafe.Pointer(&block[unsafe.Offsetof(unix.TpacketBlockDesc{}.Hdr)]))
	if atomic.LoadUint32(&head.Block_status)&unix.TP_STATUS_USER == 0 {
		return false
	}
	frame := block[head.Offset_to_first_pkt:]
	t.room = t.room[:0]
	for range head.Num_pkts {
		h := (*unix.Tpacket3Hdr)(unsafe.Pointer(&frame[0]))
		p := frame[h.Net:][:h.Snaplen]
		address := func(host, port int) netip.AddrPort {
			return netip.AddrPortFrom(netip.AddrFrom4([4]byte(p[host:])), binary.BigEndian.Uint16(p[port:]))
		}
		if len(p) >= 28 && p[9] == unix.IPPROTO_UDP { // and not ICMP's word that a port is closed
			t.room = append(t.room, datagram{address(12, 20), address(16, 22), p[28:], time.Unix(int64(h.Sec), int64(h.Nsec))})
		}
		frame = frame[h.Next_offset:]
	}
	take(t.room)
	atomic.StoreUint32(&head.Block_status, unix.TP_STATUS_KERNEL)
	t.next = (t.next + 1) % blocks
	return true
}

func (t *tap) dropped() int {
	stats, _ := unix.GetsockoptTpacketStatsV3(t.fd, unix.SOL_PACKET, unix.PACKET_STATISTICS) // the socket is open
	return int(stats.Drops)
}

func (t *tap) close() {
	unix.Munmap(t.ring)
	unix.Close(t.fd)
}
