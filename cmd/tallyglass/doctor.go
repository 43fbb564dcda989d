package main

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"tallyglass.example/tallyglass/internal/cli"
	"tallyglass.example/tallyglass/internal/ops/change"
	"tallyglass.example/tallyglass/internal/ops/doctor"
)

func doctorCommand() *cobra.Command {
	var f memberFlags
	cmd := &cobra.Command{
		Use:   "doctor",
		Short: "Check a member's keys, genesis, peers, clock, disk and file limit",
		Long: `Check that a member could run here. It takes the settings of "tallyglass member",
and is safe while that runs. Run it as the same user, since it also checks that the
user may use all that is in the folders. The exit status is 1 if a check fails.

Unless you name other settings, it checks the installed ones.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := f.check(cmd); err != nil {
				return err
			}
			if file := namedSettings(cmd); file != "" {
				if local, err := localServers(file); err == nil && local.onlyServesReaders() && local.member.genesis == f.genesis {
					return cli.Invalid(fmt.Errorf("no member is set up here, since %s is missing; for a mirror, run %q",
						f.genesis, "tallyglass doctor mirror"))

				}
			}
			findings := doctor.Member(cmd.Context(), doctor.Files{
				Genesis: f.genesis, Peers: f.peers, Keys: f.keys, Dir: f.Dir, HTTP: f.HTTP, Address: f.Address,
				RestoreFrom: f.RestoreFrom,
			}, f.Limits)
			if err := f.checkGuard(); err != nil {
				findings = append(findings, doctor.Finding{Check: "mirrors", Grade: doctor.Fail, Text: err.Error()})
			}
			return diagnose(cmd, findings)
		},
	}
	f.addFlags(cmd)
	cli.AddJSONFlag(cmd)

	var m mirrorFlags
	mirror := &cobra.Command{
		Use:   "mirror",
		Short: "Check a mirror's upstreams, clock, disk and file limit",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			c, err := m.config()
			if err != nil {
				return err
			}
			return diagnose(cmd, doctor.Mirror(cmd.Context(), c))
		},
	}
	m.addFlags(mirror)
	cli.AddJSONFlag(mirror)
	cmd.AddCommand(mirror, doctorKeeperCommand(), doctorChangeCommand())
	return cmd
}

func doctorChangeCommand() *cobra.Command {
	var f beaconFlags
	cmd := &cobra.Command{
		Use:   "change FILE...",
		Short: "Check a renewal or a motion before it is sent",
		Long: `Say what a signed renewal or a motion would do, and make every check that
"tallyglass submit" makes, but send nothing. For a motion, name the draft and
any number of signed copies. The exit status is 1 if a check fails.`,
		Args: someFiles,
		RunE: func(cmd *cobra.Command, paths []string) error {
			b, request, err := f.askAbout(cmd, paths)
			if err != nil {
				return err
			}
			results := b.Review(request)
			if results[0].Err == nil && !cli.WantsJSON(cmd) {
				fmt.Fprintln(cmd.OutOrStdout(), change.Describe(b.Committee, request))
			}
			return diagnose(cmd, doctor.Change(results))
		},
	}
	f.addFlags(cmd)
	cli.AddJSONFlag(cmd)
	return cmd
}

func diagnose(cmd *cobra.Command, findings []doctor.Finding) error {
	w, checks, failed := new(strings.Builder), []cli.Object{}, 0
	for _, f := range findings {
		fmt.Fprintf(w, "%-4s  %-9s  %s\n", f.Grade, f.Check, f.Text)
		checks = append(checks, cli.Object{"check": f.Check, "grade": f.Grade, "text": f.Text})
		if f.Grade == doctor.Fail {
			failed++
		}
	}
	err := cli.PrintResult(cmd, cli.Object{"checks": checks, "failed": failed}, w.String())
	if failed > 0 {
		return cli.Invalid(fmt.Errorf("%d of %d checks failed", failed, len(findings)))
	}
	return err
}
