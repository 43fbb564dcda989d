//go:build linux

package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"time"
)

// shareCores gives members, mirrors, the crowd, the users that are timed, and this process cores of their own.
func (d *driver) shareCores() {
	var all []string
	list := regexp.MustCompile(`Cpus_allowed_list:\s*(\S+)`).FindSubmatch(must(os.ReadFile("/proc/self/status")))[1]
	for part := range strings.SplitSeq(string(list), ",") {
		first, last, _ := strings.Cut(part+"-"+part, "-")
		last, _, _ = strings.Cut(last, "-")
		for c := must(strconv.Atoi(first)); c <= must(strconv.Atoi(last)); c++ {
			all = append(all, strconv.Itoa(c))
		}
	}
	n := len(all)
	d.Cores = map[string]string{}
	if n < 10 && os.Getenv("STEPS") != "" { // which is for debugging a step, and times nothing
		for _, pool := range []string{"members", "mirrors", "crowd", "timed", "rig"} {
			d.Cores[pool] = strings.Join(all, ",")
		}
		return
	} else if n < 10 {
		check(fmt.Errorf("%d cores are too few to time anything", n))
	}
	members, timed := max(2, n/5), 2+n/12
	if d.large() {
		members = n / 2
	}
	rest := n - members - timed - 1
	for _, pool := range []struct {
		name  string
		count int
	}{{"members", members}, {"mirrors", rest / 2}, {"crowd", rest - rest/2}, {"timed", timed}, {"rig", 1}} {
		d.Cores[pool.name], all = strings.Join(all[:pool.count], ","), all[pool.count:]
	}
	if d.large() {
		theirs := strings.Split(d.Cores["members"], ",")
		d.Lent = map[string]string{
			"crowd": strings.Join(theirs[members/2:], ","), "timed": strings.Join(theirs[members/3:members/2], ","),
		}
	}
}

// onCores prepares a command that runs on a pool's cores.
//
// Real users have cores of their own, but here hundreds share one, and after an outage all need it at once. So beside
// many members they may also use some of those members' cores, and go first there. No server gains by that.
func (d *driver) onCores(ctx context.Context, pool string, argv ...string) *exec.Cmd {
	own := d.Cores[pool]
	args := []string{"-c", own}
	if lent := d.Lent[pool]; lent != "" {
		args = []string{"-c", own + "," + lent, "nice", "-n", "-15", "env", fmt.Sprint("GOMAXPROCS=", 1+strings.Count(own, ","))}
	}
	return exec.CommandContext(ctx, "taskset", append(args, argv...)...)
}

// meter records how busy each pool of cores is, four times a second.
// A pool that is lent more counts as full only while those are full too.
func (d *driver) meter() {
	last := map[string][2]int{}
	busy := func(stat, pool, cores string) uint64 {
		var idle, total int
		for core := range strings.SplitSeq(cores, ",") {
			_, rest, _ := strings.Cut(stat, "\ncpu"+core+" ")
			for i, field := range strings.Fields(rest[:strings.IndexByte(rest, '\n')])[:8] {
				ticks := must(strconv.Atoi(field))
				total += ticks
				if i == 3 || i == 4 {
					idle += ticks
				}
			}
		}
		before := last[pool+cores]
		last[pool+cores] = [2]int{idle, total}
		return uint64(100 - 100*(idle-before[0])/max(1, total-before[1]))
	}
	for range time.Tick(250 * time.Millisecond) {
		stat := string(must(os.ReadFile("/proc/stat")))
		for pool, cores := range d.Cores {
			percent := busy(stat, pool, cores)
			if lent := d.Lent[pool]; lent != "" {
				percent = min(percent, busy(stat, pool, lent))
			}
			emit(event{kind: "cpu", code: pool, num: percent})
		}
	}
}
