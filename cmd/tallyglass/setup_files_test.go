package main

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tallyglass.example/tallyglass/internal/httpd"
	"tallyglass.example/tallyglass/internal/testkit/apitest"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
	"tallyglass.example/tallyglass/lab/chaos/rig"
)

func TestSetupNeverLeavesAMirrorWithoutAPairOfCertificateAndKey(t *testing.T) {
	root := t.TempDir()
	etc := func(name string) string { return filepath.Join(root, "etc", "tallyglass", name) }
	setUp := func(args ...string) error {
		cmd := setupMirrorCommand()
		cmd.SetOut(io.Discard)
		cmd.SetErr(io.Discard)
		cmd.SetArgs(append(args, "--root", root, "--chain", apitest.Network().Hash().String(), "--pin", "http://127.0.0.1:1"))
		return cmd.Execute()
	}
	renew := func() error {
		pem := filepath.Join(root, "new.pem")
		chaintest.Must(0, os.WriteFile(pem, chaintest.Must(rig.Certificate()), 0o600))
		return setUp("--tls-cert", pem, "--tls-key", pem)
	}
	wantPair := func(when string) {
		t.Helper()
		if _, err := httpd.LoadTLS(etc("cert.pem"), etc("key.pem"), apitest.Quiet); err != nil {
			t.Errorf("%s, the mirror cannot start: %v", when, err)
		}
	}
	for _, name := range []string{"cert.pem", "key.pem"} {
		chaintest.Must(0, renew())
		obstacle := etc(name + ".new")
		chaintest.Must(0, os.MkdirAll(filepath.Join(obstacle, "in the way"), 0o700))
		if renew() == nil {
			t.Fatalf("it wrote %s all the same", name)
		}
		wantPair("after a failure to write " + name)
		chaintest.Must(0, os.RemoveAll(obstacle))
	}

	// A renewal has stopped after the certificate.
	chaintest.Must(0, renew())
	key := chaintest.Must(os.ReadFile(etc("key.pem")))
	both := append(chaintest.Must(rig.Certificate()), key...)
	chaintest.Must(0, os.WriteFile(etc("key.pem"), both, 0o600))
	wantPair("with the old key before the new")
	if _, err := chaintest.Must(localServers(etc("tallyglass.toml"))).certificate(); err != nil {
		t.Errorf("health cannot read what the mirror serves: %v", err)
	}
	chaintest.Must(0, setUp("--tls-key", etc("key.pem")))
	if !bytes.Equal(chaintest.Must(os.ReadFile(etc("key.pem"))), both) {
		t.Fatal("naming the installed key has changed it")
	}

	from, to, err := os.Pipe()
	chaintest.Must(0, err)
	defer from.Close()
	chaintest.Must(to.Write(key))
	to.Close()
	if err := setUp("--tls-key", fmt.Sprint("/dev/fd/", from.Fd())); !strings.Contains(fmt.Sprint(err), "plain file") {
		t.Errorf("with a pipe it says: %v", err)
	}
	if !bytes.Equal(chaintest.Must(os.ReadFile(etc("key.pem"))), both) {
		t.Error("a pipe has changed the installed key")
	}
}
