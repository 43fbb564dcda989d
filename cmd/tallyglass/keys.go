package main

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tallyglass.example/tallyglass/internal/cli"
	"tallyglass.example/tallyglass/internal/member/keyfolder"
	"tallyglass.example/tallyglass/internal/ops/audit"
	"tallyglass.example/tallyglass/internal/ops/backup"
	"tallyglass.example/tallyglass/internal/ops/ceremony"
	"tallyglass.example/tallyglass/internal/ops/doctor"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/store"
	"tallyglass.example/tallyglass/internal/sys/host"
)

func keysCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "keys",
		Short: "Back up, check and restore a member's keys",
	}
	destroy := onKeys(destroyBackups, &cobra.Command{
		Use:   "destroy [--new-backup FILE] OLD...",
		Short: "Destroy old backups, after a renewal or after leaving",
		Long: `Overwrite and delete the backups of keys that have retired. After a renewal, the member must
be running, and its present keys are first saved in --new-backup. A leaver must have ended.

Nothing is destroyed while a round or a renewal may need keys that only the backups hold, or if
a backup cannot be read, is of another chain, or differs from the member's keys.
One of them must hold the present keys.`,
		Args: cobra.MinimumNArgs(1),
	})
	destroy.Flags().String("new-backup", "", "a new `FILE` for the keys that the member still has")
	restore := onKeys(restoreKeys, &cobra.Command{
		Use:   "restore FILE",
		Short: "Bring back lost or damaged node keys from a backup",
		Long: `Check a backup, and put back the keys that are missing or damaged. First make sure that they
run on no other machine. It never overwrites sound keys, and never brings back a signing record.
It gives up one that it finds without its keys, unless the member is running.

To fetch lost history, use "tallyglass restore".`,
		Args: cli.OneFile("backup"),
	})
	// It restores a newcomer's keys from a backup that names no chain. It is off because another chain's keys look
	// the same, and would stand in the way of the right ones. See journal/bugs/OT7-restore-of-another-backup.md.
	restore.Flags().Bool("force", false, "take a backup that names no chain, though its keys have had no seat")
	cmd.AddCommand(destroy, onKeys(backUp, &cobra.Command{
		Use:   "backup FILE",
		Short: "Save the node keys in a new file, and read it back",
		Long: `Save every set of node keys in a new tar file, and read it back. It holds no signing
record. It is not encrypted, so put it on an encrypted disk, and take that offline.`,
		Args: cli.OneFile("file for the backup"),
	}), onKeys(checkBackup, &cobra.Command{
		Use:   "check FILE",
		Short: "Check that a backup is sound, and holds all the member's keys",
		Args:  cli.OneFile("backup"),
	}), restore)
	return withSubcommandsOnly(cmd)
}

// keysResult says what was done, and to which files.
type keysResult struct {
	Done  string   `json:"done"`
	Files []string `json:"files"`
	next  string
}

type keysWork func(cmd *cobra.Command, member *memberFlags, args []string) (keysResult, error)

// onKeys gives a command the member's settings, and prints its result.
func onKeys(work keysWork, cmd *cobra.Command) *cobra.Command {
	keys := cmd.Flags().String("keys", "", "the member's `DIR` of keys (default: that in its settings)")
	cli.AddJSONFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		member, err := memberSettings(settingsFile(cmd))
		if err != nil {
			return err
		}
		member.keys = cmp.Or(*keys, member.keys)
		if member.keys == "" {
			return errors.New("name the member's settings with --config, or give --keys")
		}
		r, err := work(cmd, member, args)
		if err != nil {
			return err
		}
		var text strings.Builder
		for _, file := range r.Files {
			fmt.Fprintf(&text, "%s  %s\n", r.Done, file)
		}
		r.Files = append([]string{}, r.Files...)
		return cli.PrintResult(cmd, r, text.String()+r.next+"\n")
	}
	return cmd
}

// owner returns the member as its backups concern it, at the round that is due.
func (f *memberFlags) owner() (m backup.Member, err error) {
	m.Dir = f.keys
	m.Chain, err = ceremony.LoadGenesis(f.genesis)
	if errors.Is(err, fs.ErrNotExist) { // the ceremony is still to come
		return m, nil
	} else if err != nil {
		return m, err
	}
	m.Round = m.Chain.RoundAt(time.Now())
	return m, keyfolder.LoadLineage(f.keys, m.Chain)
}

