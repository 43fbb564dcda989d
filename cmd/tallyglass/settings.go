package main

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/BurntSushi/toml"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"tallyglass.example/tallyglass/internal/member/keyfolder"
)

var sectionNames = []string{"member", "mirror", "relay", "keeper"}

func environmentPrefix(section string) string { return "TALLYGLASS_" + strings.ToUpper(section) + "_" }

// configurable lets a section of the configuration file, and over that the
// environment, stand in for the flags that were not given. So a setting has one
// name, one parser and one description. paths names the flags that hold one.
func configurable(cmd *cobra.Command, section string, paths ...string) {
	prefix := environmentPrefix(section)
	cmd.Flags().String("config", "", fmt.Sprintf(
		"a TOML `FILE` whose [%s] sets these flags; %sHTTP and the like override it (default $TALLYGLASS_CONFIG)",
		section, prefix))
	cmd.Flags().String("tls-ca", "", caHelp)
	for _, name := range append(paths, "config", "tls-ca") {
		cobra.CheckErr(cmd.MarkFlagFilename(name))
	}
	takesSection(cmd, section)
	cmd.PreRunE = func(cmd *cobra.Command, _ []string) error {
		if err := readSettings(cmd, namedSettings(cmd)); err != nil {
			return err
		}
		return trustCA(cmd)
	}
}

// takesSection marks a command whose flags are the settings of a section.
func takesSection(cmd *cobra.Command, section string) {
	cmd.Annotations = map[string]string{"section": section}
}

func sectionOf(cmd *cobra.Command) string { return cmd.Annotations["section"] }

// readSettings fills a [configurable] command's flags from the environment, and from a file unless that is "".
func readSettings(cmd *cobra.Command, file string) error {
	section := sectionOf(cmd)
	if err := applyEnvironment(cmd.Flags(), environmentPrefix(section)); err != nil {
		return err
	}
	if file == "" {
		return nil
	}
	data, err := keyfolder.ReadFile(file)
	if err == nil {
		err = applyText(cmd.Flags(), data, filepath.Dir(file), section)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", file, err)
	}
	return nil
}

func applyEnvironment(flags *pflag.FlagSet, prefix string) error {
	for _, entry := range os.Environ() {
		variable, value, _ := strings.Cut(entry, "=")
		// An empty variable counts as unset, or it would turn off what the file has turned on.
		if name, ok := strings.CutPrefix(variable, prefix); ok && value != "" && !describesService(variable) {
			if err := fill(flags, strings.ReplaceAll(strings.ToLower(name), "_", "-"), value); err != nil {
				return fmt.Errorf("$%s: %w", variable, err)
			}
		}
	}
	return nil
}

// describesService reports whether a variable is one of those that Kubernetes sets for each Service of a namespace.
// The Service NAME always has NAME_SERVICE_HOST, and the others begin with NAME_SERVICE_ or NAME_PORT.
func describesService(variable string) bool {
	for i := range variable {
		name, rest := variable[:i], variable[i:]+"_"
		fits := strings.HasPrefix(rest, "_SERVICE_") || strings.HasPrefix(rest, "_PORT_")
		if fits && os.Getenv(name+"_SERVICE_HOST") != "" {
			return true
		}
	}
	return false
}

// applyText takes relative paths to start at dir.
func applyText(flags *pflag.FlagSet, data []byte, dir, section string) error {
	var sections map[string]any
	if err := toml.Unmarshal(data, &sections); err != nil {
		if syntax, ok := errors.AsType[toml.ParseError](err); ok { // its text quotes the file, which may be a key
			return fmt.Errorf("line %d is not TOML; put text in double quotes, and set nothing twice", syntax.Position.Line)
		}
		return err
	}
	for name, content := range sections {
		if _, isTable := content.(map[string]any); !isTable || !slices.Contains(sectionNames, name) {
			return fmt.Errorf("%q is out of place; every setting goes under [member] or [mirror], or [relay] or [keeper]", name)
		}
	}
	settings, _ := sections[section].(map[string]any)
	for _, name := range slices.Sorted(maps.Keys(settings)) {
		values, err := flagValues(settings[name])
		if f := flags.Lookup(name); f != nil && len(values) == 1 && values[0] != "" && !filepath.IsAbs(values[0]) {
			if _, isPath := f.Annotations[cobra.BashCompFilenameExt]; isPath {
				values[0] = filepath.Join(dir, values[0])
			}
		}
		if err == nil {
			err = fill(flags, name, values...)
		}
		if err != nil {
			return fmt.Errorf("[%s] %s: %w", section, name, err)
		}
	}
	return checkNames(sections)
}

// checkNames finds a misspelling in the other command's section too, so that it
// does not lie in wait for that command's next start.
func checkNames(sections map[string]any) error {
	for _, cmd := range []*cobra.Command{memberCommand(), mirrorCommand(), relayCommand(), keeperCommand()} {
		settings, _ := sections[cmd.Name()].(map[string]any)
		for _, name := range slices.Sorted(maps.Keys(settings)) {
			if cmd.Flags().Lookup(name) == nil {
				return fmt.Errorf("[%s] %s: there is no such setting; \"tallyglass %[1]s --help\" lists them", cmd.Name(), name)
			}
		}
	}
	return nil
}

func flagValues(setting any) (values []string, err error) {
	items, isList := setting.([]any)
	if !isList {
		items = []any{setting}
	}
	for _, item := range items {
		switch item.(type) {
		case string, int64, bool:
			values = append(values, fmt.Sprint(item))
		default:
			return nil, errors.New("it must be text, a whole number, true or false")
		}
	}
	return values, nil
}

// fill sets a flag, unless something that ranks higher has.
func fill(flags *pflag.FlagSet, name string, values ...string) error {
	f := flags.Lookup(name)
	if f == nil || name == "config" || name == "help" {
		return errors.New("there is no such setting; --help lists them")
	}
	if _, isList := f.Value.(pflag.SliceValue); !isList && len(values) != 1 {
		return errors.New("it takes one value")
	} else if f.Changed {
		return nil
	}
	for _, value := range values {
		if err := flags.Set(name, value); err != nil {
			return err
		}
	}
	return nil
}

// logging is the flags of the commands that run for years.
type logging struct{ level, format string }

func (l *logging) addFlags(cmd *cobra.Command) {
	cmd.Flags().StringVar(&l.level, "log", "info", "the least `LEVEL` to log: debug, info, warn or error")
	cmd.Flags().StringVar(&l.format, "log-format", "text", "the `FORMAT` of the log: text or json")
	choices := map[string][]string{"log": {"debug", "info", "warn", "error"}, "log-format": {"text", "json"}}
	for flag, words := range choices {
		complete := cobra.FixedCompletions(words, cobra.ShellCompDirectiveNoFileComp)
		cobra.CheckErr(cmd.RegisterFlagCompletionFunc(flag, complete))
	}
}

func (l logging) logger(w io.Writer) (*slog.Logger, error) {
	var level slog.Level
	if level.UnmarshalText([]byte(l.level)) != nil {
		return nil, fmt.Errorf("--log takes debug, info, warn or error, not %q", l.level)
	}
	switch options := (&slog.HandlerOptions{Level: level}); l.format {
	case "text":
		return slog.New(slog.NewTextHandler(w, options)), nil
	case "json":
		return slog.New(slog.NewJSONHandler(w, options)), nil
	}
	return nil, fmt.Errorf("--log-format takes text or json, not %q", l.format)
}
