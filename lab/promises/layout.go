//go:build linux

package main

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"math/big"
	"net"
	"os"
	"strings"
	"time"
)

// layOut makes the folders, networks and keys of all servers, and writes the plan.
func (d *driver) layOut() {
	shell(fmt.Sprintf(`cd %s; mkdir ns record old work; : >confirmed.txt
		ip link set lo up; ip addr add 10.9.0.1/32 dev lo
		for c in all default; do echo 0 >/proc/sys/net/ipv4/conf/$c/rp_filter; done
		echo 1 >/proc/sys/net/ipv4/ip_forward
		nft add table ip t; nft add chain ip t f '{ type filter hook forward priority 0; }'`, d.dir))
	shell(forbidDatagrams)
	os.Setenv("SSL_CERT_FILE", d.path("ca.pem"))
	os.Setenv("NODE_EXTRA_CA_CERTS", d.path("ca.pem"))
	for _, name := range []string{"http_proxy", "https_proxy", "all_proxy"} {
		os.Unsetenv(name)
		os.Unsetenv(strings.ToUpper(name))
	}
	d.certify(nil, 1)
	d.layOutMembers()
	d.layOutMirrors()
	d.guard()
	d.listStudios()
	for _, p := range d.servers {
		d.Names = append(d.Names, p.name)
	}
	d.LongList = append(d.LongList, d.URLs...)
	check(os.WriteFile(d.path("plan.json"), must(json.Marshal(d.plan)), 0o644))
}

// layOutMembers holds the ceremony, by "tallyglass devnet".
func (d *driver) layOutMembers() {
	var hosts []string
	for i := range d.Members {
		hosts = append(hosts, fmt.Sprintf("10.1.%d.2", i))
		d.servers = append(d.servers, d.wire(fmt.Sprintf("node-%0*d", len(fmt.Sprint(d.Members-1)), i), hosts[i], "members"))
	}
	warmup := 15*time.Second +
		time.Duration(d.Members*d.Members/(8*len(strings.Split(d.Cores["members"], ","))))*time.Second
	shell(fmt.Sprintf("%s devnet --dir %s --members %d --mirrors 0 --hosts %s --warmup %v",
		d.path("bin", "tallyglass"), d.path("net"), d.Members, strings.Join(hosts, ","), warmup))
	var layout struct {
		Chain string
		Nodes []struct {
			URL, Dir string
			Argv     []string
		}
	}
	check(json.Unmarshal(must(os.ReadFile(d.path("net", "devnet.json"))), &layout))
	d.Chain = layout.Chain
	for i, node := range layout.Nodes {
		p := d.servers[i]
		p.argv = node.Argv
		p.public = node.URL
		p.data = node.Dir
		p.keys = d.path("net", "keys", p.name)
		p.env = []string{"GOMAXPROCS=2"}
		p.url = fmt.Sprintf("http://%s:%d", p.ip, 7104+5*i)
	}
}

// layOutMirrors gives each mirror the upstreams that the guide asks for: its own member's reserved port, pinned,
// and the public ports of 2f others, and besides those one that lies. The first four mirrors are of one operator.
// They have only f others, so that f faults can leave them a single honest upstream.
func (d *driver) layOutMirrors() {
	for j := range mirrors {
		ip, program, own := fmt.Sprintf("10.2.%d.2", j), "tallyglass", j*(d.f()+1)*2/5
		others := 2 * d.f()
		if j < 4 {
			ip, own, others = fmt.Sprintf("10.2.0.%d", 2+4*j), 0, d.f()
		}
		p := d.wire(fmt.Sprint("mirror-", j), ip, "mirrors")
		if j < mayFail {
			program = "traitor"
			shell(fmt.Sprintf("ip route add 10.6.%[1]d.0/24 via %[2]s; "+
				"nsenter --net=%[3]s ip route add local 10.6.%[1]d.0/24 dev lo", j, ip, d.path("ns", p.name)))
			for k := range aliases {
				p.aliases = append(p.aliases, net.IPv4(10, 6, byte(j), byte(1+k)))
				d.LongList = append(d.LongList, fmt.Sprintf("https://%v:8443", p.aliases[k]))
			}
		}
		p.url, p.data = "https://"+ip+":8443", d.path("net", "data", p.name)
		p.env = []string{"GOMAXPROCS=2", "DEED=" + d.path(p.name+".deed")}
		d.certify(p, 2)
		p.argv = []string{d.path("bin", program), "mirror", "--chain", d.Chain, "--genesis", d.path("net", "genesis.json"),
			"--dir", p.data, "--http", ":8443", "--metrics", ":8081", "--leases", ":" + leasePort,
			"--tls-cert", d.path(p.name + ".pem"), "--tls-key", d.path(p.name + ".pem"),
			"--max-connections", fmt.Sprint(d.places()), "--pin", d.servers[own%d.Members].url}
		for k := range others {
			p.argv = append(p.argv, "--upstream", d.servers[(own+1+k)%d.Members].public)
		}
		p.argv = append(p.argv, "--upstream", "http://"+liarAddress)
		d.servers, d.URLs, d.Followed = append(d.servers, p), append(d.URLs, p.url), append(d.Followed, own%d.Members)
	}
}

