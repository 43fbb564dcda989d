package main

import (
	"maps"
	"os"
	"testing"
)

// In this wiring, nothing tests that the callback has an effect, or that the guard holds.
var example = map[string]string{
	"go.mod": "module example\ngo 1.25\n",
	"p/p.go": `package p
type config struct{ size int; told func() }
var told bool
func use(c *config) int { c.told(); return c.size }
func Run(off bool) (size int) {
	if off { return 0 }
	size = use(&config{size: 3, told: func() { told = true }})
	return size
}`,
	"p/p_test.go": `package p
import "testing"
func TestRun(t *testing.T) { if Run(false) != 3 { t.Fail() } }
func TestBroken(t *testing.T) { Run(false); t.Fail() }`,
}

func TestOnlyWhatNoTestChecksSurvives(t *testing.T) {
	t.Chdir(t.TempDir())
	os.Mkdir("p", 0o700)
	for path, text := range example {
		os.WriteFile(path, []byte(text), 0o600)
	}
	source, err := readSource([]string{"p/*.go"})
	if err == nil {
		err = source.build(t.Context(), ".")
	}
	if err != nil {
		t.Fatal(err)
	}
	tests, err := survey(t.Context(), ".", []string{"p"}, 1)
	if err != nil {
		t.Fatal(err)
	}
	got := map[string]string{}
	for v := range tryAll(t.Context(), source.pieces, tests, 1) {
		got[v.name] = v.noticedBy
	}
	want := map[string]string{
		"p/p.go use: c.told()": "", "p/p.go Run: if off { return 0 }": "", "p/p.go Run: config{told}": "", "p/p.go Run: told = true": "",
		"p/p.go Run: config{size}": "TestRun",
		"p/p.go Run: size = use(&config{size: 3, told: func() { told = true }})": "TestRun",
	}
	if !maps.Equal(got, want) {
		t.Errorf("got %q", got)
	}
}
