package main

import (
	"fmt"
	"regexp"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"tallyglass.example/tallyglass/internal/cli"
)

var integerType = regexp.MustCompile(`^u?int\d*$`)

// checkFlags refuses a command line that pflag has read otherwise than it was
// meant. pflag keeps only the last value of a repeated flag, and reads 0100 as 64.
// An empty value, as from an unset variable, would pass for a flag that was left out, and so turn its check off.
func checkFlags(cmd *cobra.Command, commandLine []string) error {
	if cmd.DisableFlagParsing { // the shell is completing a line that is not finished
		return nil
	}
	flags := pflag.NewFlagSet(cmd.Name(), pflag.ContinueOnError)
	flags.AddFlagSet(cmd.Flags())
	seen := map[string]bool{}
	return flags.ParseAll(commandLine, func(f *pflag.Flag, value string) error {
		if _, isList := f.Value.(pflag.SliceValue); seen[f.Name] && !isList {
			return fmt.Errorf("--%s is given more than once, and takes one value; leave out all but one", f.Name)
		}
		seen[f.Name] = true
		if value == "" {
			return fmt.Errorf("--%s is empty, as from a variable that is not set; give it a value, or leave it out", f.Name)
		}
		if integerType.MatchString(f.Value.Type()) && cli.OctalNumber.MatchString(value) {
			return fmt.Errorf("--%s: write the number without zeros in front, not as %s", f.Name, value)
		}
		return nil
	})
}
