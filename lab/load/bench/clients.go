package bench

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/client"
	"tallyglass.example/tallyglass/internal/ops/devnet"
	"tallyglass.example/tallyglass/lab/check/history"
)

// listOf returns the servers of a real client. Among shipped waiters it lists them as those do.
func (b *bench) listOf(client int) (list []string) {
	if !b.Load.Shipped {
		return []string{b.front()[client%len(b.front())].URL}
	}
	for _, server := range b.Load.ListOf(client) {
		list = append(list, b.Load.URLs[server])
	}
	return list
}

// front returns the relays if there are any, and otherwise the mirrors.
func (b *bench) front() []*devnet.Process {
	if b.Relays > 0 {
		return b.mirrors[b.Mirrors:]
	}
	return b.mirrors
}

func (b *bench) startReaders(ctx context.Context, readers *sync.WaitGroup) error {
	for _, p := range b.watched {
		reader := history.Reader{History: b.history, Chain: b.chain, Server: p.Name, URL: p.URL}
		if b.Flood {
			reader.URL = p.ReservedURL()
		}
		readers.Go(func() { reader.Follow(ctx, 1, b.last) })
	}
	front := b.front()
	clients, err := b.newClients(b.Clients * len(front))
	if err != nil {
		return err
	}
	for i, c := range clients {
		name := fmt.Sprintf("%s/client-%d", front[i%len(front)].Name, i/len(front))
		b.clients = append(b.clients, name)
		readers.Go(func() { b.watch(ctx, c, name) })
	}
	return nil
}

// newClients gives each client a chain and connections of its own, so that it shares no work with the others.
// They are made side by side, since the keys of 120 members take a quarter of a second to check, and the load waits.
func (b *bench) newClients(count int) ([]*client.Client, error) {
	clients := make([]*client.Client, count)
	var group errgroup.Group
	group.SetLimit(runtime.NumCPU())
	for i := range clients {
		group.Go(func() error {
			chain, err := beacon.ParseInfo(b.chain.Info())
			if err == nil {
				clients[i], err = client.New(chain, b.listOf(i))
			}
			return err
		})
	}
	return clients, group.Wait()
}

// watch records when the real client hands over each verified round.
func (b *bench) watch(ctx context.Context, c *client.Client, name string) {
	asked := time.Now()
	for r, err := range c.Watch(ctx, 1) {
		if err != nil {
			return
		}
		now := time.Now()
		b.history.AddRead(history.Read{Server: name, Document: history.Round, Round: r.Number, Asked: asked, Answered: now, Status: http.StatusOK}, r.JSON())
		b.values.Store(r.Number, r.Randomness.String())
		if asked = now; r.Number == b.last {
			return
		}
	}
}

// nodeScript plays TypeScript clients. A process has one thread, so it gets only a few.
const (
	nodeScript  = "js/test/delivery/waiters.js"
	nodeClients = 12
)

// A sighting is a round that a TypeScript client handed over.
type sighting struct {
	delivery
	at    time.Time
	value string
}

func nodeName(client int) string { return fmt.Sprint("typescript-", client) }

// watchInNode runs the TypeScript clients until they have the window's last round, or ctx ends.
func (b *bench) watchInNode(ctx context.Context) error {
	var group errgroup.Group
	outputs := make([][]byte, (b.TypeScriptClients+nodeClients-1)/nodeClients)
	for k := range outputs {
		args := []string{nodeScript, b.chain.Hash().String(), fmt.Sprint(b.last)}
		for i := k * nodeClients; i < min((k+1)*nodeClients, b.TypeScriptClients); i++ {
			args = append(args, nodeName(i)+","+strings.Join(b.listOf(len(b.clients)+i), ","))
		}
		var complaint bytes.Buffer
		node := exec.CommandContext(ctx, "node", args...)
		node.Env, node.Stderr = os.Environ(), &complaint
		if b.TLS {
			node.Env = append(node.Env, "NODE_EXTRA_CA_CERTS="+b.certificate())
		}
		group.Go(func() (err error) {
			outputs[k], err = node.Output()
			if err != nil && ctx.Err() == nil {
				return fmt.Errorf("a TypeScript client failed: %w: %s", err, complaint.Bytes())
			}
			return nil
		})
	}
	err := group.Wait()
	for lines := bufio.NewScanner(bytes.NewReader(bytes.Join(outputs, nil))); lines.Scan(); {
		var s sighting
		var ms int64
		if _, err := fmt.Sscan(lines.Text(), &s.reader, &s.round, &ms, &s.value); err == nil { // or it counts as missed
			s.at = time.UnixMilli(ms + 1) // Node rounds down
			b.sightings = append(b.sightings, s)
		}
	}
	return err
}
