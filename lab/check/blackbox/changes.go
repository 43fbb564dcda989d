package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"net"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
)

// joiner sorts before the devnet's names, so that its seat changes every other member's number.
const joiner = "joiner"

// offline names a file on the operators' own machines, which no fault touches.
func (c *cluster) offline(name string) string { return filepath.Join(c.dir, "offline", name) }

// takeOperatorKeysOffline copies them from beside the node keys, where the devnet leaves them.
func (c *cluster) takeOperatorKeysOffline() error {
	err := os.Mkdir(c.offline(""), 0o700)
	for _, i := range c.members() {
		s := c.servers[i]
		key, unread := os.ReadFile(filepath.Join(s.keys(), "operator.key"))
		err = errors.Join(err, unread, os.WriteFile(c.offline(s.name()+".key"), key, 0o600))
	}
	return err
}

// layOutJoiner adds a server that has no keys yet, and holds its ports until it starts.
func (c *cluster) layOutJoiner() error {
	for range 2 {
		port, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return err
		}
		c.heldPorts = append(c.heldPorts, port)
	}
	listen, api := c.heldPorts[0].Addr().String(), c.heldPorts[1].Addr().String()
	dir := filepath.Join(c.dir, "data", joiner)
	c.servers = append(c.servers, &server{URL: "http://" + api, Dir: dir, Argv: []string{
		c.servers[0].Argv[0], "member", "--genesis", c.genesisPath(), "--peers", filepath.Join(c.dir, "peers.json"),
		"--keys", filepath.Join(c.dir, "keys", joiner), "--dir", dir, "--listen", listen, "--http", api, "--risk-old-disks",
	}})
	return os.WriteFile(filepath.Join(c.dir, "logs", joiner+".log"), nil, 0o644)
}

// asOperatorOf runs a command on a member's server.
func (d *driver) asOperatorOf(ctx context.Context, s *server, args ...string) error {
	return d.command(ctx, append(args, "--genesis", d.genesisPath(), "--keys", s.keys(), "--url", s.URL)...)
}

// sign returns the name of the signed copy.
func (d *driver) sign(ctx context.Context, name, draft string) (string, error) {
	signed := d.offline(name + "-signed-" + filepath.Base(draft))
	return signed, d.command(ctx, "sign", "--yes", "--key", d.offline(name+".key"), "--out", signed, draft)
}

// submit hands in signed files, and records what they ask for.
func (d *driver) submit(ctx context.Context, s *server, files []string, changes ...string) error {
	began := now()
	if err := d.asOperatorOf(ctx, s, append([]string{"submit"}, files...)...); err != nil {
		return err
	}
	for _, change := range changes {
		d.readers.addSpan(span{Kind: spanChange, Name: change, From: began})
	}
	return nil
}

// awaitHandover waits until a member's lineage has as many changes as were handed in. It calls meanwhile between looks.
func (d *driver) awaitHandover(ctx context.Context, meanwhile func()) error {
	return d.await(ctx, "the changes to be agreed", func() bool {
		meanwhile()
		lineage, err := d.chain.readLineage(d.readers.get(ctx, read{Server: d.nextViewer(), Ask: askLineage}))
		missing := d.readers.count(spanChange)
		for _, h := range lineage {
			missing -= len(h.changes)
		}
		d.unwell = fmt.Sprintf("%d are missing: %v", missing, err)
		return err == nil && missing == 0
	})
}

// renewSome renews the keys of some members while f others and a mirror are dead, and so miss the handover.
func (d *driver) renewSome(ctx context.Context) error {
	picked := d.pick(d.faults() + (d.faults()+3)/4)
	dead, renewing := slices.Clone(picked[:d.faults()]), picked[d.faults():]
	return d.crash(ctx, append(dead, d.pickMirror()), func() error {
		var operators errgroup.Group
		for _, i := range renewing {
			operators.Go(func() error { return d.renew(ctx, d.servers[i]) })
		}
		if err := operators.Wait(); err != nil {
			return err
		}
		return d.awaitHandover(ctx, func() {})
	})
}

func (d *driver) renew(ctx context.Context, s *server) error {
	draft := d.offline(fmt.Sprintf("renewal-%s-%d.json", s.name(), now().Unix()))
	if err := d.asOperatorOf(ctx, s, "renew", "--out", draft); err != nil {
		return err
	}
	signed, err := d.sign(ctx, s.name(), draft)
	if err != nil {
		return err
	}
	return d.submit(ctx, s, []string{signed}, "renew "+s.name())
}

