package udp

import (
	"errors"
	"fmt"
	"net/netip"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	ringSize  = 512
	frameSize = 2048
)

// A Ring hands whole frames to one queue of a network device, through an AF_XDP socket. It receives nothing, so it
// needs no BPF program, and the kernel copies each frame, so any driver will do. It is not safe for concurrent use.
type Ring struct {
	fd     int
	mapped [][]byte

	// These are shared with the kernel. Each count only grows, and wraps.
	frames              []byte
	queue               []unix.XDPDesc
	queued, taken       *uint32
	finished, reclaimed *uint32

	added uint32
}

// OpenRing binds a ring to a queue of the device with an index.
func OpenRing(device, queue int) (*Ring, error) {
	fd, err := unix.Socket(unix.AF_XDP, unix.SOCK_RAW|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("opening an AF_XDP socket, which needs CAP_NET_RAW: %w", err)
	}
	r := &Ring{fd: fd}
	if err := r.share(); err != nil {
		r.Close()
		return nil, fmt.Errorf("sharing 1 MiB of locked memory with an AF_XDP socket: %w", err)
	}
	address := &unix.SockaddrXDP{Flags: unix.XDP_COPY, Ifindex: uint32(device), QueueID: uint32(queue)}
	err = unix.Bind(fd, address)
	for tries := 0; err == unix.EBUSY && tries < 200; tries++ { // a queue is freed a moment after its process has ended
		time.Sleep(10 * time.Millisecond)
		err = unix.Bind(fd, address)
	}
	if err != nil {
		r.Close()
		return nil, fmt.Errorf("binding an AF_XDP socket to queue %d: %w", queue, err)
	}
	return r, nil
}

// share sets up the frames and the rings, as the kernel's page on AF_XDP describes.
func (r *Ring) share() (err error) {
	mapping := func(fd int, offset int64, size uint64, flags int) []byte {
		b, failure := unix.Mmap(fd, offset, int(size), unix.PROT_READ|unix.PROT_WRITE, flags)
		r.mapped, err = append(r.mapped, b), errors.Join(err, failure)
		return b
	}
	r.frames = mapping(-1, 0, ringSize*frameSize, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		return err
	}
	memory := unix.XDPUmemReg{
		Addr: uint64(uintptr(unsafe.Pointer(&r.frames[0]))), Len: ringSize * frameSize, Size: frameSize,
	}
	described := unsafe.String((*byte)(unsafe.Pointer(&memory)), unsafe.Sizeof(memory))
	err = unix.SetsockoptString(r.fd, unix.SOL_XDP, unix.XDP_UMEM_REG, described)
	for _, ring := range []int{unix.XDP_UMEM_FILL_RING, unix.XDP_UMEM_COMPLETION_RING, unix.XDP_TX_RING} {
		err = errors.Join(err, unix.SetsockoptInt(r.fd, unix.SOL_XDP, ring, ringSize))
	}
	var at unix.XDPMmapOffsets
	size := uint32(unsafe.Sizeof(at))
	_, _, errno := unix.Syscall6(unix.SYS_GETSOCKOPT, uintptr(r.fd), unix.SOL_XDP, unix.XDP_MMAP_OFFSETS,
		uintptr(unsafe.Pointer(&at)), uintptr(unsafe.Pointer(&size)), 0)
	if errno != 0 {
		return errno
	}
	out := mapping(r.fd, unix.XDP_PGOFF_TX_RING, at.Tx.Desc+ringSize*16, unix.MAP_SHARED)
	done := mapping(r.fd, unix.XDP_UMEM_PGOFF_COMPLETION_RING, at.Cr.Desc+ringSize*8, unix.MAP_SHARED)
	if err != nil {
		return err
	}
	count := func(ring []byte, at uint64) *uint32 { return (*uint32)(unsafe.Pointer(&ring[at])) }
	r.queue = unsafe.Slice((*unix.XDPDesc)(unsafe.Pointer(&out[at.Tx.Desc])), ringSize)
	r.queued, r.taken = count(out, at.Tx.Producer), count(out, at.Tx.Consumer)
	r.finished, r.reclaimed = count(done, at.Cr.Producer), count(done, at.Cr.Consumer)
	return nil
}

// Close frees the queue. No other call may follow.
func (r *Ring) Close() {
	unix.Close(r.fd)
	for _, b := range r.mapped {
		_ = unix.Munmap(b) // which fails only for what was never mapped
	}
}

// Add adds a datagram of at most 1,400 bytes, and reports whether there was room.
func (r *Ring) Add(hop *Hop, from, to netip.AddrPort, data []byte) bool {
	room := r.Room()
	if room != nil {
		r.Put(appendFrame(room, hop, from, to, data))
	}
	return room != nil
}

// Room returns the empty place of the next frame, or nil if the ring is full.
func (r *Ring) Room() []byte {
	if r.added-*r.reclaimed == ringSize {
		return nil
	}
	start := r.added % ringSize * frameSize
	return r.frames[start : start : start+frameSize]
}

// Put adds the frame that was appended to [Ring.Room].
func (r *Ring) Put(frame []byte) {
	r.queue[r.added%ringSize] = unix.XDPDesc{Addr: uint64(r.added % ringSize * frameSize), Len: uint32(len(frame))}
	r.added++
}

// Flush hands the device what was added, and returns how many frames it dropped. It waits for a busy device, but only
// for a while. Frames that are then left go with a later call.
func (r *Ring) Flush() (dropped int) {
	patience := r.added - *r.queued
	atomic.StoreUint32(r.queued, r.added)
	for taken := atomic.LoadUint32(r.taken); taken != r.added; taken = atomic.LoadUint32(r.taken) {
		err := unix.Sendto(r.fd, nil, unix.MSG_DONTWAIT, nil)
		if err == unix.EBUSY {
			dropped++
		}
		if atomic.LoadUint32(r.taken) != taken {
			continue
		} else if err != unix.EAGAIN || patience == 0 {
			break
		}
		patience--
		time.Sleep(100 * time.Microsecond)
	}
	atomic.StoreUint32(r.reclaimed, atomic.LoadUint32(r.finished))
	return dropped
}
