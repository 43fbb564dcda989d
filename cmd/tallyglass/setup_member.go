package main

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"tallyglass.example/tallyglass/internal/member/keyfolder"
	"tallyglass.example/tallyglass/internal/ops/backup"
	"tallyglass.example/tallyglass/internal/ops/ceremony"
	"tallyglass.example/tallyglass/internal/ops/setup"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/sys/durable"
	"tallyglass.example/tallyglass/internal/sys/host"
)

type setupMemberFlags struct {
	setupFlags
	name, operator, backup string
}

func setupMemberCommand() *cobra.Command {
	var f setupMemberFlags
	cmd := &cobra.Command{
		Use:   "member --address HOST:PORT [--name NAME --operator FILE.pub --backup FILE]",
		Short: "Prepare this machine for a member and make its keys, or change its settings",
		Long: fmt.Sprintf(setupHelp, "member") + `
Restart a running member after a change. It listens at the port of --address, unless you give --listen.

With --name it also makes the node keys, backs them up, and writes card.json here, for you
to sign offline. To join a running chain, give its --genesis and --peers too.

With --for beacon,draws it does all that for the chain for draws as well. That one's ports
are ten higher, and the names of its card and its backup end in -draws.
Give it its own --restore-from afterwards, with --for draws.`,
		Example: `  tallyglass setup member --name alice --address beacon.alice.example:7400 \
      --restore-from https://mirror.alice.example --operator operator.pub --backup /media/vault/keys.tar`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return f.run(cmd) },
	}
	f.addFlags(cmd, memberCommand())
	cmd.Flags().StringVar(&f.name, "name", "", "make keys for a member with this `NAME`: a-z, 0-9, '.' and '-'")
	cmd.Flags().StringVar(&f.operator, "operator", "", "the public half of the operator key, as a `FILE`")
	cmd.Flags().StringVar(&f.backup, "backup", "", "a new `FILE` on an encrypted disk, for a backup of the keys")
	cmd.MarkFlagsRequiredTogether("name", "operator", "backup")
	return cmd
}

// A memberPlan is what will be done for one chain. All plans are checked before any is carried out.
type memberPlan struct {
	site   *setup.Site
	given  map[string]any
	member memberFlags
	holder keyfolder.Holder
	backup string // empty unless keys are to be made
}

func (f *setupMemberFlags) run(cmd *cobra.Command) error {
	sites, err := f.sites(cmd)
	if err != nil {
		return err
	}
	var plans []*memberPlan
	for i, site := range sites {
		p, server := &memberPlan{site: site, given: f.given(), backup: f.backup}, new(cobra.Command)
		if i > 0 {
			err = p.makeRoomForFirst()
		}
		p.listenAtAddress()
		p.member.addFlags(server)
		check := func() error { return cmp.Or(err, p.member.check(cmd), p.checkChain(), f.checkKeys(p)) }
		if err := tryOut(site, p.given, server, check); err != nil {
			return err
		}
		if p.given["restore-from"] != nil {
			if err := setup.CheckMirrors(cmd.Context(), p.member.RestoreFrom); err != nil {
				return err
			}
		}
		plans = append(plans, p)
	}
	for _, p := range plans {
		if err := p.carryOut(cmd); err != nil {
			return err
		}
		if err := p.member.checkGuard(); err != nil && p == plans[0] { // a second chain may never be started
			fmt.Fprintln(cmd.ErrOrStderr(), "warning:", err)
		}
	}
	return nil
}

// makeRoomForFirst turns the beacon's settings into those of the chain for draws beside it.
func (p *memberPlan) makeRoomForFirst() error {
	for name, value := range p.given {
		switch name {
		case "address", "listen", "http", "reserved-http", "metrics":
			p.given[name] = setup.ForDraws(value.(string))
		case "restore-from": // those mirrors are the beacon's
			delete(p.given, name)
		case "genesis", "peers", "keys", "dir":
			return fmt.Errorf("each chain has its own --%s, so give --for one at a time", name)
		}
	}
	if ending := filepath.Ext(p.backup); p.backup != "" {
		p.backup = strings.TrimSuffix(p.backup, ending) + p.site.Suffix() + ending
	}
	return nil
}

