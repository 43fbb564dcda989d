package main

import (
	"cmp"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"tallyglass.example/tallyglass/internal/member/keyfolder"
	"tallyglass.example/tallyglass/internal/ops/backup"
	"tallyglass.example/tallyglass/internal/ops/ceremony"
	"tallyglass.example/tallyglass/internal/ops/doctor"
	"tallyglass.example/tallyglass/internal/sys/host"
)

func keysCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "keys",
		Short: "Back up, check and restore a member's keys",
		Args:  cobra.NoArgs,
		RunE:  func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	destroy := onKeys(destroyBackups, &cobra.Command{
		Use:   "destroy [--new-backup FILE] OLD...",
		Short: "Destroy old backups, after a renewal or after leaving",
		Long: `Overwrite and delete the backups of keys that have retired. After a renewal, the member must
be running, and its present keys are first saved in --new-backup. A leaver needs neither.

Nothing is destroyed while a round may need the old keys, or if a backup cannot be read, is of
another chain, or differs from the member's keys. One of them must hold the present keys.`,
		Args: cobra.MinimumNArgs(1),
	})
	destroy.Flags().String("new-backup", "", "a new `FILE` for the keys that the member still has")
	cmd.AddCommand(destroy, onKeys(backUp, &cobra.Command{
		Use:   "backup FILE",
		Short: "Save the node keys in a new file, and read it back",
		Long: `Save every set of node keys in a new tar file, and read it back. It holds no signing
record. It is not encrypted, so put it on an encrypted disk, and take that offline.`,
		Args: oneFile("file for the backup"),
	}), onKeys(checkBackup, &cobra.Command{
		Use:   "check FILE",
		Short: "Check that a backup is sound, and holds all the member's keys",
		Args:  oneFile("backup"),
	}), onKeys(restoreKeys, &cobra.Command{
		Use:   "restore FILE",
		Short: "Bring back lost or damaged node keys from a backup",
		Long: `Check a backup, and put back the keys that are missing or damaged. First make sure that they
run on no other machine. It never overwrites sound keys, and never brings back a signing record.
It gives up one that it finds without its keys, unless the member is running.

To fetch lost history, use "tallyglass restore".`,
		Args: oneFile("backup"),
	}))
	return cmd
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
	addJSONFlag(cmd)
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
		return printResult(cmd, r, text.String()+r.next+"\n")
	}
	return cmd
}

func backUp(_ *cobra.Command, member *memberFlags, args []string) (keysResult, error) {
	seeds, err := backup.Write(args[0], member.keys)
	return keysResult{"saved", seeds.Paths(), args[0] + " was read back, and is sound. Take it offline."}, err
}

func checkBackup(_ *cobra.Command, member *memberFlags, args []string) (keysResult, error) {
	seeds, err := backup.Check(args[0], member.keys)
	if err != nil {
		return keysResult{}, invalid{err}
	}
	return keysResult{"sound", seeds.Paths(), args[0] + " holds all the keys that the member has."}, nil
}

func restoreKeys(_ *cobra.Command, member *memberFlags, args []string) (keysResult, error) {
	seeds, err := backup.Read(args[0])
	if err != nil {
		return keysResult{}, invalid{err}
	}
	err = host.AsOwnerOf(member.keys, func() (err error) {
		seeds, err = backup.Restore(seeds, member.keys)
		return err
	})
	next := member.keys + " holds all the keys of the backup. No signing record was brought back."
	return keysResult{"restored", seeds.Paths(), next}, err
}

func destroyBackups(cmd *cobra.Command, member *memberFlags, old []string) (r keysResult, err error) {
	if member.genesis == "" {
		return r, errors.New("name the member's settings with --config")
	}
	chain, err := ceremony.LoadGenesis(member.genesis)
	if err == nil {
		err = keyfolder.LoadLineage(member.keys, chain)
	}
	if err == nil && !keyfolder.HoldsNoKeys(member.keys) {
		err = doctor.CheckEarlierKeysSpent(cmd.Context(), member.keys, member.HTTP, chain)
	}
	replacement, _ := cmd.Flags().GetString("new-backup")
	if err == nil {
		err = backup.Destroy(old, replacement, member.keys, chain)
	}
	r = keysResult{"destroyed", old, "Flash memory may keep what was overwritten, so destroy its passphrase too."}
	if replacement != "" {
		r.next = "The present keys are in " + replacement + ". " + r.next
	}
	return r, err
}