func backUp(_ *cobra.Command, member *memberFlags, args []string) (keysResult, error) {
	owner, doubt := member.owner()
	if doubt != nil { // which is no reason to save nothing
		owner.Chain, doubt = nil, fmt.Errorf("%s is written, but it may lack keys that a renewal needs: %w", args[0], doubt)
	}
	seeds, err := owner.Write(args[0])
	next := args[0] + " was read back, and is sound. Take it offline."
	return keysResult{"saved", seeds.Paths(), next}, cmp.Or(err, doubt)
}

func checkBackup(_ *cobra.Command, member *memberFlags, args []string) (keysResult, error) {
	owner, err := member.owner()
	if err != nil {
		return keysResult{}, err
	}
	seeds, err := owner.Check(args[0])
	if err != nil {
		return keysResult{}, cli.Invalid(err)
	}
	return keysResult{"sound", seeds.Paths(), args[0] + " holds all the keys that the member has."}, nil
}

func restoreKeys(cmd *cobra.Command, member *memberFlags, args []string) (keysResult, error) {
	owner, err := member.owner()
	if err != nil && owner.Chain == nil { // the genesis is enough, and the lineage may be as damaged as the keys
		return keysResult{}, err
	}
	seeds, err := readOwnBackup(cmd, member, owner, args[0])
	if err != nil {
		return keysResult{}, cli.Invalid(err)
	}
	err = host.AsOwnerOf(member.keys, func() (err error) {
		seeds, err = backup.Restore(seeds, member.keys)
		return err
	})
	next := member.keys + " holds all the keys of the backup. No signing record was brought back."
	return keysResult{"restored", seeds.Paths(), next}, err
}

// readOwnBackup asks the member's mirrors for the handovers that a new machine lacks, if only those can show the chain.
func readOwnBackup(cmd *cobra.Command, member *memberFlags, owner backup.Member, file string) (backup.Seeds, error) {
	seeds, err := owner.ReadOwn(file)
	if !errors.Is(err, backup.ErrNoSeat) {
		return seeds, err
	} else if isForced, _ := cmd.Flags().GetBool("force"); isForced {
		return seeds, nil
	}
	mirrors, failure := cli.ServersFlag("restore-from", member.restoreFrom)
	if failure == nil {
		failure = audit.NewRemote(owner.Chain, mirrors...).Lineage(cmd.Context())
	}
	seeds, err = owner.ReadOwn(file)
	if err != nil {
		return nil, errors.Join(failure, fmt.Errorf("%w; check the file's name and --config, and that a restore-from "+
			"mirror answers; if you are sure of the file, as when the member has yet to join, add --force", err))
	}
	return seeds, nil
}

func destroyBackups(cmd *cobra.Command, member *memberFlags, old []string) (r keysResult, err error) {
	owner, err := member.owner()
	if err != nil || owner.Chain == nil {
		return r, cmp.Or(err, errors.New("there is no genesis; name the member's settings with --config"))
	}
	if keyfolder.HoldsNoKeys(member.keys) { // the clock proves no round, since the beacon may have halted
		owner.Round, err = leaversRound(member.Dir, owner.Chain)
	} else {
		owner.Round, err = doctor.CheckEarlierKeysSpent(cmd.Context(), member.keys, member.HTTP, owner.Chain)
	}
	replacement, _ := cmd.Flags().GetString("new-backup")
	if err == nil {
		err = owner.Destroy(old, replacement)
	}
	r = keysResult{"destroyed", old, "Flash memory may keep what was overwritten, so destroy its passphrase too."}
	if replacement != "" {
		r.next = "The present keys are in " + replacement + ". " + r.next
	}
	return r, err
}

// leaversRound returns the newest round of a member that has ended. Its keys may have been lost, and not erased.
func leaversRound(dir string, chain *spec.Chain) (uint64, error) {
	s, err := store.Inspect(filepath.Join(dir, "store"), chain, slog.New(slog.DiscardHandler))
	if err != nil {
		return 0, fmt.Errorf("%w; the member holds no keys, and only the data folder of one that has ended can show "+
			"that their rounds are over", err)
	}
	defer s.Close()
	return s.Head().Round, nil
}
