package main

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"tallyglass.example/tallyglass/internal/cli"
	"tallyglass.example/tallyglass/internal/member/keyfolder"
	"tallyglass.example/tallyglass/internal/ops/setup"
	"tallyglass.example/tallyglass/internal/sys/durable"
)

func setupCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "setup",
		Short: "Prepare this machine for a member or a mirror, or change its settings",
	}
	cmd.AddCommand(setupMemberCommand(), setupMirrorCommand(), setupKeeperCommand())
	return withSubcommandsOnly(cmd)
}

const setupHelp = `Make the %[1]s's user, folders, settings and systemd unit. It starts nothing. Run it as root.

Every flag of "tallyglass %[1]s" is written to the settings, and files that flags name are
copied beside them. Run it again to change some settings. It keeps the others, and the unit.`

// setupFlags are what the two roles have in common.
type setupFlags struct {
	role, root string
	chains     []string
	settings   *pflag.FlagSet // those of the server's own command
}

func (f *setupFlags) addFlags(cmd, server *cobra.Command) {
	f.role, f.settings = server.Name(), pflag.NewFlagSet("", pflag.ContinueOnError)
	server.Flags().VisitAll(func(flag *pflag.Flag) {
		if flag.Name != "config" {
			delete(flag.Annotations, cobra.BashCompOneRequiredFlag)
			f.settings.AddFlag(flag)
		}
	})
	cmd.Flags().AddFlagSet(f.settings)
	cmd.Flags().StringSliceVar(&f.chains, "for", []string{"beacon"}, "the `CHAIN` to serve: beacon or draws")
	cmd.Flags().StringVar(&f.root, "root", "",
		"put everything below this `DIR` and make no user, to try it out or to run without systemd")
	cli.AddJSONFlag(cmd)
	takesSection(cmd, f.role)
}

func (f *setupFlags) sites(cmd *cobra.Command) (sites []*setup.Site, err error) {
	if cmd.Flags().Changed("config") {
		return nil, errors.New("setup finds the settings by --for and --root; leave out --config")
	}
	if f.root != "" {
		f.root, err = filepath.Abs(f.root)
	}
	for _, chain := range slices.Compact(slices.Sorted(slices.Values(f.chains))) {
		if chain != "beacon" && chain != "draws" {
			return nil, fmt.Errorf("--for takes beacon or draws, not %q", chain)
		}
		sites = append(sites, &setup.Site{Root: f.root, Role: f.role, Draws: chain == "draws"})
	}
	return sites, err
}

// copiedAs names the copies of the files that the server's user may be unable to read where they are.
var copiedAs = map[string]string{
	"genesis": "genesis.json", "peers": "peers.json", "tls-ca": "ca.pem", "tls-cert": "cert.pem", "tls-key": "key.pem",
}

// given returns the settings on the command line, with whole paths.
func (f *setupFlags) given() map[string]any {
	given := map[string]any{}
	f.settings.VisitAll(func(flag *pflag.Flag) {
		text := flag.Value.String()
		_, isPath := flag.Annotations[cobra.BashCompFilenameExt]
		switch list, isList := flag.Value.(pflag.SliceValue); {
		case !flag.Changed:
		case isList:
			given[flag.Name] = list.GetSlice()
		case isPath:
			given[flag.Name], _ = filepath.Abs(text) // without a working folder, the file is reported as missing
		case flag.Value.Type() == "bool":
			given[flag.Name] = text == "true"
		case integerType.MatchString(flag.Value.Type()):
			given[flag.Name], _ = strconv.ParseInt(text, 10, 64)
		default:
			given[flag.Name] = text
		}
	})
	return given
}

// tryOut shows check the settings that a site would have, so that a mistake leaves the machine as it was.
func tryOut(site *setup.Site, given map[string]any, server *cobra.Command, check func() error) error {
	for setting := range copiedAs {
		source, _ := given[setting].(string)
		if info, err := os.Stat(source); err == nil && !info.Mode().IsRegular() {
			return fmt.Errorf("--%s must name a plain file, since setup checks it and then copies it; "+
				"save a command's output to a file first", setting)
		}
	}
	text, err := site.Settings(given)
	if err != nil {
		return err
	}
	if err := applyText(server.Flags(), text, site.Etc(""), site.Role); err != nil {
		return fmt.Errorf("%s: %w", site.SettingsPath(), err)
	}
	if err := trustCA(server); err != nil {
		return err
	}
	return check()
}

