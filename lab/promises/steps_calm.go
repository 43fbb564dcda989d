//go:build linux

package main

import (
	"bytes"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"
)

// In these steps no server fails.

// admit lets half of the crowd arrive.
// Meanwhile the mirrors have no more than the guide gives them, which is a core for each 2,000 clients.
func (d *driver) admit(half int) {
	pin := func(cores string) {
		for _, p := range d.servers[d.Members:] {
			exec.Command("taskset", "-acp", cores, fmt.Sprint(p.cmd.Process.Pid)).Run()
		}
	}
	cores := strings.Split(d.Cores["mirrors"], ",")
	pin(strings.Join(cores[:min(len(cores), (d.Clients+1999)/2000)], ","))
	defer pin(d.Cores["mirrors"])
	for k := half; k < d.Workers; k += 2 {
		fmt.Fprintln(d.users[k].input)
	}
	wait(15)
}

// calm has no fault. It tries the commands, and renews a mirror's certificate.
func (d *driver) calm() {
	m := d.servers[0]
	d.expect(67, 0, "status", "--min-margin", fmt.Sprint(d.f()), "--url", m.url)
	d.expect(70, 1, "resume", "--yes", "--risk-fork",
		"--keys", m.keys, "--height", fmt.Sprint(d.status(0).Agreement.Height),
		"--last-round", "0", "--last-sealed", "0", "--url", m.url) // numbers that forbid no height
	key := must(os.ReadFile(filepath.Join(m.keys, "secret.key")))
	_, _, status := d.command(time.Minute, d.dir, "keygen", "--rehearsal", "--keys", m.keys, "--name", "other",
		"--address", "other:7400")
	witness(19, status != 0 && bytes.Equal(key, must(os.ReadFile(filepath.Join(m.keys, "secret.key")))),
		"keygen into a member's folder ended with %d", status)
	round := d.expect(69, 0, d.reading("get", "3")...)
	_, _, served := d.fetch(0, "/v1/rounds/3")
	witness(69, round == string(served), "get printed %q, and the server gave %q", round, served)
	for want, text := range []string{round, strings.Replace(round, `"round":3`, `"round":4`, 1)} {
		check(os.WriteFile(d.path("work", "round.json"), []byte(text), 0o644))
		d.expect(69, want, "verify", "--genesis", d.path("net", "genesis.json"), "round.json")
	}
	last := d.servers[len(d.servers)-1]
	d.certify(last, 3)
	wait(10)
	conn, err := tls.Dial("tcp", last.ip+":8443", nil)
	witness(51, err == nil && conn.ConnectionState().PeerCertificates[0].SerialNumber.Int64() == 3,
		"%s does not serve its renewed certificate: %v", last.name, err)
}

// renew has the last members renew their keys, by the runbook's commands.
func (d *driver) renew() {
	for _, p := range d.servers[d.Members-d.renewing() : d.Members] {
		at := []string{"--genesis", d.path("net", "genesis.json"), "--keys", p.keys, "--url", p.url}
		d.expect(61, 0, append([]string{"renew", "--out", p.name + ".json"}, at...)...)
		d.expect(61, 0, "sign", "--yes", "--key", filepath.Join(p.keys, "operator.key"), "--out", p.name+".signed.json",
			p.name+".json")
		d.expect(61, 0, append([]string{"submit", p.name + ".signed.json"}, at...)...)
	}
}

// slowReaders has no fault. Some new clients are on slow links, and plain readers wake from a long pause.
func (d *driver) slowReaders() {
	number := len(d.users) + 1
	inGo, inTypeScript := d.wire("far-go", "10.3.200.2", "timed"), d.wire("far-ts", "10.3.201.2", "timed")
	inGo.argv = []string{d.path("bin", "promises"), "crowd", d.dir, fmt.Sprint(number), "far"}
	inTypeScript.argv = []string{"node", d.typeScriptUser(), d.dir, fmt.Sprint(number + 1), "far"}
	defer d.slow(inGo, "all", farTrip)()
	defer d.slow(inTypeScript, "all", 300)()
	d.start(inGo, 29)
	d.start(inTypeScript, 41)
	fmt.Fprintln(inGo.input)
	wait(40)
	d.wakeReaders()
	d.dismiss(inGo, inTypeScript)
}

// afterwards waits for a block that cannot have begun before the last fault ended,
// since sealed rounds would hide a dead agreement.
func (d *driver) afterwards() {
	height, genesis := d.nextHeight(time.Now()), d.path("net", "genesis.json")
	d.expect(68, 0, "restore", "--genesis", genesis, "--dir", d.path("restored"), "--from", "http://"+liarAddress,
		"--from", strings.Join(d.URLs, ","))
	d.expect(68, 0, "audit", "--chain", d.Chain, "--genesis", genesis, "--dir", d.path("restored"))
	agreed := d.agreed(len(d.servers)-1, height, d.heightStart(height).Add(255*time.Second))
	witness(25, agreed, "block %d, the first to begin after the faults, was not agreed in 4¼ minutes", height)
	var lineages map[string]int // with their numbers of handovers
	var totals map[int]bool
	for began := now(); ; wait(2) { // with only some steps played, that block may hold only the notice of a handover
		lineages, totals = map[string]int{}, map[int]bool{}
		for server := range d.servers {
			var lineage struct{ Total int }
			_, _, body := d.fetch(server, "/v1/lineage?changes=true")
			json.Unmarshal(body, &lineage)
			lineages[string(body)], totals[lineage.Total] = lineage.Total, true
		}
		if (len(totals) == 1 && !totals[0]) || now() > began+30_000 {
			break
		}
	}
	for body, total := range lineages {
		err := d.chain.VerifyLineage([]byte(body))
		witness(61, err == nil && len(totals) == 1 && total > 0, "a server has %d handovers, and all have %v: %v",
			total, totals, err)
	}
	committees := d.chain.Committees()
	log.Printf("the last of %d committees begins at round %d", len(committees), committees[len(committees)-1].FirstRound)
	emit(event{kind: "handover", num: committees[len(committees)-1].FirstRound})
	d.sweep(11)
}
