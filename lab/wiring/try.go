package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
)

// A test is one test function, with what it did when nothing was dropped.
type test struct {
	program, pkg, name string
	took               time.Duration
	reaches            map[int]bool // by the number of a piece
}

// run gives the test a folder of its own for temporary files, since one that is ended leaves them behind.
func (t *test) run(ctx context.Context, limit time.Duration, env string) error {
	temp, err := os.MkdirTemp("", "w")
	if err != nil {
		return err
	}
	defer os.RemoveAll(temp)
	cmd := exec.CommandContext(ctx, t.program, "-test.run=^"+t.name+"$", "-test.failfast", "-test.timeout="+limit.String())
	cmd.Dir, cmd.Env, cmd.WaitDelay = t.pkg, append(os.Environ(), env, "TMPDIR="+temp), time.Second
	defer inOwnGroup(cmd)()
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("%w\n%s", err, out[max(0, len(out)-2000):])
	}
	return nil
}

// survey runs every test with nothing dropped, and returns them with the quickest first.
func survey(ctx context.Context, dir string, packages []string, jobs int) (tests []*test, err error) {
	for _, pkg := range packages {
		names, err := exec.CommandContext(ctx, programOf(dir, pkg), "-test.list=^Test").Output()
		if err != nil {
			return nil, fmt.Errorf("listing the tests of %s: %w", pkg, err)
		}
		for name := range strings.FieldsSeq(string(names)) {
			tests = append(tests, &test{program: programOf(dir, pkg), pkg: pkg, name: name})
		}
	}
	var g errgroup.Group
	g.SetLimit(jobs)
	for _, t := range tests {
		g.Go(func() error { return t.trace(ctx) })
	}
	err = g.Wait()
	slices.SortFunc(tests, func(a, b *test) int { return cmp.Compare(a.took, b.took) })
	return tests, cmp.Or(ctx.Err(), err)
}

// trace leaves a test that fails by itself with no pieces, since it would seem to notice them all.
func (t *test) trace(ctx context.Context) error {
	trace, err := os.CreateTemp("", "wiring")
	if err != nil {
		return err
	}
	defer os.Remove(trace.Name())
	defer trace.Close()
	began := time.Now()
	if err := t.run(ctx, 10*time.Minute, "WIRING_TRACE="+trace.Name()); err != nil {
		fmt.Fprintf(os.Stderr, "%s of %s fails with nothing dropped, and is left out: %v\n", t.name, t.pkg, err)
		return nil
	}
	t.took, t.reaches = time.Since(began), map[int]bool{}
	numbers, err := os.ReadFile(trace.Name())
	for field := range strings.FieldsSeq(string(numbers)) {
		number, _ := strconv.Atoi(field)
		t.reaches[number] = true
	}
	return err
}

// notices is true only if the test fails twice, and passes in between with nothing dropped.
// Otherwise a test that fails by chance, or on a busy machine, would hide survivors.
func (t *test) notices(ctx context.Context, p piece) bool {
	limit, env := 3*t.took+20*time.Second, fmt.Sprint("WIRING_DROP=", p.number)
	return t.run(ctx, limit, env) != nil && t.run(ctx, limit, "WIRING_DROP=0") == nil && t.run(ctx, limit, env) != nil
}

// A verdict is what became of a piece.
type verdict struct {
	piece
	noticedBy string // empty if it survived
	reachedBy int
}

func tryAll(ctx context.Context, pieces []piece, tests []*test, jobs int) <-chan verdict {
	verdicts := make(chan verdict)
	go func() {
		defer close(verdicts)
		var g errgroup.Group
		g.SetLimit(jobs)
		for _, p := range pieces {
			g.Go(func() error {
				if v := try(ctx, p, tests); ctx.Err() == nil {
					verdicts <- v
				}
				return nil
			})
		}
		_ = g.Wait() // none fails
	}()
	return verdicts
}

func try(ctx context.Context, p piece, tests []*test) verdict {
	v := verdict{piece: p}
	for _, t := range tests {
		if t.pkg != p.pkg || !t.reaches[p.number] {
			continue
		}
		v.reachedBy++
		if t.notices(ctx, p) {
			v.noticedBy = t.name
			break
		}
	}
	return v
}
