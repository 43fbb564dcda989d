package main

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"tallyglass.example/tallyglass/internal/cli"
	"tallyglass.example/tallyglass/internal/member/keyfolder"
	"tallyglass.example/tallyglass/internal/ops/change"
	"tallyglass.example/tallyglass/internal/spec"
)

type signFlags struct {
	keys       []string
	out        string
	yes, force bool
}

func signCommand() *cobra.Command {
	var f signFlags
	cmd := &cobra.Command{
		Use:   "sign --key FILE.key FILE...",
		Short: "Sign a card, a renewal or a motion with an operator key, offline",
		Long: `Check a file from "tallyglass keygen", "renew" or "motion", say in plain words what it
would do, and sign it if you agree. It needs no network and no clock. A motion needs
--lineage if your operator key is newer than its draft.

The words come from the checked keys and numbers alone. What no check can tell is whose
keys they are. So compare each fingerprint with the one that its owner has announced.

A renewal that replaces the operator key needs both the old --key and the new one.`,
		Example: "  tallyglass sign --key operator.key renewal.json",
		PreRun:  cli.Offline,
		RunE:    f.run,
	}
	cmd.Flags().StringArrayVar(&f.keys, "key", nil, "the `FILE` of the operator key")
	cmd.Flags().StringVar(&f.out, "out", "", "the `FILE` to write (default: the same name, with the signer's put in)")
	// Without the question, a script can sign, a gain that has no figure. It is off because only a person can judge a
	// request. Turn it on for a request that you have already read. See journal/operator-commands.md.
	cmd.Flags().BoolVar(&f.yes, "yes", false, "do not ask for confirmation")
	// Forcing lets a chain more than double, a gain that has no figure. It is off because present members could then
	// forge its rounds. Turn it on only if the operators prefer that to a new chain. See journal/bugs/DR5-growth.md.
	cmd.Flags().BoolVar(&f.force, "force", false, "sign a motion even though it grows the committee too far")
	cli.AddLineageFlag(cmd)
	cli.AddJSONFlag(cmd)
	cmd.MarkFlagRequired("key")
	return cmd
}

func (f *signFlags) run(cmd *cobra.Command, paths []string) error {
	if len(paths) == 0 || (len(paths) > 1 && f.out != "") {
		return errors.New("name a file to sign, and only one if you give --out")
	}
	var keys change.Keyring
	for _, file := range f.keys {
		key, err := keyfolder.LoadOperatorKey(file)
		if err != nil {
			return err
		}
		keys = append(keys, key)
	}
	answers := bufio.NewReader(cmd.InOrStdin())
	for _, path := range paths {
		if err := f.sign(cmd, path, keys, answers); err != nil {
			return err
		}
	}
	return nil
}

func (f *signFlags) sign(cmd *cobra.Command, path string, keys change.Keyring, answers *bufio.Reader) error {
	signed, err := change.Sign(path, keys, func(chain *spec.Chain) error { return cli.ExtendByFlag(cmd, chain) })
	if err != nil {
		return cli.Verdict(err)
	} else if signed.Objection != nil && !f.force {
		return cli.Verdict(fmt.Errorf("%w; only --force signs it all the same", signed.Objection))
	}
	w := cmd.OutOrStdout()
	if cli.WantsJSON(cmd) {
		w = cmd.ErrOrStderr()
	}
	if _, err := fmt.Fprint(w, signed.Text); err != nil {
		return err // nothing is signed unseen
	}
	if !f.yes {
		fmt.Fprintf(w, "Type yes to sign this as %s, or anything else to stop: ", signed.Signer)
		answer, _ := answers.ReadString('\n') // no answer is no confirmation
		if strings.TrimSpace(answer) != "yes" {
			return errors.New("nothing was signed")
		}
	}
	out := cmp.Or(f.out, strings.TrimSuffix(path, ".json")+"."+signed.Signer+".json")
	if err := change.Save(out, signed.File); err != nil {
		return err
	}
	return cli.PrintResult(cmd, map[string]string{"signer": signed.Signer, "file": out},
		fmt.Sprintf("Signed as %s, in %s. That file holds no secret.\n", signed.Signer, out))
}

func collectCommand() *cobra.Command {
	var out string
	cmd := &cobra.Command{
		Use:   "collect MOTION.json SIGNED.json...",
		Short: "Count a motion's signatures, and show who is missing, offline",
		Long: `Check the signed copies of a motion against its draft, and show who has yet to sign.
Anybody may do this. The files may come in any order, and more than once.

The exit status is 1 until the motion has all the signatures that it needs.`,
		Example: "  tallyglass collect motion.json signed/*.json --out complete.json",
		Args:    someFiles,
		PreRun:  cli.Offline,
		RunE:    func(cmd *cobra.Command, paths []string) error { return cli.Verdict(collect(cmd, paths, out)) },
	}
	cmd.Flags().StringVar(&out, "out", "", "also write all the signatures so far to this one `FILE`")
	cli.AddJSONFlag(cmd)
	cli.AddLineageFlag(cmd)
	return cmd
}

func collect(cmd *cobra.Command, paths []string, out string) error {
	all, err := change.Collect(paths)
	switch {
	case err != nil:
		return err
	case all.Motion == nil:
		return errors.New(`a renewal needs no other signatures; hand it in with "tallyglass submit"`)
	case all.Chain == nil:
		return errors.New(`also name the draft that "tallyglass motion" wrote, which says who the members are`)
	}
	if err := cli.ExtendByFlag(cmd, all.Chain); err != nil {
		return err
	}
	committee := all.Chain.Newest()
	if err := change.CheckDraft(committee, all.Changes); err != nil {
		return err
	}
	if out != "" {
		if err := change.Save(out, all.Motion.JSON()); err != nil {
			return err
		}
	}
	w, tally := new(strings.Builder), change.Count(committee, all.Motion)
	fmt.Fprint(w, change.Describe(committee, all.Changes))
	fmt.Fprintf(w, "signed     %d of %d members, and %d must\n", tally.Signed, committee.Size(), tally.Needed)
	fmt.Fprintf(w, "missing    %s\n", cmp.Or(strings.Join(tally.Members, ", "), "nobody"))
	if len(tally.Newcomers) > 0 {
		fmt.Fprintf(w, "newcomers  who must sign too: %s\n", strings.Join(tally.Newcomers, ", "))
	}
	if tally.Err() == nil {
		fmt.Fprintln(w, `That is enough. Any member's operator can hand it in with "tallyglass submit".`)
	}
	value := cli.Object{"change": change.Describe(committee, all.Changes), "enough": tally.Err() == nil,
		"signed": tally.Signed, "needed": tally.Needed,
		"missing": cli.OrEmpty(tally.Members), "missing_newcomers": cli.OrEmpty(tally.Newcomers)}
	return cmp.Or(cli.PrintResult(cmd, value, w.String()), tally.Err())
}
