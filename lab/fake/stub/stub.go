// Package stub serves a chain of 120 members as cheaply as a server can. All its answers are rendered
// beforehand, and each round goes out the moment that it is due. What the load measures against it
// is the floor of each figure: the cost of the kernel and of the load itself.
package stub

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math"
	"net"
	"slices"
	"sync"
	"time"

	"tallyglass.example/tallyglass/internal/crypto/pvss"
	"tallyglass.example/tallyglass/internal/httpd"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
	"tallyglass.example/tallyglass/lab/load/eventloop"
)

// Answers are all that a stub sends, with the headers that a mirror would.
type Answers struct {
	Params              spec.Params
	Rounds, Transcripts [][]byte      // from round 1 on
	Seals               [][]byte      // from height 1 on
	Events              []httpd.Piece // the rounds again, as a stream has them
	Copies              []httpd.Piece // and as a compact one does
	Head                httpd.Piece
}

// Prepare makes a chain that starts now, and the answers for so long a time.
func Prepare(members int, period, length time.Duration) (*spec.Chain, *Answers) {
	network := chaintest.New(1, members, spec.Params{StartMS: time.Now().UnixMilli(), PeriodMS: period.Milliseconds()})
	a := &Answers{Params: network.Params}
	render := func(body []byte) []byte {
		return httpd.NewDocument(body, "application/json").Answer(httpd.CacheForever)
	}
	for epoch := uint64(0); epoch <= network.EpochOf(uint64(length/period)+1); epoch++ {
		_, set := network.Epoch(epoch)
		for _, round := range openEpoch(network, epoch) {
			a.Rounds = append(a.Rounds, render(round.JSON()))
			a.Events = append(a.Events, httpd.NewPiece(fmt.Appendf(nil, "id: %d\ndata: %s\n", round.Number, round.JSON())))
			a.Copies = append(a.Copies, httpd.NewPiece(spec.Copy{Number: round.Number, Opening: round.Proof.Opening}.Event()))
			a.Transcripts = append(a.Transcripts, render(network.Transcript(round, set.Commitments).JSON()))
		}
		if height := network.HeightOf(epoch); height > uint64(len(a.Seals)) {
			a.Seals = append(a.Seals, render(network.Seal(height).JSON()))
		}
	}
	a.Head = httpd.NewPiece(spec.StreamHead{Sealed: uint64(len(a.Seals)), Committee: network.Chain.Committee(0).ID()}.Event())
	return network.Chain, a
}

// openEpoch reads each member's shares once, where [chaintest.Network.Open] would for every round.
func openEpoch(network *chaintest.Network, number uint64) (rounds []*spec.Round) {
	epoch, set := network.Epoch(number)
	r := chaintest.Must(network.Scheme().R(set))
	shares := make([][]pvss.Share, len(r))
	for _, member := range network.QuorumFrom(0) {
		for j, encrypted := range chaintest.Must(network.Scheme().Encrypted(set, member)) {
			share := chaintest.Must(pvss.Decrypt(network.Keys[member].Decryption, r[j], encrypted))
			shares[j] = append(shares[j], pvss.Share{Member: member, S: share})
		}
	}
	for j := range shares {
		opening := pvss.Interpolate(shares[j])
		rounds = append(rounds, network.Round(epoch, network.FirstRound(number)+uint64(j), opening.Bytes()))
	}
	return rounds
}

// Serve answers from so many event loops until ctx ends. It speaks TLS unless config is nil.
func (a *Answers) Serve(ctx context.Context, l net.Listener, config *tls.Config, loops int) error {
	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { l.Close() })
	var servers []*server
	for range loops {
		loop, err := eventloop.New()
		if err != nil {
			return err
		}
		s := &server{Answers: a, loop: loop}
		s.timer = loop.NewTimer(s.publish)
		s.publish()
		servers = append(servers, s)
		running.Go(func() { loop.Run(ctx) })
	}
	var secure func(net.Conn) *tls.Conn
	if config != nil {
		secure = func(c net.Conn) *tls.Conn { return tls.Server(c, config) }
	}
	for i := 0; ; i++ {
		tcp, err := l.Accept()
		if errors.Is(err, net.ErrClosed) {
			return nil
		} else if err != nil { // most likely it is out of files, until it has seen some clients leave
			time.Sleep(time.Millisecond)
			continue
		}
		running.Go(func() { servers[i%loops].admit(tcp.(*net.TCPConn), secure) })
	}
}

// A server is one loop.
type server struct {
	*Answers
	loop    *eventloop.Loop
	timer   *eventloop.Timer
	waiting [ranks][]*client // for their next round; long polls have rank 0
}

type client struct {
	*server
	socket *eventloop.Socket
	wanted uint64
	events []httpd.Piece
	left   uint64 // events of its stream; 0 in a long poll
}

