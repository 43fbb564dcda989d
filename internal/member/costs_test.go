package member

import (
	"math"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/api"
	"tallyglass.example/tallyglass/internal/member/agree"
	"tallyglass.example/tallyglass/internal/member/changes"
	"tallyglass.example/tallyglass/internal/member/peer/account"
	"tallyglass.example/tallyglass/internal/member/peer/mesh"
	"tallyglass.example/tallyglass/internal/member/postmark"
	"tallyglass.example/tallyglass/internal/offpeak"
	"tallyglass.example/tallyglass/internal/pool"
	"tallyglass.example/tallyglass/internal/registry"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
	"tallyglass.example/tallyglass/internal/testkit/known"
)

// A cost is a row of the table in docs/SECURITY.md: cores, MiB, GB of disk, files, and Mbit/s in and out.
type cost [6]float64

const (
	cores = iota
	memory
	disk
	files
	in
	out
)

// What single things cost, as that page states below its table.
const (
	smallRecord, blockCheck, handshake, connection = 80e-6, 0.13, 0.5e-3, 60e-6 // seconds
	tlsByte                                        = 4e-9

	linkMemory, handshakeMemory, handoverSize = 128 << 10, 48 << 10, 32 << 10
	parsed                                    = 3 // times as large as on the link, at most
	keyMemory, slipMemory                     = 80, 200
	record, lineagePage                       = 16 << 10, 64 << 10
	handshakeIn, handshakeOut, packets        = 8 << 10, 1 << 10, 200 // bytes
)

func mib(bytes int) float64          { return float64(bytes) / (1 << 20) }
func mbit(perSecond float64) float64 { return perSecond * 8 / 1e6 }

// worstCosts works out the rows that follow from the constants, by the first words of each.
func worstCosts(members int) map[string]cost {
	chain := chaintest.New(1, members, spec.Params{}).Chain
	n, f, speed := chain.Size(), chain.Newest().Faults(), mesh.DefaultUplinkMbit*1e6/8
	sizes := account.Sizes{
		Members: n, Speed: speed, Period: chain.Period(),
		Fast: mesh.MaxFastMessage(chain, n), Bulk: usualMaxMessage(chain), Headroom: changes.MaxMessage,
	}
	// A seat's links are its first, those of two terms' renewals, and one for this member's own renewal.
	const links = 1 + 2*(spec.MaxLevel+1) + 1
	whole, newest, older := sizes.OfLink(1, true), sizes.OfLink(links, true), sizes.OfLink(links, false)
	strangers, public := sizes.OfStrangers(), api.MemberLimits()

	colluders, largest, block := float64(f), MaxMessage(chain), time.Duration(chain.RoundsThrough(1))*chain.Period()
	heights := float64(5*365*24*time.Hour) / float64(block)
	read := colluders * links * (older.ReadFast.PerSecond + older.ReadBulk.PerSecond)
	work, held := 0.0, 0
	for part := range account.Parts {
		work, held = work+links*older.Work[part].PerSecond, held+whole.Held[part]
	}
	queued := 2*(whole.QueuedHistory+sizes.Bulk) + whole.QueuedBlocks + largest +
		links*(older.QueuedCatchUp+lineagePage+handoverSize+2*(record+sizes.Fast))
	sockets := 4 * (newest.FastSocket + newest.BulkSocket + (links-1)*(older.FastSocket+older.BulkSocket))
	shaken := strangers.Handshakes.PerSecond + colluders*links*older.Knocks.PerSecond
	accepted, open := strangers.Connections.PerSecond, int(strangers.Handshakes.Saved)

	slipQuota, keyQuota := postmark.Quotas(n)

	return map[string]cost{
		"links": {memory: mib((f*links + 2*(n-f)) * linkMemory), files: float64(2 * (f*links + 2*(n-f)))},
		"reading what colluders send": {
			cores:  colluders*links*2*older.Small.PerSecond*smallRecord + read*tlsByte,
			memory: mib(f * (whole.Unfinished + links*(2*sizes.Fast+5*record))), in: mbit(read),
		},
		"acting on it": {cores: colluders * work, memory: mib(f * held * parsed)},
		"their blocks": {
			cores: colluders * blockCheck / block.Seconds(), disk: float64(n*largest) / 1e9,
			// Honest members relay for one height at a time.
			memory: mib(2*min(f*largest, agree.KeptBytes) + (agree.KeptPieces*(n+f)+2*f)*largest/(n-2*f)),
		},
		"answering them": {
			cores: account.PacedPart * speed * tlsByte, memory: mib(f * queued),
			out: mbit(account.PacedPart*speed + colluders*links*older.AtOnce.PerSecond),
		},
		"the kernel's buffers": {memory: mib(f * sockets)},
		"strangers' connections": {
			cores: shaken*handshake + accepted*connection, memory: mib(open * handshakeMemory), files: float64(open),
			in: mbit(shaken*handshakeIn + accepted*packets), out: mbit(shaken*handshakeOut + accepted*packets),
		},
		"strangers' calls": {
			cores: strangers.Work.PerSecond, files: float64(strangers.Calls),
			memory: mib(int(2*strangers.Bytes.PerSecond*mesh.CallTimeout.Seconds()) + strangers.Calls*(lineagePage+handoverSize)),
			in:     mbit(strangers.Bytes.PerSecond), out: mbit(strangers.Bytes.PerSecond),
		},
		"readers": {memory: mib(2 * int(public.LargeBytes)), files: float64(2 * public.Connections)},
		"slips":   {memory: mib(n * (keyQuota.All*keyMemory + int(postmark.MostPages(chain.Params))*slipQuota.All*slipMemory))},
		"claims": {
			memory: mib(parsed * (pool.Capacity + n*registry.MaxOffer) * registry.SignedSize),
			disk:   heights * math.Ceil(float64(registry.MaxRecordSize)/4096) * 4096 / 1e9,
		},
	}
}

