package main

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tallyglass.example/tallyglass/internal/cli"
	"tallyglass.example/tallyglass/internal/ops/resume"
	"tallyglass.example/tallyglass/internal/spec"
)

func resumeCommand() *cobra.Command {
	var (
		request resume.Request
		urls    []string
		yes     bool
		last    struct{ round, sealed uint64 }
	)
	cmd := &cobra.Command{
		Use:   "resume --keys DIR --height H --last-round R --last-sealed S",
		Short: "Let a member vote again after too many have lost their signing records",
		Long: `Let a member that has lost its signing record vote again, at the height at which
agreement has stopped. Do this only when "tallyglass status" says so, and on no more
members than it asks for. A few lost records need nothing: those members return by
themselves.

With --give-up, the member abandons a block that was being voted on and that nobody can
find. A quorum of the operators must do that, whether or not they have lost their records.

The member may have voted at that height before. That is safe if it never took part at a
greater height, and nobody is resumed at the height before or after. Otherwise it could help
to give a round two values. This command checks what it can, and asks you to confirm.
It refuses if the resumes could be enough for two values, unless you give --risk-fork.
Run it as the member's user, while the member is running. No restart is needed.

No server can show that the chain never got further, so ask the readers and the
organisers of draws, and give their numbers as --last-round and --last-sealed.
Ask for their lineages too, and give the longest as --lineage.

The exit status is 1 if a check says that the member must not resume.`,
		Example: `  tallyglass resume --keys /var/lib/tallyglass/keys --height 5210 \
      --last-round "$LAST_ROUND" --last-sealed "$LAST_SEALED" \
      --url http://127.0.0.1:7401 --url https://mirror.example.org`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if request.Height == 0 || request.Keys == "" {
				return errors.New("give --keys, and the --height that tallyglass status names; heights count from 1")
			}
			request.Servers, err = cli.ServersFlag("--url", urls)
			if err != nil {
				return err
			}
			if cmd.Flags().Changed("last-round") {
				request.LastRound = &last.round
			}
			if cmd.Flags().Changed("last-sealed") {
				request.LastSealed = &last.sealed
			}
			if cmd.Flags().Changed("lineage") {
				request.ReadersLineage = func(chain *spec.Chain) error { return cli.ExtendByFlag(cmd, chain) }
			}
			err = runResume(cmd, request, yes)
			if errors.Is(err, resume.ErrRefused) {
				return cli.Invalid(err)
			}
			return err
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&request.Keys, "keys", "", "the member's `DIR` of keys")
	flags.Uint64Var(&request.Height, "height", 0, "the height `H` that tallyglass status names")
	flags.StringArrayVar(&urls, "url", []string{"http://127.0.0.1:7401"},
		"the `URL` of this member's API; give it again for mirrors and other members to check with")
	flags.Uint64Var(&last.round, "last-round", 0,
		"the newest `ROUND` in the readers' own records")
	flags.Uint64Var(&last.sealed, "last-sealed", 0,
		"the last `ROUND` that any seal or stamp in the readers' records covers")
	flags.String("lineage", "", "a `FILE` with the longest lineage that any reader holds")
	// Giving up lets a chain go on whose members are bound to a lost block, a gain that has no figure. It is off because
	// the chain could fork if that block still exists. Turn it on only when no member or mirror holds the block.
	// See journal/final-handovers.md.
	flags.BoolVar(&request.GiveUp, "give-up", false, "abandon the height's block, which no member or mirror holds")
	// Without the question, a script can resume, a gain that has no figure. It is off because a needless resume brings a
	// fork nearer. Turn it on in rehearsals and tests. See journal/lost-records.md.
	flags.BoolVar(&yes, "yes", false, "do not ask for confirmation")
	// Ignoring claims keeps colluders from ending the chain by lying, a gain that has no figure. It is off because true
	// claims prevent a needless resume, which brings a fork nearer. Turn it on only when other operators have confirmed
	// that the claims are false. See journal/trusting-status.md.
	flags.BoolVar(&request.IgnoreClaims, "ignore-claims", false,
		"skip the checks that rest on other members' word, if some lie to keep agreement stopped")
	// Risking a fork lets a chain go on that has lost more records than it allows for, a gain that has no figure. It is
	// off because colluders could then give a round two values. Turn it on only when the operators have agreed to, and
	// know how each record was lost. See journal/bugs/DR7-unsafe-resume.md.
	flags.BoolVar(&request.RiskFork, "risk-fork", false, "resume even though that could give a round two values")
	cli.AddJSONFlag(cmd)
	return cmd
}

