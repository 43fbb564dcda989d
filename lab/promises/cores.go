//go:build linux

package main

import (
	"fmt"
	"os"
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
	if n < 10 {
		check(fmt.Errorf("%d cores are too few to time anything", n))
	}
	members, timed := max(2, n/5), 2+n/12
	if d.large() {
		members = n / 2
	}
	rest := n - members - timed - 1
	d.Cores = map[string]string{}
	for _, pool := range []struct {
		name  string
		count int
	}{{"members", members}, {"mirrors", rest / 2}, {"crowd", rest - rest/2}, {"timed", timed}, {"rig", 1}} {
		d.Cores[pool.name], all = strings.Join(all[:pool.count], ","), all[pool.count:]
	}
}

// meter records how busy each pool of cores is, four times a second.
func (d *driver) meter() {
	last := map[string][2]int{}
	for range time.Tick(250 * time.Millisecond) {
		stat := string(must(os.ReadFile("/proc/stat")))
		for pool, cores := range d.Cores {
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
			emit(event{kind: "cpu", code: pool, num: uint64(100 - 100*(idle-last[pool][0])/max(1, total-last[pool][1]))})
			last[pool] = [2]int{idle, total}
		}
	}
}
