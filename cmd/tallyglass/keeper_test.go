package main

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tallyglass.example/tallyglass/internal/testkit/apitest"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
	"tallyglass.example/tallyglass/lab/chaos/rig"
)

func TestOneCommandSetsAKeeperUp(t *testing.T) {
	root := t.TempDir()
	settings, pem := filepath.Join(root, "etc/tallyglass/tallyglass.toml"), filepath.Join(root, "new.pem")
	chaintest.Must(0, os.WriteFile(pem, chaintest.Must(rig.Certificate()), 0o600))
	says := func(want string, args ...string) {
		t.Helper()
		cmd, out := rootCommand(), new(bytes.Buffer)
		cmd.SetOut(out)
		cmd.SetErr(out)
		cmd.SetArgs(args)
		if got := fmt.Sprint(cmd.Execute(), out); !strings.Contains(got, want) {
			t.Errorf("%v says %s", args, got)
		}
	}
	holds := func(path string, lines ...string) {
		t.Helper()
		text, _ := os.ReadFile(filepath.Join(root, path))
		if !strings.Contains(string(text), "\n"+strings.Join(lines, "\n")+"\n") {
			t.Errorf("%s lacks %q", path, lines)
		}
	}
	setUp := []string{"setup", "keeper", "--root", root, "--device", "none0", "--uplink-mbit", "1000"}
	says("--device", setUp[:4]...)
	says("--uplink-mbit", setUp[:6]...)
	says("no mirror is set up", setUp...)
	says("start with", "setup", "mirror", "--root", root, "--chain", apitest.Network().Hash().String(), "--pin", "http://127.0.0.1:1")
	says("only streams in TLS", setUp...)
	if text := string(chaintest.Must(os.ReadFile(settings))); strings.Contains(text, "[keeper]") {
		t.Error("a mistake has changed the settings")
	}
	says("start with", "setup", "mirror", "--root", root, "--tls-cert", pem, "--tls-key", pem)
	says("tallyglass keeper --config", setUp...)
	says("start with", append(setUp[:4:4], "--uplink-mbit", "2000")...)
	says("start with", "setup", "mirror", "--root", root, "--max-leases", "0")

	socket := fmt.Sprintf("%q", filepath.Join(root, "var/lib/tallyglass-keeper/socket"))
	holds("etc/tallyglass/tallyglass.toml", "keeper = "+socket)
	holds("etc/tallyglass/tallyglass.toml", "[keeper]", `device = "none0"`, `metrics = "127.0.0.1:8082"`, "socket = "+socket, "uplink-mbit = 2000")
	holds("etc/systemd/system/tallyglass-keeper.service", "User=tallyglass-keeper", "Group=tallyglass-mirror")
	holds("etc/systemd/system/tallyglass-mirror.service.d/keeper.conf", "RestrictAddressFamilies=AF_UNIX")
	says("check --device", "doctor", "keeper", "--config", settings)
	says("streams stay in the kernel", "doctor", "keeper", "--config", settings)
}