// places is the guide's four for each client, among the mirrors that survive.
func (d *driver) places() int { return 4 * (d.Clients + 300) / (mirrors - mayFail) }

// wireOthers gives networks to the retired mirror, the strangers, the relays and the users.
func (d *driver) wireOthers() {
	d.retired = d.wire("retired", "10.7.0.2", "mirrors")
	d.retired.url = "http://10.7.0.2:8080"
	d.stranger = d.wire("stranger", "10.4.0.2", "crowd")
	shell("ip route add 10.5.0.0/16 via 10.4.0.2; nsenter --net=" + d.path("ns", "stranger") +
		" ip route add local 10.5.0.0/16 dev lo")
	for k := 1; k <= d.Workers+1+d.TypeScript; k++ {
		u := d.wire(fmt.Sprint("users-", k), fmt.Sprintf("10.3.%d.2", k), "timed")
		u.argv = []string{d.path("bin", "promises"), "crowd", d.dir, fmt.Sprint(k), "sentinel"}
		if k <= d.Workers {
			u.pool, u.argv[4], u.env = "crowd", []string{"watch-first", "latest-first"}[(k-1)%2], []string{"GOGC=200"}
		} else if k > d.Workers+1 {
			u.argv = []string{"node", d.typeScriptUser(), d.dir, fmt.Sprint(k), fmt.Sprint(k - d.Workers - 2)}
		}
		d.users = append(d.users, u)
	}
	d.wireLeased()
	d.wireRelays()
}

// wireCrowd makes a further process of timed Go clients, all of one class.
func (d *driver) wireCrowd(class string, number int) *process {
	p := d.wire(class, fmt.Sprintf("10.3.%d.2", number), "timed")
	p.argv = []string{d.path("bin", "promises"), "crowd", d.dir, fmt.Sprint(number), class}
	return p
}

func (d *driver) typeScriptUser() string { return d.path("tree", "js", "test", "promises", "user.js") }

// certify writes a mirror's certificate and key into one file. The first call makes the authority.
func (d *driver) certify(p *process, serial int64) {
	key := must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	c := &x509.Certificate{SerialNumber: big.NewInt(serial), NotBefore: time.Now().Add(-time.Hour),
		NotAfter: time.Now().Add(720 * time.Hour)}
	path := d.path("ca.pem")
	if p == nil {
		c.Subject = pkix.Name{CommonName: "authority"}
		c.IsCA = true
		c.BasicConstraintsValid = true
		c.KeyUsage = x509.KeyUsageCertSign
		d.authority, d.authorityKey = c, key
	} else {
		c.Subject = pkix.Name{CommonName: p.name}
		c.DNSNames = []string{p.name + zone}
		c.IPAddresses = append(p.aliases, net.ParseIP(p.ip))
		path = d.path(p.name + ".pem")
	}
	text := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE",
		Bytes: must(x509.CreateCertificate(rand.Reader, c, d.authority, key.Public(), d.authorityKey))})
	if p != nil {
		text = append(text,
			pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: must(x509.MarshalPKCS8PrivateKey(key))})...)
	}
	check(os.WriteFile(path+".new", text, 0o600))
	check(os.Rename(path+".new", path))
}