// listenAtAddress has a member listen at its address's port, unless it is told otherwise, or has been before.
func (p *memberPlan) listenAtAddress() {
	port := func(address string) string { return address[max(0, strings.LastIndex(address, ":")):] }
	address, isGiven := p.given["address"].(string)
	old, err := memberSettings(p.site.SettingsPath())
	follows := errors.Is(err, fs.ErrNotExist) || !old.setsListen || old.Listen == port(old.Address)
	if isGiven && p.given["listen"] == nil && follows {
		p.given["listen"] = port(address)
	}
}

// checkChain also notes the chain that new keys would join.
func (p *memberPlan) checkChain() error {
	if p.given["peers"] != nil {
		if _, err := ceremony.ReadPeers(p.member.peers); err != nil {
			return err
		}
	}
	chain, err := ceremony.LoadGenesis(p.member.genesis)
	if errors.Is(err, fs.ErrNotExist) && p.given["genesis"] == nil { // the ceremony is still to come
		return nil
	} else if err != nil {
		return err
	}
	installed := p.site.Etc(copiedAs["genesis"])
	if old, err := ceremony.LoadGenesis(installed); err == nil && old.Hash() != chain.Hash() {
		return fmt.Errorf("%s is the genesis of another chain; check --for, or move it away", installed)
	}
	if _, err := os.Stat(p.member.peers); err != nil {
		return errors.New(`also give --peers a file from "tallyglass peers", which any member's operator can send you`)
	}
	p.holder.Chain = chain.Hash()
	return nil
}

// checkKeys lets the same command be run again, as after a backup that failed.
func (f *setupMemberFlags) checkKeys(p *memberPlan) (err error) {
	if p.backup == "" {
		return nil
	}
	p.holder.Name, p.holder.Address = f.name, p.member.Address
	if p.holder.Address == "" {
		return errors.New("say where the other members reach this one, with --address")
	}
	p.holder.Operator, err = keyfolder.LoadOperatorPublic(f.operator)
	if err := cmp.Or(err, spec.CheckName(f.name)); err != nil {
		return err
	}
	if !p.hasKeys() && !keyfolder.HoldsNoKeys(p.member.keys) && !keyfolder.IsUnfinished(p.member.keys) {
		return fmt.Errorf("%s holds other keys, which are never overwritten; "+
			"to change settings, leave out --name, --operator and --backup", p.member.keys)
	}
	if _, err := os.Lstat(p.backup); err == nil && !p.hasBackup() {
		return fmt.Errorf("%s exists, and a backup is never overwritten; choose another --backup", p.backup)
	}
	if _, err := os.Stat(filepath.Dir(p.backup)); err != nil {
		return fmt.Errorf("--backup: %w", err)
	}
	return nil
}

func (p *memberPlan) hasKeys() bool {
	card := keyfolder.CardIn(p.member.keys)
	return card.Chain == p.holder.Chain && card.Address == p.holder.Address && card.Member.Name == p.holder.Name &&
		slices.Equal([]byte(card.Member.OperatorKey), p.holder.Operator)
}

func (p *memberPlan) hasBackup() bool {
	_, err := backup.Member{Dir: p.member.keys}.Check(p.backup)
	return err == nil
}

func (p *memberPlan) carryOut(cmd *cobra.Command) error {
	if err := install(p.site, p.given, map[string]string{"keys": p.member.keys, "dir": p.member.Dir}); err != nil {
		return err
	} else if p.backup == "" {
		return setupResult{}.print(cmd, p.site)
	}
	if !p.hasKeys() {
		keygen := func() error { _, err := p.holder.Keygen(p.member.keys); return err }
		if err := host.AsOwnerOf(p.member.keys, keygen); err != nil {
			return err
		}
	}
	if !p.hasBackup() {
		if _, err := (backup.Member{Dir: p.member.keys}).Write(p.backup); err != nil {
			return err
		}
	}
	card, path := keyfolder.CardIn(p.member.keys), "card"+p.site.Suffix()+".json"
	if err := durable.Publish(path, card.JSON()); err != nil {
		return err
	}
	return setupResult{Card: path, Fingerprint: card.Fingerprint().String(), Backup: p.backup}.print(cmd, p.site)
}
