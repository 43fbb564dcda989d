package apitest

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"

	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// Nginx runs deploy/nginx.conf, in one process of 4,096 connections, with its own addresses and folders.
// Each pair of changes is a text in that file, and what replaces it.
func Nginx(t *testing.T, upstream string, changes ...string) (url string) {
	program, err := exec.LookPath("nginx")
	if err != nil {
		t.Skip("nginx is not installed")
	}
	free, dir := Listen(), t.TempDir()
	free.Close()
	_, source, _, _ := runtime.Caller(0)
	shipped := filepath.Join(filepath.Dir(source), "../../../deploy/nginx.conf")
	_, port, _ := net.SplitHostPort(free.Addr().String())
	var folders string
	for _, kind := range []string{"client_body", "proxy", "fastcgi", "uwsgi", "scgi"} {
		folders += fmt.Sprintf(" %s_temp_path %s/%[1]s;", kind, dir)
	}
	conf := strings.NewReplacer(
		"user www-data;", "daemon off; master_process off;", "worker_connections 100000", "worker_connections 4096",
		"/run/nginx.pid", dir+"/pid", "/var/cache/nginx-tallyglass", dir+"/cache", "/var/log/nginx/error.log", "stderr",
		"access_log /var/log/nginx/access.log;", "access_log off;"+folders,
		"listen 80", "listen "+free.Addr().String(), ":8079", ":"+port, "127.0.0.1:8080", strings.TrimPrefix(upstream, "http://"),
	).Replace(string(chaintest.Must(os.ReadFile(shipped))))
	for i := 0; i < len(changes); i += 2 {
		if !strings.Contains(conf, changes[i]) {
			t.Fatalf("nginx.conf lacks %q", changes[i])
		}
	}
	conf = strings.NewReplacer(changes...).Replace(conf)
	if err := os.WriteFile(dir+"/nginx.conf", []byte(conf), 0o600); err != nil {
		t.Fatal(err)
	}
	said, _ := exec.Command(program, "-t", "-e", "stderr", "-c", dir+"/nginx.conf").CombinedOutput()
	if strings.Contains(string(said), `unknown directive "stream"`) {
		t.Skip("nginx's stream module is not installed")
	}
	// A lone process ignores worker_rlimit_nofile, and Go hands on the soft limit that it was started with, often 1,024.
	const withAllFiles = `ulimit -Sn "$(ulimit -Hn)"; exec "$0" "$@"`
	nginx := exec.Command("sh", "-c", withAllFiles, program, "-e", "stderr", "-c", dir+"/nginx.conf")
	nginx.Stderr = t.Output()
	if err := nginx.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { nginx.Process.Signal(syscall.SIGTERM); nginx.Wait() })
	url = "http://" + free.Addr().String()
	Eventually(t, "nginx serves", func() bool { return Get(url+"/healthz").Status == 200 })
	return url
}
