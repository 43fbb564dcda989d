package cli

import (
	"encoding/json"
	"io"

	"github.com/spf13/cobra"
)

// Every command that gives a result takes --json. It then prints one JSON value for each result, and nothing else,
// on standard output. Warnings and errors stay text on standard error, and the exit status is the same.

func AddJSONFlag(cmd *cobra.Command) { cmd.Flags().Bool("json", false, "print the result as JSON") }

// AddAlwaysJSONFlag is for a command that prints JSON anyway.
func AddAlwaysJSONFlag(cmd *cobra.Command) {
	cmd.Flags().Bool("json", false, "changes nothing, since the output is always JSON")
}

func WantsJSON(cmd *cobra.Command) bool {
	wanted, _ := cmd.Flags().GetBool("json")
	return wanted
}

// PrintResult prints a result as text, or with --json as a value.
func PrintResult(cmd *cobra.Command, value any, text string) error {
	return WriteResult(cmd.OutOrStdout(), WantsJSON(cmd), value, text)
}

// An Object is a result's value.
type Object = map[string]any

func WriteResult(w io.Writer, asJSON bool, value any, text string) error {
	if asJSON {
		return json.NewEncoder(w).Encode(value)
	}
	_, err := io.WriteString(w, text)
	return err
}

// OrEmpty keeps an empty list from being printed as null.
func OrEmpty[T any](items []T) []T { return append([]T{}, items...) }
