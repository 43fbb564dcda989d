package main

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

const kit = `package kit
import ("net"; "testing/synctest")
func Bubble(t *testing.T, f func(*testing.T)) { enter(t, f) }
func enter(t *testing.T, f func(*testing.T)) { synctest.Test(t, f) }
func Serve() { net.Listen("tcp", "") }
func Fixture() int { return 1 }
`

const source = `package p
import ("example/kit"; "time")
type clock struct{}
func (clock) wait() { time.Sleep(time.Second) }
func (clock) run(t *testing.T) { kit.Bubble(t, nil) }
var started = time.Now()
func TestMain(m *testing.M) {}
func TestPure(t *testing.T) { net := kit.Fixture(); _ = net.Keys + time.Second }
func TestInABubble(t *testing.T) { kit.Bubble(t, func(*testing.T) { kit.Serve(); time.Sleep(1) }) }
func TestOnASocket(t *testing.T) { kit.Serve() }
func TestThroughAMethod(t *testing.T) { clock{}.wait() }
func TestThroughAVariable(t *testing.T) { _ = started }
func TestPerhapsInABubble(t *testing.T) { other.run(t); time.Sleep(1) }
`

// jobsOf returns the words of each job for a package with one file of tests.
func jobsOf(t *testing.T, folder, source string, race bool) (jobs [][]string) {
	t.Chdir(t.TempDir())
	for path, text := range map[string]string{"helpers/kit/kit.go": kit, folder + "/p_test.go": source} {
		chaintest.Must(0, os.MkdirAll(filepath.Dir(path), 0o700))
		chaintest.Must(0, os.WriteFile(path, []byte(text), 0o600))
	}
	for _, line := range chaintest.Must(describe(chaintest.Must(readHelpers("helpers")), folder, race)) {
		jobs = append(jobs, strings.Fields(line))
	}
	return jobs
}

// running returns the jobs whose flags have "go test" run a test.
func running(jobs [][]string, test string) [][]string {
	return slices.DeleteFunc(slices.Clone(jobs), func(job []string) bool {
		flag, pattern, _ := strings.Cut(job[3], "=")
		return regexp.MustCompile(pattern).MatchString(test) != (flag == "-run")
	})
}

func TestATestsSourceChoosesItsQueue(t *testing.T) {
	jobs := jobsOf(t, "p", source, false)
	for test, want := range map[string]string{
		"TestPure": "untimed", "TestInABubble": "untimed",
		"TestOnASocket": "timed", "TestThroughAMethod": "timed", "TestThroughAVariable": "timed", "TestPerhapsInABubble": "timed",
	} {
		if got := running(jobs, test); len(got) != 1 || got[0][0] != want {
			t.Errorf("%s is %s, but its jobs are %v", test, want, got)
		}
	}
}

func TestAPackageThatUsesTheNetworkIsTimedOutsideBubbles(t *testing.T) {
	jobsOf(t, "p", source, false)
	chaintest.Must(0, os.WriteFile("p/p.go", []byte("package p\nimport \"net/http\""), 0o600))
	var jobs [][]string
	for _, line := range chaintest.Must(describe(chaintest.Must(readHelpers("helpers")), "p", false)) {
		jobs = append(jobs, strings.Fields(line))
	}
	if running(jobs, "TestPure")[0][0] != "timed" || running(jobs, "TestInABubble")[0][0] != "untimed" {
		t.Errorf("the jobs are %v", jobs)
	}
}

func TestAFakeClockGetsOneThreadUnderTheRaceDetector(t *testing.T) {
	for _, race := range []bool{false, true} {
		for _, test := range []string{"TestInABubble", "TestPerhapsInABubble"} {
			if job := running(jobsOf(t, "p", source, race), test)[0]; slices.Contains(job, "-cpu=1") != race {
				t.Errorf("with race %v, %s runs as %v", race, test, job)
			}
		}
	}
}

func TestEveryTestRunsExactlyOnce(t *testing.T) {
	for count := range 40 {
		source, tests := "package p\nimport \"time\"\n", []string{"TestThatWasOverlooked"}
		for i := range count {
			tests = append(tests, fmt.Sprint([]string{"Test", "Fuzz", "Example"}[i%3], "_", i))
			source += fmt.Sprintf("func %s() { %s }\n", tests[i+1], []string{"", "time.Now()"}[i*count%5%2])
		}
		jobs := jobsOf(t, "client", source, count%2 == 0) // which is slow, and so gets many jobs
		for _, test := range tests {
			if got := running(jobs, test); len(got) != 1 {
				t.Errorf("of %d tests, %s is in the jobs %v", count, test, got)
			}
		}
	}
}