func runResume(cmd *cobra.Command, request resume.Request, yes bool) error {
	out := cmd.OutOrStdout()
	if cli.WantsJSON(cmd) { // the operator must still read the warnings
		out = cmd.ErrOrStderr()
	}
	found, err := request.Check(cmd.Context())
	if err != nil {
		return err
	}
	explainResume(out, request, found)
	if !yes {
		signal.Reset(os.Interrupt) // so that Ctrl-C ends the question
		fmt.Fprint(out, "Type the height to resume, or anything else to stop: ")
		answer, _ := bufio.NewReader(cmd.InOrStdin()).ReadString('\n') // no answer is no confirmation
		if strings.TrimSpace(answer) != fmt.Sprint(request.Height) {
			return errors.New("nothing was changed; type the height to confirm, or give --yes")
		}
	}
	found, err = request.Do(cmd.Context())
	if err != nil {
		return err
	}
	if err := request.AwaitPickup(cmd.Context()); err != nil {
		return err
	}
	value := cli.Object{"member": found.Seat.Name(), "height": request.Height, "gave_up": request.GiveUp}
	if request.GiveUp {
		fmt.Fprintf(out, "%s has given up the block at height %d. Agreement goes on once %d members have.\n",
			found.Seat.Name(), request.Height, found.Seat.Committee.Quorum())
		return cli.PrintResult(cmd, value, "")
	}
	fmt.Fprintf(out, "%s has a new record, and votes from height %d on.\n", found.Seat.Name(), request.Height)
	if found.Needed > 1 {
		fmt.Fprintf(out, "Unless others have resumed meanwhile, %d more must. See tallyglass status.\n", found.Needed-1)
	}
	return cli.PrintResult(cmd, value, "")
}

func explainResume(out io.Writer, request resume.Request, found resume.Findings) {
	committee := found.Seat.Committee
	fmt.Fprintf(out, `%[1]s may have voted at height %[2]d, and may now vote otherwise. So a block that was agreed there
could be replaced. That changes no value and no handover, if both of these hold:
  - %[1]s never took part in height %[3]d. The cue that starts it was due at %[4]s,
    or sooner if a longer lookahead was on its way. Agreement should have stopped before then.
  - No member is resumed at height %[5]d or %[3]d, before or after this.
Otherwise a round could get two values. That takes %[6]d members that collude, have resumed or
have come back with an old disk. So beside %[7]d colluding, %[8]d such records are safe, counting this one.

Checked: %[1]s waits at height %[2]d. No server that was asked (%[9]d) holds it.
`, found.Seat.Name(), request.Height, request.Height+1, found.NextCue.UTC().Format(time.DateTime+" UTC"),
		request.Height-1, committee.Quorum()-committee.Faults(), committee.Faults(), spec.OldDisks(committee.Size()),
		len(request.Servers))
	switch {
	case request.IgnoreClaims:
		fmt.Fprintln(out, "NOT CHECKED: whether other members hold that height, and whether this resume is needed.")
	case request.GiveUp:
		fmt.Fprintln(out, "Checked: no member says that it holds that height, and agreement has stopped.")
	default:
		fmt.Fprintf(out, "Checked: no member says that it holds that height, and %d must still resume.\n", found.Needed)
	}
	fmt.Fprintf(out, "NOT CHECKED: that no round after %d was published, and none after %d sealed. If you have those\n"+
		"numbers from a server, stop: on an old folder, or after being cut off, it would say the same.\n",
		*request.LastRound, *request.LastSealed)
	fmt.Fprintf(out, "NOT CHECKED: that no reader holds a handover of a later height, which would prove this one\n"+
		"sealed. Ask the readers, and give a lineage of more than %d handovers as --lineage.\n",
		committee.Chain().Newest().Number)
	if found.Mirrors == 0 {
		fmt.Fprintln(out, "NOT CHECKED: any mirror. If members have lost data too, stop and name one with --url.")
	}
	if len(found.Absent) > 0 {
		fmt.Fprintf(out, "NOT CHECKED: these members are not heard from, and may hold it: %s.\n",
			strings.Join(found.Absent, ", "))
	}
	if found.ForkWarning != "" {
		fmt.Fprintf(out, "\n%s\n", found.ForkWarning)
	}
	fmt.Fprintln(out)
}
