package main

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"tallyglass.example/tallyglass/internal/cli"
	"tallyglass.example/tallyglass/internal/member/keyfolder"
	"tallyglass.example/tallyglass/internal/ops/ceremony"
	"tallyglass.example/tallyglass/internal/ops/change"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/upstream"
)

// This file has the steps of a change that need the running beacon. Those that need no network are in sign.go.

// beaconFlags say which beacon and which key folder a change is for.
type beaconFlags struct {
	config, genesis, keys, url string
	force                      bool
}

func (f *beaconFlags) addFlags(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.StringVar(&f.config, "config", "",
		"the member's TOML `FILE`, for the flags that are not given (default $TALLYGLASS_CONFIG, or the installed one)")
	flags.StringVar(&f.genesis, "genesis", "", "the genesis `FILE`")
	flags.StringVar(&f.keys, "keys", "", "the member's `DIR` of keys")
	flags.StringVar(&f.url, "url", "", "the `URL` of a running member or a mirror (default: the member's own)")
}

func (f *beaconFlags) addForce(cmd *cobra.Command) {
	// Forcing keeps members who play dead from blocking their own removal, a gain that has no figure. It is off because
	// the checks that it skips catch changes that could halt the beacon. Turn it on only when you know the refusal's
	// reason to be false. See journal/operator-commands.md.
	cmd.Flags().BoolVar(&f.force, "force", false, "accept a change that is valid but looks unsafe")
}

func (f *beaconFlags) ask(cmd *cobra.Command, needsKeys bool) (*change.Beacon, error) {
	member, err := memberSettings(f.config)
	if err != nil {
		return nil, err
	}
	genesis, keys := cmp.Or(f.genesis, member.genesis), cmp.Or(f.keys, member.keys)
	if genesis == "" || (needsKeys && keys == "") {
		return nil, errors.New("name the member's settings with --config, or give --genesis and --keys")
	}
	server, err := upstream.New(cmp.Or(f.url, upstream.LocalURL(member.HTTP)))
	if err != nil {
		return nil, fmt.Errorf("--url: %w", err)
	}
	chain, err := ceremony.LoadGenesis(genesis)
	if err != nil {
		return nil, err
	}
	b, err := change.Ask(cmd.Context(), server, chain, keys)
	if err != nil {
		return nil, err
	}
	b.Force = f.force
	return b, nil
}

// askAbout also reads one request from its files.
func (f *beaconFlags) askAbout(cmd *cobra.Command, paths []string) (*change.Beacon, spec.Changes, error) {
	collected, err := change.Collect(paths)
	if err != nil {
		return nil, spec.Changes{}, cli.Verdict(err)
	}
	b, err := f.ask(cmd, collected.Motion == nil)
	return b, collected.Changes, err
}

func someFiles(cmd *cobra.Command, args []string) error {
	if len(args) == 0 {
		return fmt.Errorf("name the files of a renewal or a motion; see %q", cmd.CommandPath()+" --help")
	}
	return nil
}

func warnOf(cmd *cobra.Command, b *change.Beacon, request spec.Changes) {
	for _, r := range b.Review(request) {
		if r.Warning {
			fmt.Fprintln(cmd.ErrOrStderr(), "warning:", r.Text)
		}
	}
}

func renewCommand() *cobra.Command {
	var f beaconFlags
	var plan change.RenewalPlan
	var operator, out string
	cmd := &cobra.Command{
		Use:   "renew",
		Short: "Make new keys for a seat, and a renewal to sign",
		Long: `Make new node keys in the member's key folder, and write a renewal for them. Nothing
changes until that has been signed with "tallyglass sign", offline, and handed in with
"tallyglass submit". No other operator is needed, and the member need not restart.

Run it as the member's user, on the server that is to use the keys. If that replaces
a lost one, give --name, and a mirror's --url.`,
		Example: `  tallyglass renew --config /etc/tallyglass/tallyglass.toml
  tallyglass renew --config /etc/tallyglass/tallyglass.toml --name alice --url https://mirror.example.org`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if cmd.Flags().Changed("operator") {
				plan.Operator, err = keyfolder.LoadOperatorPublic(operator)
				if err != nil {
					return err
				}
			}
			b, err := f.ask(cmd, true)
			if err != nil {
				return err
			}
			draft, folder, err := b.DraftRenewal(plan, out)
			if err != nil {
				return err
			}
			described := change.Describe(b.Committee, draft.Changes)
			text := fmt.Sprintf("%sBack up %s, and keep it secret.\n"+
				"Take %s to the offline machine, for \"tallyglass sign\", and compare the fingerprint there.\n",
				described, keyfolder.SeedPath(folder), out)
			value := cli.Object{"change": described, "file": out, "secret_file": keyfolder.SeedPath(folder)}
			return cli.PrintResult(cmd, value, text)
		},
	}
	cli.AddJSONFlag(cmd)
	f.addFlags(cmd)
	flags := cmd.Flags()
	flags.StringVar(&out, "out", "renewal.json", "the `FILE` to write")
	flags.StringVar(&plan.Name, "name", "", "the seat's `NAME`, if the key folder holds none of its keys")
	flags.StringVar(&operator, "operator", "", "also replace the operator key, by the one with this .pub `FILE`")
	// Renewals that wait for the next term share one handover, which keeps the lineage short. That gain was not
	// measured. It is off because a renewal after a theft must not wait. Turn it on for planned renewals. See
	// journal/operator-commands.md.
	flags.BoolVar(&plan.NextTerm, "next-term", false, "wait for the next term, as a planned renewal should")
	flags.Uint8Var(&plan.Level, "level", 0,
		"use at least this `LEVEL`, 0 to 3, to outrank a renewal that was signed before")
	return cmd
}

