package apitest

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"

	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// Nginx runs deploy/nginx.conf, with only its addresses and folder changed.
func Nginx(t *testing.T, upstream string, changes ...string) (url string) {
	program, err := exec.LookPath("nginx")
	if err != nil {
		t.Skip("nginx is not installed")
	}
	free, dir := Listen(), t.TempDir()
	free.Close()
	_, source, _, _ := runtime.Caller(0)
	shipped := filepath.Join(filepath.Dir(source), "../../../deploy/nginx.conf")
	site := strings.NewReplacer("/var/cache/nginx/tallyglass", dir+"/cache", "listen 80", "listen "+free.Addr().String(),
		"127.0.0.1:8080", strings.TrimPrefix(upstream, "http://")).Replace(string(chaintest.Must(os.ReadFile(shipped))))
	site = strings.NewReplacer(changes...).Replace(site)
	for _, kind := range []string{"client_body", "proxy", "fastcgi", "uwsgi", "scgi"} {
		site += fmt.Sprintf("%s_temp_path %s/%[1]s;\n", kind, dir)
	}
	conf := fmt.Sprintf("daemon off; master_process off; pid %s/pid; events {} http { access_log off; %s }", dir, site)
	if err := os.WriteFile(dir+"/nginx.conf", []byte(conf), 0o600); err != nil {
		t.Fatal(err)
	}
	nginx := exec.Command(program, "-e", "stderr", "-c", dir+"/nginx.conf")
	nginx.Stderr = t.Output()
	if err := nginx.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { nginx.Process.Signal(syscall.SIGTERM); nginx.Wait() })
	url = "http://" + free.Addr().String()
	Eventually(t, "nginx serves", func() bool { return Get(url+"/healthz").Status == 200 })
	return url
}
