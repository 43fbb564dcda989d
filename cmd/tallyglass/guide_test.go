package main

import (
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/ops/setup"
)

func TestTheGuideTakesAsFewCommandsAsItSays(t *testing.T) {
	count := func(blocks ...string) int {
		text := regexp.MustCompile(`\\\n|(?m)^#.*\n`).ReplaceAllString(strings.Join(blocks, ""), "")
		return len(regexp.MustCompile(`\n|&&|;|\|`).FindAllString(text, -1))
	}
	under := func(heading string) int { return count(documentedBlocks(t, heading)...) }
	install := under("Install")
	member := under("1. Each operator makes keys") + under("2. Each operator makes the genesis") + under("3. Each operator starts a member")
	if got := fmt.Sprint(install+member, install+under("Mirrors and a CDN"), under("A chain for draws")); got != "8 5 3" {
		t.Errorf("a member, a mirror and a second chain take %s commands", got)
	}
}

// TestTheGuide goes on from the ceremony, with the commands of docs/OPERATING.md as they are written there.
func TestTheGuide(t *testing.T) {
	t.Parallel()
	// Its commands want a beacon that is on time, which under the race detector a quick chain seldom is.
	b := holdCeremony(t, "--period 1s --timeout 400ms --rounds-per-epoch 2 --epochs-per-block 2 --lookahead 12s")
	ann, bea, cy := b.sites[0], b.sites[1], b.sites[2]
	ann.awaits("3 of 3 others answer", documentedBlocks(t, "3. Each operator starts a member")[0])
	for _, command := range []string{"tallyglass status", "tallyglass status --config /etc/tallyglass/tallyglass.toml",
		"TALLYGLASS_CONFIG=/etc/tallyglass/tallyglass.toml INSTALLED_SETTINGS= tallyglass status"} {
		ann.wants(`"ann"`, command+" --json | grep -o 'view_of[^,]*'")
	}
	ann.awaits("valid", "tallyglass get >round && tallyglass verify round")

	cy.stop()
	cy.address = memberAddress()
	cy.follow("Moving a member", 0)
	ann.awaits(cy.address, "tallyglass peers")
	ann.awaits("3 of 3 others answer", "tallyglass doctor")

	members := b.sites
	b.followMirrors("http://" + ann.http + ",http://" + bea.http)

	startAt := time.Now().Add(time.Second).Format(time.RFC3339)
	for _, s := range members {
		s.wants("chain  ", "START="+startAt+" MIRRORS=http://"+setup.ForDraws(s.http)+"; "+documentedBlocks(t, "A chain for draws")[0])
		s.startUnit("tallyglass-member-draws")
	}
	// The second chain's member has not moved, and has no share in the first one's files or ports.
	ann.awaits("3 of 3 others answer", "tallyglass doctor --config /etc/tallyglass-draws/tallyglass.toml")
	ann.wants("healthy", "tallyglass health --wait 60s --config /etc/tallyglass-draws/tallyglass.toml && tallyglass health --wait 60s")
}

// followMirrors sets up a mirror, turns TLS on there, and has a second one follow that.
func (b *realBeacon) followMirrors(upstreams string) {
	if _, err := exec.LookPath("openssl"); err != nil {
		b.Skip(err)
	}
	first, second := b.newSite("first"), b.newSite("second")
	member, _, _ := strings.Cut(upstreams, ",")
	block := func(s *site, heading string, number int) string {
		port := s.http[strings.LastIndex(s.http, ":"):]
		script := strings.NewReplacer(" :8080", " 127.0.0.1"+port, " :443", " 127.0.0.1"+port, ":443", port).Replace(documentedBlocks(b.T, heading)[number])
		return fmt.Sprintf("CHAIN=%v MEMBER=%s UPSTREAMS=%s HOST=localhost\n%s", b.sites[0].genesis().Hash(), member, upstreams, script)
	}
	setUp := func(s *site, script string) {
		before, after, _ := strings.Cut(script, "systemctl")
		s.wants("settings", before)
		if s.member.Cmd != nil {
			s.stop()
		}
		s.wants("refused", "! tallyglass health")
		s.member = s.startUnit("tallyglass-mirror")
		s.wants("healthy", "systemctl"+after)
	}
	for _, s := range []*site{first, second} {
		s.http = freeAddress()
	}
	setUp(first, block(first, "Mirrors and a CDN", 0))
	first.wants("", block(first, "TLS", 0))
	setUp(first, block(first, "TLS", 1))
	first.awaits("randomness", block(first, "TLS", 2))
	first.wants("unknown authority", strings.Replace(block(first, "TLS", 2), "tallyglass get --tls-ca ca.pem", "! tallyglass get", 1))
	for _, command := range []string{"! tallyglass get", "! tallyglass audit"} {
		first.wants("with --tls-ca", strings.Replace(block(first, "TLS", 2), "tallyglass get --tls-ca ca.pem", command, 1))
	}
	first.awaits("margin", "tallyglass status")
	first.wants(`run "tallyglass doctor mirror"`, "! tallyglass doctor")

	upstreams = "https://localhost" + first.http[strings.LastIndex(first.http, ":"):]
	setUp(second, strings.Replace(block(second, "Mirrors and a CDN", 0), " --http", " --tls-ca "+first.path("server/ca.pem")+" --http", 1))

	first.wants("healthy", block(first, "TLS", 0)+"tallyglass setup mirror --tls-cert cert.pem --tls-key key.pem\n"+
		"cmp cert.pem /etc/tallyglass/cert.pem; tallyglass health --wait 60s")
	first.stop()
	second.stop()
}

// startUnit runs the command of a unit that setup has written.
func (s *site) startUnit(name string) running {
	unit, err := os.ReadFile(s.path("root/etc/systemd/system", name+".service"))
	if err != nil {
		s.Fatal(err)
	}
	command := regexp.MustCompile(`\nExecStart=/usr/local/bin/(.*)`).FindSubmatch(unit)[1]
	return start(s.ctx, s.T, strings.Fields(strings.Replace(string(command), "/etc/", s.path("root/etc")+"/", 1))...)
}

func TestHealthAndStatusPassNoServerOfAnotherChain(t *testing.T) {
	t.Parallel()
	ann := holdCeremony(t, "--period 1s --timeout 400ms --rounds-per-epoch 2 --epochs-per-block 2 --lookahead 12s").sites[0]
	ann.wants("", fmt.Sprintf(`tallyglass genesis --start 2090-01-01T12:00:00Z --out other cards/card-draws.*.json
		printf '[member]\ngenesis = "other/genesis.json"\nhttp = "%s"' >member.toml
		printf '[mirror]\nchain = "%064d"\nhttp = "%[1]s"' >mirror.toml`, ann.http, 1))
	for _, command := range []string{"health", "status"} {
		for _, settings := range []string{"member.toml", "mirror.toml"} {
			until(ann.ctx, t, "a refusal", func() bool {
				out, err := ann.shell("server", "tallyglass "+command+" --config "+settings)
				if err == nil {
					t.Fatalf("%s passed with %s:\n%s", command, settings, out)
				}
				return strings.Contains(out, "does not serve the chain of the settings")
			})
		}
	}
}
