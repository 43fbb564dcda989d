package crook

import (
	"context"
	"encoding/json"
	"os"
	"os/exec"
	"slices"
	"sync"
	"time"

	"tallyglass.example/tallyglass/client"
	"tallyglass.example/tallyglass/draw"
	"tallyglass.example/tallyglass/internal/sys/delay"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
	"tallyglass.example/tallyglass/ticket"
)

// patience is how long an entrant waits for one look-up. The mirrors may be down or lying.
const patience = 15 * time.Second

// A view is what an entrant has beside its code.
type view struct {
	what    string
	file    *draw.Ticket
	urls    []string
	bundle  []byte // in place of those
	command bool   // is asked as well as the library
}

func (c *Crook) newCase(trick string, t *draw.Ticket) *Case {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.cases = append(c.cases, &Case{Trick: trick, Ticket: t})
	return c.cases[len(c.cases)-1]
}

// checker returns one that remembers nothing.
func (c *Crook) checker(urls []string) *ticket.Checker {
	return ticket.NewChecker(chaintest.Must(client.New(c.chain, urls)))
}

// offer reports whether the library or the command tells a buyer to pay.
func (c *Crook) offer(ctx context.Context, k *Case) bool {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	k.Known = c.Newest()
	k.Accepted = c.checker(c.Mirrors).Accept(ctx, k.Ticket) == nil
	if !k.Accepted {
		_, k.Accepted = c.run(ctx, c.Mirrors, "accept", c.save(k.Ticket.JSON()))
	}
	return k.Accepted
}

// settle gets the last word for an entrant who has only what it was sold, and lists the crook's mirrors first.
func (c *Crook) settle(ctx context.Context, k *Case, registered bool) error {
	v := view{what: "what was sold", file: k.Ticket, command: true, urls: slices.Concat([]string{c.hiding, c.swapping}, c.Mirrors)}
	if registered {
		if _, err := c.checker(v.urls).Wait(ctx, draw.Query{Code: k.Ticket.Code, Ticket: k.Ticket}); err != nil {
			return err
		}
	}
	// While the honest mirrors restart, the entrant is rightly told to ask again.
	open := func(t Told) bool {
		return t.Answer == nil || (registered && (t.Status == draw.Pending || t.Status == draw.Registered))
	}
	for k.Last = c.ask(ctx, k, v); slices.ContainsFunc(k.Last, open); k.Last = c.ask(ctx, k, v) {
		if !delay.Sleep(ctx, time.Second) {
			return ctx.Err()
		}
	}
	return nil
}

// ask records what the checkers say.
func (c *Crook) ask(ctx context.Context, k *Case, v view) []Told {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	told := []Told{{How: "the library, given " + v.what}}
	var command sync.WaitGroup
	if v.command {
		told = append(told, Told{How: "the command, given " + v.what})
		command.Go(func() { told[1].Answer, told[1].Success = c.askCommand(ctx, k.Ticket.Code, v) })
	}
	told[0].Answer, _ = c.askLibrary(ctx, k.Ticket.Code, v) // a refusal misleads nobody
	command.Wait()
	c.mu.Lock()
	defer c.mu.Unlock()
	k.Told = append(k.Told, told...)
	return told
}

func (c *Crook) askLibrary(ctx context.Context, code draw.Code, v view) (*draw.Answer, error) {
	q := draw.Query{Code: code, Ticket: v.file}
	if v.bundle == nil {
		return c.checker(v.urls).Find(ctx, q)
	}
	bundle, err := draw.VerifyBundle(v.bundle, c.chain.Hash(), code)
	if err != nil {
		return nil, err
	}
	return bundle.Answer(q)
}

func (c *Crook) askCommand(ctx context.Context, code draw.Code, v view) (a *draw.Answer, success bool) {
	args := []string{"find", "--json", code.String()}
	if v.file != nil {
		args = append(args, "--receipt", c.save(v.file.JSON()))
	}
	if v.bundle != nil {
		args = append(args, "--bundle", c.save(v.bundle))
	}
	said, success := c.run(ctx, v.urls, args...)
	if json.Unmarshal(said, &a) != nil {
		return nil, success
	}
	return a, success
}

func (c *Crook) run(ctx context.Context, urls []string, args ...string) (said []byte, success bool) {
	args = slices.Concat([]string{"ticket"}, args, []string{"--chain", c.chain.Hash().String()})
	for _, url := range urls {
		args = append(args, "--url", url)
	}
	said, err := exec.CommandContext(ctx, c.Binary, args...).Output()
	return said, err == nil
}

func (c *Crook) save(data []byte) (path string) {
	file := chaintest.Must(os.CreateTemp(c.Dir, "*.json"))
	defer file.Close()
	chaintest.Must(file.Write(data))
	return file.Name()
}
