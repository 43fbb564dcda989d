package years

import (
	"fmt"
	"os"
	"strings"

	"golang.org/x/sys/unix"
)

// lastCores lists so many of the cores that this process may use, for taskset.
func lastCores(count int) (string, error) {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return "", err
	} else if count < 1 || count > allowed.Count() {
		return "", fmt.Errorf("%d cores are asked for, and there are %d", count, allowed.Count())
	}
	var cores []string
	for cpu := 0; len(cores) < allowed.Count(); cpu++ {
		if allowed.IsSet(cpu) {
			cores = append(cores, fmt.Sprint(cpu))
		}
	}
	return strings.Join(cores[len(cores)-count:], ","), nil
}

func evictFile(path string) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	return unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED)
}
