package main

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rogpeppe/go-internal/testscript"

	"tallyglass.example/tallyglass/internal/registry"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/store"
	"tallyglass.example/tallyglass/internal/testkit/apitest"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

func TestMain(m *testing.M) {
	installedSettings = os.Getenv("INSTALLED_SETTINGS") // and never those of the machine that runs the tests
	testscript.Main(m, map[string]func(){"tallyglass": main})
}

// TestScripts runs testdata/*.txt. They share one chain, $CHAIN, with a round
// every 500 ms, and these servers of it:
//
//	$URL     the real API, on time
//	$HALTED  the real API, stuck at round 3
//	$FORGER  changes every round's randomness, and the opening in every copy
//	$LIAR    is $HALTED, with a bit changed in the shares of epoch 0
//	$AHEAD   has a round that is due in 15 s, as if this machine's clock were slow
//	$DEAD    refuses connections
//
// $OTHER is the hash of another chain, whose genesis is other.json. $FREE is an
// address to listen on. $CHANGING serves 28 rounds of $CHANGING_CHAIN, whose members change.
// $REGISTRY serves $REGISTRY_CHAIN, whose blocks are not made in advance, so that it registers
// a plan within seconds. The draw $SENSELESS is void there. $QUICK serves $QUICK_CHAIN, which has a short lookahead too.
func TestScripts(t *testing.T) {
	network := chaintest.New(1, 4, spec.Params{StartMS: time.Now().UnixMilli() - 10_000, PeriodMS: 500, RoundsPerEpoch: 2, EpochsPerBlock: 1})
	other := chaintest.New(2, 4, spec.Params{RoundsPerEpoch: 2})
	network.Open(network.RoundAt(time.Now().Add(20 * time.Second))) // dealt now, so that no server is late for it
	live, stop := apitest.Live(network, math.MaxUint64)
	t.Cleanup(stop)
	halted, stop := apitest.Live(network, 3)
	t.Cleanup(stop)
	liar := relay(t, halted, func(path string, body []byte) []byte {
		if strings.HasSuffix(path, "/epochs/0/shares") {
			body[len(body)-1] ^= 1
		} else if strings.Contains(path, "/history/shares/0/") {
			body[8] ^= 1 // the first byte of the first record
		}
		return body
	})
	falseCopy := fmt.Appendf(nil, "data: %x", other.Open(1).Proof.Opening[:])
	forger := relay(t, live, func(_ string, body []byte) []byte {
		body = regexp.MustCompile(`data: [0-9a-f]{96}`).ReplaceAll(body, falseCopy)
		return regexp.MustCompile(`"randomness":".{8}`).ReplaceAll(body, []byte(`"randomness":"00000000`))
	})
	ahead := serveAhead(t, network, live)
	changing := chaintest.Changing(3, spec.Params{RoundsPerEpoch: 2, EpochsPerBlock: 2})
	changingURL, stop := apitest.Live(changing, 28)
	t.Cleanup(stop)
	registrar := chaintest.New(4, 4, network.Params)
	senseless := registry.Claim{Minute: uint32(registrar.Due(1).Unix() / 60)}
	registrar.Register(senseless.ID(registrar.Hash()).FirstHeight(registrar.Params), registry.Signed{Claim: senseless})
	registrarURL, stop := apitest.Live(registrar, math.MaxUint64)
	t.Cleanup(stop)
	short := network.Params
	short.LookaheadMS = 1500
	quick := chaintest.New(5, 4, short)
	quickURL, stop := apitest.Live(quick, math.MaxUint64)
	t.Cleanup(stop)
	testscript.Run(t, testscript.Params{
		Dir: "testdata",
		Setup: func(env *testscript.Env) error {
			env.Vars = append(env.Vars, "CHAIN="+network.Hash().String(), "OTHER="+other.Hash().String(), "URL="+live,
				"HALTED="+halted, "FORGER="+forger, "AHEAD="+ahead, "DEAD=http://127.0.0.1:1", "GORACE=atexit_sleep_ms=0")
			env.Setenv("LIAR", liar)
			env.Setenv("CHANGING", changingURL)
			env.Setenv("CHANGING_CHAIN", changing.Hash().String())
			env.Setenv("REGISTRY", registrarURL)
			env.Setenv("REGISTRY_CHAIN", registrar.Hash().String())
			env.Setenv("SENSELESS", senseless.ID(registrar.Hash()).String())
			env.Setenv("QUICK", quickURL)
			env.Setenv("QUICK_CHAIN", quick.Hash().String())
			for _, name := range []string{"FREE", "FREE_TOO", "FREE_THREE"} {
				env.Setenv(name, freeAddress())
			}
			env.Setenv("EXAMPLES", chaintest.Must(filepath.Abs("../../examples")))
			return os.WriteFile(env.WorkDir+"/other.json", other.Info(), 0o644)
		},
		Cmds: map[string]func(*testscript.TestScript, bool, []string){
			"exits": exits, "tamper": tamper, "replace": replace, "capture": capture, "guide": guide, "serving": serving,
			"pretend": pretend,
			// "reports STATUS COMMAND..." is for a command that prints its report whatever it finds.
			"reports": func(ts *testscript.TestScript, _ bool, args []string) {
				if err := ts.Exec(args[1], args[2:]...); fmt.Sprint(err) != "exit status "+args[0] {
					ts.Fatalf("got %v, want exit status %s", err, args[0])
				}
			},
			// "damage DIR HEIGHT" flips a bit of a seal in a data folder.
			"damage": func(ts *testscript.TestScript, _ bool, args []string) {
				height := chaintest.Must(strconv.ParseUint(args[1], 10, 64))
				apitest.Flip(store.Locate(ts.MkAbs(args[0]+"/store"), network.Chain, store.Seals, height))
			},
		},
	})
}