// install prepares a site, and writes its files.
func install(site *setup.Site, given map[string]any, folders map[string]string) error {
	if err := site.Prepare(); err != nil {
		return err
	}
	if err := grantFolders(site, folders); err != nil {
		return err
	}
	if err := keepBothKeys(site, given); err != nil {
		return err
	}
	for _, setting := range slices.Sorted(maps.Keys(copiedAs)) { // so the certificate comes before its key
		source, isGiven := given[setting].(string)
		if !isGiven {
			continue
		}
		name := copiedAs[setting]
		if setting == "genesis" && site.Role == "mirror" { // the other is a member's, and shows that there is one
			name = "mirror-" + name
		}
		write := durable.Publish
		if strings.HasPrefix(setting, "tls-") && setting != "tls-ca" { // the certificate's file may hold the key too
			write = site.Entrust
		}
		data, err := keyfolder.ReadPublicFile(source)
		if err == nil {
			err = write(site.Etc(name), data)
		}
		if err != nil {
			return err
		}
		given[setting] = name
	}
	text, err := site.Settings(given)
	if err != nil {
		return err
	}
	return durable.Publish(site.SettingsPath(), text)
}

// keepBothKeys adds a new TLS key to the installed one, so that the mirror can start wherever a renewal stops.
func keepBothKeys(site *setup.Site, given map[string]any) error {
	source, isGiven := given["tls-key"].(string)
	if !isGiven {
		return nil
	}
	path := site.Etc(copiedAs["tls-key"])
	old, err := durable.Read(path)
	if old == nil {
		return err
	}
	key, err := keyfolder.ReadPublicFile(source)
	if err != nil || bytes.Contains(old, key) {
		return err
	}
	return site.Entrust(path, slices.Concat(old, []byte("\n"), key))
}

type setupResult struct {
	Settings    string `json:"settings"`
	Start       string `json:"start"`
	Card        string `json:"card,omitempty"`
	Fingerprint string `json:"fingerprint,omitempty"`
	Backup      string `json:"backup,omitempty"`
}

func (r setupResult) print(cmd *cobra.Command, site *setup.Site) error {
	r.Settings, r.Start = site.SettingsPath(), "systemctl enable --now "+site.Unit()
	if site.Root != "" {
		r.Start = fmt.Sprintf("tallyglass %s --config %s", site.Role, r.Settings)
	} else if _, err := os.Stat("/usr/local/bin/tallyglass"); err != nil && !site.IsPackaged() {
		fmt.Fprintln(cmd.ErrOrStderr(), "warning: the unit runs /usr/local/bin/tallyglass, so install the program there")
	}
	if !site.HasShippedUnit() {
		fmt.Fprintf(cmd.ErrOrStderr(), "warning: %s is not this release's; to get that, move it away and run this again\n",
			site.UnitPath())
	}
	var text string
	for _, line := range [][2]string{
		{"settings", r.Settings}, {"card", r.Card}, {"fingerprint", r.Fingerprint}, {"backup", r.Backup},
		{"start with", r.Start},
	} {
		if line[1] != "" {
			text += fmt.Sprintf("%-12s %s\n", line[0], line[1])
		}
	}
	return cli.PrintResult(cmd, r, text)
}

func setupMirrorCommand() *cobra.Command {
	var f setupFlags
	cmd := &cobra.Command{
		Use:   "mirror --chain HASH --pin URL --upstream URL",
		Short: "Prepare this machine for a mirror, or change its settings",
		Long: fmt.Sprintf(setupHelp, "mirror") + `

Give your own member's reserved port as --pin, and other operators' mirrors as --upstream.

A running mirror takes up a renewed certificate by itself. Restart it after any other change.`,
		Example: `  tallyglass setup mirror --chain "$CHAIN" --pin "$MEMBER" --upstream "$UPSTREAMS" --http :443 \
      --tls-cert cert.pem --tls-key key.pem`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			sites, err := f.sites(cmd)
			if err != nil {
				return err
			} else if len(sites) != 1 {
				return errors.New("each chain has its own hash and upstreams, so give --for one at a time")
			}
			mirror, server, given := new(mirrorFlags), new(cobra.Command), f.given()
			mirror.addFlags(server)
			if given["retired"] == true { // it follows nobody, and a flag that says otherwise is refused below
				nobody := map[string]any{"upstream": []string{}, "archive": []string{}, "pin": ""}
				maps.Copy(nobody, given)
				given = nobody
			}
			if err := tryOut(sites[0], given, server, func() error { _, err := mirror.config(); return err }); err != nil {
				return err
			}
			if err := install(sites[0], given, map[string]string{"dir": mirror.dir}); err != nil {
				return err
			}
			if mirror.pinned == "" && len(mirror.upstreams) > 1 {
				fmt.Fprintln(cmd.ErrOrStderr(), "warning: nobody is pinned, so this mirror starts only while over half of its "+
					"upstreams serve; if you run a member, run this again with --pin and that member's URL")
			}
			return setupResult{}.print(cmd, sites[0])
		},
	}
	f.addFlags(cmd, mirrorCommand())
	return cmd
}
