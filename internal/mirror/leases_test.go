package mirror_test

import (
	stdnet "net"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/lease"
	"tallyglass.example/tallyglass/internal/lease/udp"
	"tallyglass.example/tallyglass/internal/testkit/apitest"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

func TestAStreamNamesThePortAtWhichALeaseBringsRounds(t *testing.T) {
	node := apitest.Start(t)
	node.Open(4)
	c := config(t.TempDir(), node.Now, node.URL)
	c.Leases.Port = chaintest.Must(udp.Listen("127.0.0.1:0"))
	m := start(t, c)
	port := m.awaitStatus("/v1/stream?rank=0&count=1", 200).Header.Get(lease.PortHeader)
	conn, h := chaintest.Must(stdnet.Dial("udp", "127.0.0.1:"+port)), lease.NewHolder(net.Hash())
	defer conn.Close()
	conn.SetDeadline(time.Now().Add(30 * time.Second))
	conn.Write(h.Ask(lease.Hold(0, lease.Term)))
	var a lease.Answer
	for b := make([]byte, lease.MaxSize); a.Kind != lease.KindCopy || a.Copy.Number < 5; {
		a = chaintest.Must(lease.ParseAnswer(b[:chaintest.Must(conn.Read(b))]))
		if again, _ := h.Take(&a); again != nil {
			conn.Write(again)
		} else if a.Kind == lease.KindStatus {
			node.Open(5)
		}
	}
	if a.Copy.Opening != apitest.Round(5).Proof.Opening {
		t.Errorf("the copy is %v", a.Copy)
	}
}
