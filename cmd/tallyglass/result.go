package main

import (
	"encoding/json"
	"io"

	"github.com/spf13/cobra"
)

// Every command that gives a result takes --json. It then prints one JSON value a line, and nothing else, on standard
// output. Warnings and errors stay text on standard error, and the exit status is the same.

func addJSONFlag(cmd *cobra.Command) { cmd.Flags().Bool("json", false, "print the result as JSON") }

func wantsJSON(cmd *cobra.Command) bool {
	wanted, _ := cmd.Flags().GetBool("json")
	return wanted
}

// printResult prints a result as text, or with --json as a value.
func printResult(cmd *cobra.Command, value any, text string) error {
	if wantsJSON(cmd) {
		return json.NewEncoder(cmd.OutOrStdout()).Encode(value)
	}
	_, err := io.WriteString(cmd.OutOrStdout(), text)
	return err
}
