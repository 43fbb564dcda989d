package main

import (
	"cmp"
	"crypto/x509"
	"fmt"
	"net"
	"os"
	"slices"
	"strings"
	"sync"

	"github.com/spf13/cobra"

	"tallyglass.example/tallyglass/internal/cli"
	"tallyglass.example/tallyglass/internal/httpd"
	"tallyglass.example/tallyglass/internal/member/keyfolder"
	"tallyglass.example/tallyglass/internal/ops/ceremony"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/upstream"
)

// This file lets every command take what it needs from the settings of the servers on this machine.

const caHelp = "also trust the private certificate authorities in this PEM `FILE`"

// fromSettings annotates a flag with the file that gave its value.
const fromSettings = "from-settings"

// installedSettings is where "tallyglass setup" puts the beacon's.
var installedSettings = "/etc/tallyglass/tallyglass.toml"

func addSettingsFlags(root *cobra.Command) {
	root.PersistentFlags().String("config", "",
		"a server's settings `FILE`, for the flags that are not given (default $TALLYGLASS_CONFIG, or the installed one)")
	root.PersistentFlags().String("tls-ca", "", caHelp)
}

func anyGiven(cmd *cobra.Command, names ...string) bool {
	return slices.ContainsFunc(names, cmd.Flags().Changed)
}

func namedSettings(cmd *cobra.Command) string {
	given, _ := cmd.Flags().GetString("config")
	return cmp.Or(given, os.Getenv("TALLYGLASS_CONFIG"))
}

// settingsFile returns the path of a command's settings, or "". A command
// line that names files of its own is about another server than the installed one.
func settingsFile(cmd *cobra.Command) string {
	if named := namedSettings(cmd); named != "" {
		return named
	}
	if _, err := os.Stat(installedSettings); err != nil || anyGiven(cmd, "genesis", "keys", "dir", "chain", "chains") {
		return ""
	}
	return installedSettings
}

// applySettings fills in the flags that say which chain and which server are meant, unless the command line does.
func applySettings(cmd *cobra.Command) error {
	flags, file := cmd.Flags(), settingsFile(cmd)
	if sectionOf(cmd) != "" {
		// A server uses no file that it was not told of, since a devnet's would then take the real member's ports.
		if file != "" && strings.HasPrefix(cmd.CommandPath(), "tallyglass doctor") {
			return flags.Set("config", file)
		}
		return nil
	}
	has := func(name string) bool { return flags.Lookup(name) != nil }
	if file == "" || !slices.ContainsFunc([]string{"url", "genesis", "keys"}, has) {
		return trustCA(cmd)
	}
	local, err := localServers(file)
	if err != nil && !flags.Changed("config") && anyGiven(cmd, "url", "genesis", "keys", "chain", "chains") {
		return trustCA(cmd) // nobody has asked for that file, and the command may need none
	} else if err != nil {
		return err
	}
	values := map[string]string{"config": file, "keys": local.member.keys, "tls-ca": local.ca}
	isForReaders := has("chain")
	switch {
	case !isForReaders && cmd.Name() != "status" && cmd.Name() != "resume": // the others ask memberSettings
	case !isForReaders:
		values["url"] = cmp.Or(local.memberURL(), local.mirrorURL())
	case flags.Changed("config") && !has("genesis") && !anyGiven(cmd, "url", "pin", "chains"):
		values["chain"], values["url"] = local.chain(), cmp.Or(local.mirrorURL(), local.memberURL())
	case anyGiven(cmd, "genesis", "chain", "chains") || os.Getenv("TALLYGLASS_CHAINS") != "":
	case anyGiven(cmd, "url", "pin"):
		values["chain"] = local.chain()
	case has("genesis") && (cmd.Name() != "audit" || anyGiven(cmd, "dir")): // it can work offline, so it stays so
		values["chain"] = local.chain()
		if local.hasMember() {
			values["genesis"] = local.member.genesis
		}
	default:
		values["chain"], values["url"] = local.chain(), cmp.Or(local.mirrorURL(), local.memberURL())
	}
	for name, value := range values {
		if has(name) && value != "" && !flags.Changed(name) {
			err = cmp.Or(err, flags.Set(name, value), flags.SetAnnotation(name, fromSettings, []string{file}))
		}
	}
	return cmp.Or(err, trustCA(cmd))
}

// A local is what one settings file says of its servers. The example has both sections, whichever is in use.
type local struct {
	member *memberFlags
	mirror *servingFlags // or a relay's; nil if there is neither
	ca     string
}