type motionFlags struct {
	beaconFlags
	change.MotionPlan
	add, takeBack []string
	days          uint16
	out           string
}

func motionCommand() *cobra.Command {
	var f motionFlags
	cmd := &cobra.Command{
		Use:   "motion [--add CARD] [--remove NAME] ...",
		Short: "Draft a change of members or of timing, for the operators to sign",
		Long: `Draft a motion, and check it against the running beacon. Anybody may do this. The motion
is carried if a quorum of the operators, and every newcomer, sign it with "tallyglass sign",
and one of them hands it in with "tallyglass submit".

A card is a public.json from "tallyglass keygen --join", signed by its operator. One motion
may do several things. Only one is carried at a time, and that ends all other drafts.`,
		Example: `  tallyglass motion --config /etc/tallyglass/tallyglass.toml --add erin.json --remove bob
  tallyglass motion --genesis genesis.json --url https://mirror.example.org --lookahead 12m`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return cli.Verdict(f.run(cmd)) },
	}
	f.addFlags(cmd)
	f.addForce(cmd)
	flags := cmd.Flags()
	flags.StringArrayVar(&f.add, "add", nil, "give a new seat to this `CARD`; repeat it")
	flags.StringSliceVar(&f.Remove, "remove", nil, "remove the member with this `NAME`; repeat it")
	flags.StringArrayVar(&f.takeBack, "take-back", nil,
		"take a seat from its operator key, and give it to this `CARD` of the same name; repeat it")
	flags.DurationVar(&f.Lookahead, "lookahead", 0, "set how long before its first round a block is begun")
	flags.DurationVar(&f.Timeout, "timeout", 0, "set how long members wait for a proposer")
	flags.Uint16Var(&f.days, "days", 30, "for how many `DAYS` the motion can be carried")
	flags.StringVar(&f.out, "out", "motion.json", "the `FILE` to write")
	cli.AddJSONFlag(cmd)
	cmd.MarkFlagsOneRequired("add", "remove", "take-back", "lookahead", "timeout")
	return cmd
}

func (f *motionFlags) run(cmd *cobra.Command) (err error) {
	for flag, d := range map[string]time.Duration{"lookahead": f.Lookahead, "timeout": f.Timeout} {
		if cmd.Flags().Changed(flag) && (d <= 0 || d%time.Millisecond != 0) {
			return fmt.Errorf("--%s must be above zero and in whole milliseconds, unlike %v", flag, d)
		}
	}
	if f.days == 0 {
		return errors.New("--days must be at least 1")
	}
	f.Valid = time.Duration(f.days) * 24 * time.Hour
	f.Add, err = loadCards(f.add)
	if err != nil {
		return err
	}
	f.TakeBack, err = loadCards(f.takeBack)
	if err != nil {
		return err
	}
	b, err := f.ask(cmd, false)
	if err != nil {
		return err
	}
	draft, err := b.DraftMotion(f.MotionPlan)
	if err != nil {
		return err
	}
	if err := change.Save(f.out, draft.JSON()); err != nil {
		return err
	}
	described := change.Describe(b.Committee, draft.Changes)
	err = cli.PrintResult(cmd, cli.Object{"change": described, "file": f.out},
		fmt.Sprintf("%sSend %s to all operators, for \"tallyglass sign\".\n", described, f.out))
	warnOf(cmd, b, draft.Changes)
	return err
}

func submitCommand() *cobra.Command {
	var f beaconFlags
	cmd := &cobra.Command{
		Use:   "submit FILE...",
		Short: "Check a signed renewal or motion, and hand it to your member",
		Long: `Make the checks of "tallyglass doctor change", and put the request in the member's key
folder. The member passes it on to the others until a block holds it, and also does
so after a restart. For a motion, name any number of signed copies, in any order.

Run it as the member's user. The exit status is 1 if the change is refused.`,
		Example: "  tallyglass submit --config /etc/tallyglass/tallyglass.toml renewal.alice.json",
		Args:    someFiles,
		RunE: func(cmd *cobra.Command, paths []string) error {
			b, request, err := f.askAbout(cmd, paths)
			if err != nil {
				return err
			}
			path, err := b.Submit(request)
			if err != nil {
				return cli.Verdict(err)
			}
			value, text := cli.Object{"file": path}, fmt.Sprintf("The member hands in %s whenever it runs.\n", path)
			if !b.Stalled() {
				value["in_force"] = b.InForce(request).UTC().Format(spec.TimeLayout)
				text += fmt.Sprintf("The change should be in force from about %s. See \"tallyglass status\".\n",
					b.InForce(request).Format(time.RFC3339))
			}
			err = cli.PrintResult(cmd, value, text)
			warnOf(cmd, b, request)
			return err
		},
	}
	cli.AddJSONFlag(cmd)
	f.addFlags(cmd)
	f.addForce(cmd)
	return cmd
}
