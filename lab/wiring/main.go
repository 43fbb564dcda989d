// Wiring lists the pieces of the wiring that could be dropped without any test noticing.
//
// The wiring is the code that joins tested parts together: it fills in their settings, hands them each other's
// callbacks, and starts them. A slip there breaks no rule of any part, so only a test of the whole can see it.
// This tool drops one statement or field at a time, runs those tests of its own package that reach it,
// and compares the pieces that survive with survivors.txt. Run it from the top of the tree:
//
//	go run ./lab/wiring [-only REGEXP]
//
// The exit status is 1 if a piece survives that the list does not explain.
package main

import (
	"context"
	_ "embed"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"regexp"
	"runtime"
	"slices"
	"strings"
)

var (
	// wiringFiles are the files whose pieces are dropped.
	wiringFiles = []string{
		"internal/member/*.go", "internal/mirror/*.go", "cmd/tallyglass/member.go", "cmd/tallyglass/mirror.go",
	}

	//go:embed survivors.txt
	survivors string
)

var (
	only     = flag.String("only", "", "try only the pieces whose names match this `REGEXP`")
	jobs     = flag.Int("jobs", max(1, runtime.GOMAXPROCS(0)/2), "how many tests run at once")
	build    = flag.String("build", "", "build the test programs into this `DIR`, and stop")
	prebuilt = flag.String("prebuilt", "", "use the programs that -build left in this `DIR`, from the same source")
	parts    = flag.Int("parts", 1, "how many machines share the pieces")
	part     = flag.Int("part", 0, "this machine's number among them, from 0")
)

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	if err := run(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "wiring:", err)
		os.Exit(1)
	}
}

func run(ctx context.Context) error {
	chosen, err := regexp.Compile(*only)
	if err != nil {
		return err
	}
	source, err := readSource(wiringFiles)
	if err != nil {
		return err
	}
	if *build != "" {
		return source.build(ctx, *build)
	}
	dir := *prebuilt
	if dir == "" {
		if dir, err = os.MkdirTemp("", "wiring"); err != nil {
			return err
		}
		defer os.RemoveAll(dir)
		if err := source.build(ctx, dir); err != nil {
			return err
		}
	}
	pieces := slices.DeleteFunc(slices.Clone(source.pieces), func(p piece) bool {
		return p.number%*parts != *part || !chosen.MatchString(p.name)
	})
	tests, err := survey(ctx, dir, packagesOf(pieces), *jobs)
	if err != nil {
		return err
	}
	explained, unexplained := listed(survivors), 0
	for v := range tryAll(ctx, pieces, tests, *jobs) {
		switch isListed := slices.Contains(explained, v.name); {
		case v.noticedBy != "" && isListed:
			fmt.Printf("listed, but noticed  %s  (%s)\n", v.name, v.noticedBy)
		case v.noticedBy != "":
			fmt.Printf("noticed    %s  (%s)\n", v.name, v.noticedBy)
		case isListed:
			fmt.Printf("explained  %s\n", v.name)
		default:
			fmt.Printf("SURVIVED   %s  (line %d, reached by %d tests)\n", v.name, v.line, v.reachedBy)
			unexplained++
		}
	}
	for _, name := range explained {
		if !slices.ContainsFunc(source.pieces, func(p piece) bool { return p.name == name }) {
			fmt.Printf("listed, but gone  %s\n", name)
		}
	}
	if unexplained > 0 {
		err = fmt.Errorf("%d of %d pieces survived: test each, remove it, or explain it in survivors.txt",
			unexplained, len(pieces))
	}
	return errors.Join(err, ctx.Err())
}

// listed returns the names in a list of survivors. The lines that begin with # give the reasons.
func listed(list string) (names []string) {
	for line := range strings.Lines(list) {
		if line = strings.TrimSpace(line); line != "" && !strings.HasPrefix(line, "#") {
			names = append(names, line)
		}
	}
	return names
}