// reseat carries a motion by which two members leave and one joins. Until a block holds it, f members
// are killed again and again, and among them the one to whom it was handed.
func (d *driver) reseat(ctx context.Context) error {
	picked := d.pick(d.faults() + 2)
	leavers, victims := picked[:2], picked[2:]
	newcomer := len(d.servers) - 1
	card, err := d.startJoiner(ctx, newcomer)
	if err != nil {
		return err
	}
	if err := d.carryMotion(ctx, d.servers[victims[0]], card, leavers); err != nil {
		return err
	}
	kills := 0
	var unstarted error
	err = d.awaitHandover(ctx, func() {
		victim := victims[kills%len(victims)]
		unstarted = errors.Join(unstarted, d.crash(ctx, []int{victim}, stayDown(ctx, 0)))
		kills++
		sleep(ctx, 4*time.Second/time.Duration(len(victims)))
	})
	if err := errors.Join(err, unstarted); err != nil {
		return err
	}
	committees := d.chain.Committees()
	lastRound := committees[len(committees)-1].FirstRound - 1
	for _, i := range leavers {
		d.readers.setTenure(i, span{To: d.chain.Due(lastRound)})
	}
	d.seated = slices.DeleteFunc(append(d.seated, newcomer), func(i int) bool { return slices.Contains(leavers, i) })
	err = d.awaitWell(ctx)
	d.readers.setTenure(newcomer, span{From: now(), To: never})
	return err
}

// startJoiner follows the runbook's entry on joining, and returns the signed card.
func (d *driver) startJoiner(ctx context.Context, newcomer int) (string, error) {
	s, address := d.servers[newcomer], d.heldPorts[0].Addr().String()
	if err := d.command(ctx, "keygen", "operator", d.offline(joiner+".key")); err != nil {
		return "", err
	}
	err := d.command(ctx, "keygen", "--keys", s.keys(), "--name", joiner, "--address", address,
		"--operator", d.offline(joiner+".pub"), "--join", d.genesisPath())
	if err != nil {
		return "", err
	}
	for _, port := range d.heldPorts {
		port.Close()
	}
	if err := errors.Join(d.addPeer(joiner, address), d.start(newcomer)); err != nil {
		return "", err
	}
	return d.sign(ctx, joiner, filepath.Join(s.keys(), "public.json"))
}

func (c *cluster) addPeer(name, address string) error {
	path := filepath.Join(c.dir, "peers.json")
	var peers map[string]string
	data, err := os.ReadFile(path)
	if err := errors.Join(err, json.Unmarshal(data, &peers)); err != nil {
		return err
	}
	peers[name] = address
	data, _ = json.Marshal(peers) // strings cannot fail
	return errors.Join(os.WriteFile(path+".new", data, 0o644), os.Rename(path+".new", path))
}

// carryMotion gets no more signatures than the motion needs.
func (d *driver) carryMotion(ctx context.Context, drafter *server, card string, leavers []int) error {
	draft := d.offline("motion.json")
	args, changes := []string{"motion", "--out", draft, "--add", card}, []string{"add " + joiner}
	for _, i := range leavers {
		args = append(args, "--remove", d.servers[i].name())
		changes = append(changes, "remove "+d.servers[i].name())
	}
	if err := d.asOperatorOf(ctx, drafter, args...); err != nil {
		return err
	}
	signers := append(d.pick(len(d.seated)-d.faults()), len(d.servers)-1)
	files := make([]string, len(signers))
	var operators errgroup.Group
	operators.SetLimit(4)
	for k, i := range signers {
		operators.Go(func() (err error) {
			files[k], err = d.sign(ctx, d.servers[i].name(), draft)
			return err
		})
	}
	if err := operators.Wait(); err != nil {
		return err
	}
	if err := d.command(ctx, append([]string{"collect", draft}, files...)...); err != nil {
		return err
	}
	return d.submit(ctx, drafter, files, changes...)
}

// cross stops f members and a mirror over the first round of each committee that is still to begin.
// It pauses half of those members, and kills the rest.
func (d *driver) cross(ctx context.Context) error {
	crossed := false
	for number, committee := range d.chain.Committees() {
		which, mirror := d.pick(d.faults()), d.pickMirror()
		wait := time.Until(d.chain.Due(committee.FirstRound)) - holdTime/2
		if wait < 0 {
			continue
		}
		log.Printf("  committee %d begins at round %d, in %v", number, committee.FirstRound, wait.Round(time.Second))
		sleep(ctx, wait)
		paused, killed := which[:len(which)/2], append(slices.Clone(which[len(which)/2:]), mirror)
		pause := span{Kind: spanFault, Servers: paused, From: now()}
		d.signal(paused, syscall.SIGSTOP)
		err := d.crash(ctx, killed, stayDown(ctx, holdTime))
		d.signal(paused, syscall.SIGCONT)
		d.readers.addSpan(pause)
		if err := errors.Join(err, d.awaitWell(ctx)); err != nil {
			return err
		}
		crossed = true
	}
	if !crossed {
		return errors.New("no committee was still to begin")
	}
	return nil
}