func localServers(file string) (*local, error) {
	member, mirror, relay := new(memberFlags), new(mirrorFlags), new(relayFlags)
	l := &local{member: member}
	for _, addFlags := range []func(*cobra.Command){member.addFlags, mirror.addFlags, relay.addFlags} {
		cmd := new(cobra.Command)
		addFlags(cmd)
		if err := readSettings(cmd, file); err != nil {
			return nil, err
		}
		ca, _ := cmd.Flags().GetString("tls-ca")
		l.ca = cmp.Or(l.ca, ca)
	}
	if mirror.chain != "" {
		l.mirror = &mirror.servingFlags
	} else if relay.chain != "" {
		l.mirror = &relay.servingFlags
	}
	return l, nil
}

func (l *local) hasMember() bool {
	_, err := os.Stat(l.member.genesis)
	return err == nil
}

func (l *local) chain() string {
	if l.mirror != nil {
		return l.mirror.chain
	}
	if chain, err := ceremony.LoadGenesis(l.member.genesis); err == nil {
		return chain.Hash().String()
	}
	return ""
}

// membersChain returns the hash of the member's chain, or "" if the settings name no genesis.
func (l *local) membersChain() (string, error) {
	if l.member.genesis == "" {
		return "", nil
	}
	chain, err := ceremony.LoadGenesis(l.member.genesis)
	if err != nil {
		return "", err
	}
	return chain.Hash().String(), nil
}

// checkOwnChain fails if a command took its --url from the settings, and another chain's server has answered there.
func checkOwnChain(cmd *cobra.Command, served spec.Hash) error {
	url := cmd.Flags().Lookup("url")
	if url.Annotations[fromSettings] == nil {
		return nil
	}
	l, err := localServers(url.Annotations[fromSettings][0])
	if err != nil {
		return err
	}
	own, err := l.membersChain()
	if l.onlyServesReaders() {
		own, err = l.mirror.chain, nil
	}
	if own != "" && !strings.EqualFold(own, served.String()) {
		return cli.Invalid(anotherChainAt(url.Value.String(), own))
	}
	return err
}

func anotherChainAt(url, own string) error {
	return fmt.Errorf("%s does not serve the chain of the settings, %s; another chain's server may have that port",
		url, own)
}

func (l *local) onlyServesReaders() bool { return l.mirror != nil && !l.hasMember() }

func (l *local) memberURL() string {
	if l.onlyServesReaders() {
		return ""
	}
	return upstream.LocalURL(l.member.HTTP)
}

// mirrorURL uses a name from the mirror's certificate, if it has one, since no other would be accepted.
func (l *local) mirrorURL() string {
	if l.mirror == nil {
		return ""
	} else if l.mirror.cert == "" {
		return upstream.LocalURL(l.mirror.http)
	}
	host, port, _ := net.SplitHostPort(strings.TrimPrefix(upstream.LocalURL(l.mirror.http), "http://"))
	if leaf, err := l.certificate(); err == nil && leaf.VerifyHostname(host) != nil {
		names := slices.DeleteFunc(leaf.DNSNames, func(name string) bool { return strings.HasPrefix(name, "*") })
		for _, ip := range leaf.IPAddresses {
			names = append(names, ip.String())
		}
		host = cmp.Or(append(names, host)...)
	}
	return "https://" + net.JoinHostPort(host, port)
}

func (l *local) certificate() (*x509.Certificate, error) {
	cert, errCert := os.ReadFile(l.mirror.cert)
	keys, errKeys := os.ReadFile(l.mirror.key)
	pair, err := httpd.PairWithAny(cert, keys)
	return pair.Leaf, cmp.Or(errCert, errKeys, err)
}

var setRoots sync.Once

// trustCA adds a command's --tls-ca to the authorities that the whole process trusts. See the top of main.go.
func trustCA(cmd *cobra.Command) error {
	path, _ := cmd.Flags().GetString("tls-ca")
	if path == "" {
		return nil
	}
	data, err := keyfolder.ReadFile(path)
	if err != nil {
		return fmt.Errorf("--tls-ca: %w", err)
	}
	roots, err := x509.SystemCertPool()
	if err != nil {
		return err
	}
	if strings.Contains(string(data), "PRIVATE KEY") || !roots.AppendCertsFromPEM(data) {
		return fmt.Errorf("--tls-ca: %s must hold the authority's certificate in PEM form, and no key", path)
	}
	setRoots.Do(func() { x509.SetFallbackRoots(roots) })
	return nil
}
