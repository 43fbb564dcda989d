package main

import (
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// An unset variable must not turn a check off, as it would if an empty flag passed for one that was left out.
func TestNoFlagOfAnyCommandTakesAnEmptyValue(t *testing.T) {
	var visit func(*cobra.Command)
	visit = func(cmd *cobra.Command) {
		if cmd.HasParent() && (cmd.PersistentPreRun != nil || cmd.PersistentPreRunE != nil) {
			t.Errorf("%s replaces the check of its flags", cmd.CommandPath())
		}
		cmd.Flags().VisitAll(func(f *pflag.Flag) {
			if err := checkFlags(cmd, []string{"--" + f.Name + "="}); err == nil || !strings.Contains(err.Error(), "empty") {
				t.Errorf("%s with an empty --%s: %v", cmd.CommandPath(), f.Name, err)
			}
		})
		for _, sub := range cmd.Commands() {
			visit(sub)
		}
	}
	visit(rootCommand())
}

func TestAnEmptyVariableDoesNotOverrideTheFile(t *testing.T) {
	t.Setenv("TALLYGLASS_MEMBER_RESTORE_FROM", "")
	flags := memberCommand().Flags()
	if err := applyEnvironment(flags, environmentPrefix("member")); err != nil || flags.Changed("restore-from") {
		t.Errorf("the file could no longer set restore-from: %v", err)
	}
}