var portsTried atomic.Int64

// freeAddress keeps below the ports that the system hands out by itself, and below
// the devnet's, so that nobody takes it before the script does.
func freeAddress() string {
	for {
		address := fmt.Sprint("127.0.0.1:", 8100+(int64(os.Getpid())*50+portsTried.Add(1))%2000)
		if l, err := net.Listen("tcp", address); err == nil {
			l.Close()
			return address
		}
	}
}

func relay(t *testing.T, upstream string, change func(path string, body []byte) []byte) string {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		request := chaintest.Must(http.NewRequest(http.MethodGet, upstream+r.RequestURI, nil))
		request.Header.Set("Accept", r.Header.Get("Accept"))
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			panic(http.ErrAbortHandler)
		}
		defer response.Body.Close()
		body, _ := io.ReadAll(response.Body)
		w.WriteHeader(response.StatusCode)
		w.Write(change(r.URL.Path, body))
	}))
	t.Cleanup(server.Close)
	return server.URL
}

// serveAhead has a latest round that is due in 15 s, and every seal. For the rest it points to upstream.
func serveAhead(t *testing.T, network *chaintest.Network, upstream string) string {
	mux := http.NewServeMux()
	mux.HandleFunc("/chains/{chain}/v1/rounds/latest", func(w http.ResponseWriter, _ *http.Request) {
		w.Write(network.Open(network.RoundAt(time.Now().Add(15 * time.Second))).JSON())
	})
	mux.HandleFunc("/chains/{chain}/v1/epochs/{epoch}/seal", func(w http.ResponseWriter, r *http.Request) {
		epoch := chaintest.Must(strconv.ParseUint(r.PathValue("epoch"), 10, 64))
		w.Write(network.Seal(network.HeightOf(epoch)).JSON())
	})
	mux.Handle("/", httputil.NewSingleHostReverseProxy(chaintest.Must(url.Parse(upstream))))
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	return server.URL
}