func (s *server) admit(tcp *net.TCPConn, secure func(net.Conn) *tls.Conn) {
	socket, err := eventloop.Take(tcp, secure)
	if err == nil && !s.loop.Post(func() { s.loop.Add(socket, &client{server: s, socket: socket}) }) {
		socket.Close()
	}
}

func (s *server) publish() {
	due := s.Params.RoundAt(time.Now())
	s.timer.Set(s.Params.Due(due + 1))
	for rank := range s.waiting {
		s.loop.NewTimer(func() {
			s.waiting[rank] = slices.DeleteFunc(s.waiting[rank], func(c *client) bool { return c.catchUp(due) })
		}).Set(s.Params.Due(due).Add(time.Duration(rank) * s.Params.Period() / 20))
	}
}

// ranks is how many are served apart, each a twentieth of the period after the one before.
const ranks = 8

// catchUp sends the rounds that are due, and reports whether the request has then had all that it asked for.
func (c *client) catchUp(due uint64) (done bool) {
	for ; !done && c.wanted <= min(due, uint64(len(c.Rounds))); c.wanted++ {
		switch done = c.left <= 1; c.left {
		case 0:
			c.socket.Write(c.Rounds[c.wanted-1])
		case 1:
			c.socket.Write(c.events[c.wanted-1][httpd.LastChunk])
		default:
			c.socket.Write(c.events[c.wanted-1][httpd.Chunk])
			c.left--
		}
	}
	return done
}

var (
	healthy = httpd.NewDocument([]byte("ok\n"), "text/plain").Answer(httpd.CacheNever)
	// A stub is never late, so its streams have no heartbeats.
	streamHead = append([]byte("HTTP/1.1 200 OK\r\nContent-Type: text/event-stream\r\nTransfer-Encoding: chunked\r\n\r\n"),
		httpd.NewPiece([]byte("retry: 1000\n\n"))[httpd.Chunk]...)
	notYet = fmt.Appendf(nil, "HTTP/1.1 404 Not Found\r\nRetry-After: 1\r\n%s%s\r\n{}\n",
		httpd.CacheNever, httpd.Content("application/problem+json", 3))
)

// Received understands only the requests that the load makes.
func (c *client) Received(data []byte) (used int) {
	end := bytes.Index(data, []byte("\r\n\r\n"))
	if end < 0 {
		return 0
	}
	line, _, _ := bytes.Cut(data, []byte("\r"))
	if _, query, ok := bytes.Cut(line, []byte("/v1/stream?from=")); ok {
		c.beginStream(query)
	} else if answer := c.answer(line); answer != nil {
		c.socket.Write(answer)
	} else {
		c.waiting[0] = append(c.waiting[0], c)
	}
	return end + len("\r\n\r\n")
}

func (c *client) beginStream(query []byte) {
	c.wanted, query = cutNumber(query)
	count, query := cutNumber(bytes.TrimPrefix(query, []byte("&count=")))
	c.left = cmp.Or(count, math.MaxUint64)
	c.socket.Write(streamHead)
	query, compact := bytes.CutPrefix(query, []byte("&rank="))
	rank, _ := cutNumber(query)
	rank, c.events = min(rank, ranks-1), c.Events
	if compact {
		c.events = c.Copies
		c.socket.Write(c.Head[httpd.Chunk])
	}
	if !c.catchUp(c.Params.RoundAt(time.Now())) {
		c.waiting[rank] = append(c.waiting[rank], c)
	}
}

func cutNumber(text []byte) (number uint64, rest []byte) {
	for rest = text; len(rest) > 0 && '0' <= rest[0] && rest[0] <= '9'; rest = rest[1:] {
		number = 10*number + uint64(rest[0]-'0')
	}
	return number, rest
}

// answer returns nil for a request that must wait.
func (c *client) answer(line []byte) []byte {
	_, path, _ := bytes.Cut(line, []byte("/v1/"))
	kind, name, _ := bytes.Cut(path, []byte("/"))
	number, rest := cutNumber(name)
	// The clock decides, since another loop may have published what this one has not.
	newest := min(c.Params.RoundAt(time.Now()), uint64(len(c.Rounds)))
	if bytes.HasPrefix(name, []byte("latest")) {
		number = newest
	}
	switch {
	case path == nil:
		return healthy
	case string(kind) == "epochs" && c.Params.HeightOf(number) <= uint64(len(c.Seals)):
		return c.Seals[c.Params.HeightOf(number)-1]
	case string(kind) != "rounds" || number == 0:
		return notYet
	case number > newest && bytes.HasPrefix(rest, []byte("?wait")):
		c.wanted, c.left = number, 0
		return nil
	case number > newest:
		return notYet
	case bytes.HasPrefix(rest, []byte("/transcript")):
		return c.Transcripts[number-1]
	}
	return c.Rounds[number-1]
}

// Broken has nothing to do, since a write to a closed socket is dropped.
func (c *client) Broken() {}
