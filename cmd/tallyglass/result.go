package main

import (
	"encoding/json"
	"io"

	"github.com/spf13/cobra"
)

// Every command that gives a result takes --json. It then prints one JSON value for each result, and nothing else,
// on standard output. Warnings and errors stay text on standard error, and the exit status is the same.

func addJSONFlag(cmd *cobra.Command) { cmd.Flags().Bool("json", false, "print the result as JSON") }

// addAlwaysJSONFlag is for a command that prints JSON anyway.
func addAlwaysJSONFlag(cmd *cobra.Command) {
	cmd.Flags().Bool("json", false, "changes nothing, since the output is always JSON")
}

func wantsJSON(cmd *cobra.Command) bool {
	wanted, _ := cmd.Flags().GetBool("json")
	return wanted
}

// printResult prints a result as text, or with --json as a value.
func printResult(cmd *cobra.Command, value any, text string) error {
	return writeResult(cmd.OutOrStdout(), wantsJSON(cmd), value, text)
}

// An object is a result's value.
type object = map[string]any

func writeResult(w io.Writer, asJSON bool, value any, text string) error {
	if asJSON {
		return json.NewEncoder(w).Encode(value)
	}
	_, err := io.WriteString(w, text)
	return err
}

// orEmpty keeps an empty list from being printed as null.
func orEmpty[T any](items []T) []T { return append([]T{}, items...) }