// "exits STATUS COMMAND..." wants a failure with that status, nothing on
// stdout, and one line of error at the end of stderr.
func exits(ts *testscript.TestScript, _ bool, args []string) {
	err := ts.Exec(args[1], args[2:]...)
	if exit, ok := errors.AsType[*exec.ExitError](err); !ok || strconv.Itoa(exit.ExitCode()) != args[0] {
		ts.Fatalf("got %v, want exit status %s", err, args[0])
	}
	if !regexp.MustCompile(`(?m)^tallyglass: .+\n\z`).MatchString(ts.ReadFile("stderr")) || ts.ReadFile("stdout") != "" {
		ts.Fatalf("want one line of error and no output")
	}
}

// "tamper FILE COMMAND..." changes each string and number of a JSON file in
// turn, and wants the command to exit with status 1 every time. Of the fields
// that repeat, such as each member's keys, it changes the first.
func tamper(ts *testscript.TestScript, _ bool, args []string) {
	original := []byte(ts.ReadFile(args[0]))
	seen := map[string]bool{}
	for _, at := range regexp.MustCompile(`"(\w+)": ?[\[\s]*("[^"]+"|\d+)`).FindAllSubmatchIndex(original, -1) {
		key, value := string(original[at[2]:at[3]]), original[at[4]:at[5]]
		if repeats := key == "name" || strings.Contains(key, "_") || key == "commitment" || key == "member"; repeats && seen[key] {
			continue
		}
		seen[key] = true
		changed, last := slices.Clone(original), at[4]+len(bytes.TrimRight(value, `Z"`))-1
		if changed[last] = '1'; original[last] == '1' {
			changed[last] = '2'
		}
		ts.Check(os.WriteFile(ts.MkAbs(args[0]), changed, 0o644))
		ts.Logf("changing %s", key)
		exits(ts, false, append([]string{"1"}, args[1:]...))
	}
	if len(seen) < 3 {
		ts.Fatalf("found only the fields %v", seen)
	}
	ts.Check(os.WriteFile(ts.MkAbs(args[0]), original, 0o644))
	ts.Check(ts.Exec(args[1], args[2:]...))
}

// "replace FROM OLD NEW TO" copies a file with its first OLD made NEW.
func replace(ts *testscript.TestScript, _ bool, args []string) {
	text := ts.ReadFile(args[0])
	if !strings.Contains(text, args[1]) {
		ts.Fatalf("%s does not hold %q", args[0], args[1])
	}
	ts.Check(os.WriteFile(ts.MkAbs(args[3]), []byte(strings.Replace(text, args[1], args[2], 1)), 0o644))
}

// "capture NAME" puts the last command's output in a variable.
func capture(ts *testscript.TestScript, _ bool, args []string) {
	ts.Setenv(args[0], strings.TrimSpace(ts.ReadFile("stdout")))
}

// "serving URL" waits for a server that was started in the background.
func serving(ts *testscript.TestScript, _ bool, args []string) {
	for deadline := time.Now().Add(30 * time.Second); apitest.Get(args[0]+"/v1/info").Status != http.StatusOK; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			ts.Fatalf("%s did not start", args[0])
		}
	}
}

// "guide NAME" runs the sh blocks of a page in docs/guides, as one script. It first
// writes each file that the page tells its reader to save.
func guide(ts *testscript.TestScript, _ bool, args []string) {
	page, err := os.ReadFile("../../docs/guides/" + args[0])
	ts.Check(err)
	for _, file := range regexp.MustCompile("(?s)Save this as\\s`([\\w.]+)`:\n\n```\\w+\n(.*?)```").FindAllSubmatch(page, -1) {
		ts.Check(os.WriteFile(ts.MkAbs(string(file[1])), file[2], 0o644))
	}
	var script []byte
	for _, block := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllSubmatch(page, -1) {
		script = append(script, block[1]...)
	}
	ts.Check(ts.Exec("sh", "-euc", string(script)))
}
