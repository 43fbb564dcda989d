package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"

	"tallyglass.example/tallyglass/internal/cli"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/sys/version"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
	"tallyglass.example/tallyglass/lab/chaos/rig"
)

// The scripts show that bad flags are refused. These tests show that good ones reach the servers.

var anOrganiser = strings.Repeat("ab", 32)

func TestEveryFlagOfAMirrorReachesItsSettings(t *testing.T) {
	chain, dir := chaintest.New(1, 4, spec.Params{}), t.TempDir()
	genesis, pem := filepath.Join(dir, "genesis.json"), filepath.Join(dir, "tls.pem")
	chaintest.Must(0, os.WriteFile(genesis, chain.Info(), 0o600))
	chaintest.Must(0, os.WriteFile(pem, chaintest.Must(rig.Certificate()), 0o600))
	f, cmd := new(mirrorFlags), new(cobra.Command)
	f.addFlags(cmd)
	chaintest.Must(0, cmd.ParseFlags([]string{
		"--chain", chain.Hash().String(), "--upstream", "http://a", "--dir", dir, "--genesis", genesis, "--organiser", anOrganiser,
		"--keep-shares", "2d", "--max-connections", "7", "--tls-cert", pem, "--tls-key", pem, "--proxy", "127.0.0.1",
		"--pin", "http://b", "--upstream", "http://b",
	}))
	c := chaintest.Must(f.config())
	if c.Chain == nil || len(c.Organisers) != 1 || c.KeepShares != 48*time.Hour || c.Limits.Connections != 7 || c.TLS == nil ||
		len(c.Proxies) != 1 || c.Pinned != "http://b" || len(c.Upstreams) != 2 || c.Upstreams[0].URL != c.Pinned {
		t.Errorf("the settings are %+v", c)
	}
	f.http = ""
	if _, err := f.config(); err == nil {
		t.Error("it would listen on every interface")
	}
}

func TestAProxyIsAnAddressOrANetworkAndNeverEverybody(t *testing.T) {
	for text, want := range map[string]string{
		"127.0.0.1": "127.0.0.1/32", "::1": "::1/128", "::ffff:10.0.0.1": "10.0.0.1/32", "10.0.0.0/24": "10.0.0.0/24",
		"localhost": "", "127.0.0.1:80": "", "": "", "0.0.0.0/0": "", "::/0": "", "::ffff:10.0.0.0/120": "",
	} {
		if got, err := cli.ProxiesFlag([]string{text}); (err == nil) != (want != "") || (err == nil && got[0].String() != want) {
			t.Errorf("%q gives %v and the error %v", text, got, err)
		}
	}
}

func TestATimeToKeepSharesThatCouldMeanMonthsIsRefused(t *testing.T) {
	for text, taken := range map[string]bool{
		"6m": false, "1.5m": false, "6M": false, "6mo": false, "1y": false,
		"180d": true, "1h30m": true, "360s": true, "500ms": true, "0": true, "forever": true,
	} {
		if keep, err := keepFlag(text); (err == nil) != taken {
			t.Errorf("%q gives %v and the error %v", text, keep, err)
		}
	}
}

func TestEveryFlagOfAMemberReachesItsSettings(t *testing.T) {
	file := filepath.Join(t.TempDir(), "t.toml")
	chaintest.Must(0, os.WriteFile(file, []byte(`[member]
		dir = "data"
		restore-from = ["http://a"]
		organiser = ["`+anOrganiser+`"]`), 0o600))
	f := chaintest.Must(memberSettings(file))
	if err := f.check(new(cobra.Command)); err != nil || len(f.RestoreFrom) != 1 || len(f.Organisers) != 1 {
		t.Errorf("the settings are %+v: %v", f.Config, err)
	}
}

func TestALimitMustBeAProtocolThatTheReleaseSpeaks(t *testing.T) {
	for limit, valid := range map[version.Protocol]bool{0: false, version.Oldest: true, version.Newest + 1: false} {
		file := filepath.Join(t.TempDir(), "t.toml")
		settings := fmt.Appendf(nil, "[member]\ndir = 'data'\nswitch-without = ['a', 'b']\nmax-protocol = %d", limit)
		chaintest.Must(0, os.WriteFile(file, settings, 0o600))
		f := chaintest.Must(memberSettings(file))
		if err := f.check(new(cobra.Command)); (err == nil) != valid || f.Upgrade.Limit != limit || len(f.Upgrade.Without) != 2 {
			t.Errorf("a limit of %d gave %+v: %v", limit, f.Upgrade, err)
		}
	}
}

func TestServersRefuseStrayWordsAndAMemberNeedsItsFiles(t *testing.T) {
	for _, cmd := range []*cobra.Command{memberCommand(), mirrorCommand()} {
		if cmd.ValidateArgs([]string{"start"}) == nil {
			t.Errorf("%s takes a stray word", cmd.Name())
		}
	}
	if memberCommand().ValidateRequiredFlags() == nil {
		t.Error("a member needs no flag")
	}
}