// costTable returns the rows of the page's table, by their first cell.
func costTable(t *testing.T) (names []string, rows map[string]cost) {
	page := string(chaintest.Must(os.ReadFile("../../docs/SECURITY.md")))
	_, table, _ := strings.Cut(page, "| cores | memory, MiB | disk, GB | files | in, Mbit/s | out, Mbit/s |\n")
	table, _, _ = strings.Cut(table, "\n\n")
	rows = map[string]cost{}
	for _, line := range strings.Split(table, "\n")[1:] {
		cells := strings.Split(strings.NewReplacer("*", "", ",", "").Replace(line), "|")
		var c cost
		for i := range c {
			var err error
			if c[i], err = strconv.ParseFloat("0"+strings.TrimSpace(cells[2+i]), 64); err != nil {
				t.Fatal(err)
			}
		}
		name := strings.TrimSpace(cells[1])
		names, rows[name] = append(names, name), c
	}
	return names, rows
}

func TestTheWorstThatOthersCanCostIsWhatThePageSaysAndFitsTheMachine(t *testing.T) {
	names, rows := costTable(t)
	row := func(start string) cost {
		i := slices.IndexFunc(names, func(name string) bool { return strings.HasPrefix(name, start) })
		if i < 0 {
			t.Fatalf("the table has no row %q", start)
		}
		return rows[names[i]]
	}
	expect := func(start string, want cost) {
		for i, lastDigit := range (cost{0.01, 1, 0.1, 1, 1, 1}) {
			if math.Abs(row(start)[i]-want[i]) > 0.501*lastDigit {
				t.Errorf("column %d of %q should be %.2f", i+1, start, want[i])
			}
		}
	}
	for start, want := range worstCosts(120) {
		expect(start, want)
	}
	var sum cost
	for _, name := range names[:len(names)-2] {
		for i := range sum {
			sum[i] += rows[name][i]
		}
	}
	live := sum[memory] - row("garbage")[memory] - row("the kernel's buffers")[memory]
	expect("garbage", cost{memory: max(mib(offpeak.MaxGarbage), live*offpeak.LeastGarbagePart)})
	expect("the sum", sum)

	guide := string(chaintest.Must(os.ReadFile("../../docs/OPERATING.md")))
	for _, asked := range []string{"| 2 cores |", "| 1 GiB |", "| 700 GB", "| 8,192", "| 100 Mbit/s each way |"} {
		if !strings.Contains(guide, asked) {
			t.Errorf("the guide no longer asks for %q", asked)
		}
	}
	machine := cost{2, 1024, 700, 8192, 100, 100}
	expect("the machine", machine)
	for i := range sum {
		if sum[i] > machine[i] {
			t.Errorf("column %d adds up to more than the machine has", i+1)
		}
	}
}

// This leaves out the rows that are measured, and the garbage.
func TestTheWorstAmong300MembersFitsAGibibyte(t *testing.T) {
	if testing.Short() {
		t.Skip("it makes the keys of 300 members")
	}
	if known.Bug(t, "LB3", `could cost \d+ MiB`) {
		return
	}
	var sum float64
	for name, c := range worstCosts(300) {
		t.Logf("%s: %.0f MiB", name, c[memory])
		sum += c[memory]
	}
	if sum > 1024 {
		t.Errorf("others could cost %.0f MiB", sum)
	}
}
