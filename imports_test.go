package tallyglass_test

import (
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

const module = "tallyglass.example/tallyglass/"

// rows returns each folder's row in the table on the architecture page. The rule
// is read from the page, so that the page cannot drift from the tree.
func rows(t *testing.T) map[string]int {
	page, err := os.ReadFile("docs/ARCHITECTURE.md")
	if err != nil {
		t.Fatal(err)
	}
	_, table, _ := strings.Cut(string(page), "## Folders")
	table, _, _ = strings.Cut(table, "\n## ")
	row := map[string]int{}
	for i, cell := range regexp.MustCompile("(?m)^\\| `[^|]*").FindAllString(table, -1) {
		for _, name := range regexp.MustCompile("`(.*?)`").FindAllStringSubmatch(cell, -1) {
			if _, err := os.Stat(name[1]); err != nil {
				t.Errorf("the page lists a folder that is gone: %v", err)
			}
			row[name[1]] = i
		}
	}
	return row
}

// list runs "go list", and returns its lines with this module's paths made relative.
func list(t *testing.T, args ...string) []string {
	// A pass is cached until something that the test itself opened has changed.
	// So open every package's folder, or a new import would go unnoticed.
	filepath.WalkDir("internal", func(string, os.DirEntry, error) error { return nil })
	filepath.Glob("[a-z]*/*/*")
	out, err := exec.Command("go", append([]string{"list"}, args...)...).Output()
	if err != nil {
		t.Fatal(err)
	}
	return strings.Split(strings.TrimSpace(strings.ReplaceAll(string(out), module, "./")), "\n")
}

func TestImportsPointOneWay(t *testing.T) {
	row := rows(t)
	// The laboratory is one entry.
	entry := func(pkg string) string {
		pkg = strings.TrimPrefix(pkg, "./")
		if strings.HasPrefix(pkg, "lab/") {
			return "lab"
		}
		return pkg
	}
	for _, line := range list(t, "-f", `{{if .GoFiles}}{{.ImportPath}} {{join .Imports " "}}{{end}}`, "./...") {
		pkg, imports, _ := strings.Cut(line, " ")
		if _, listed := row[entry(pkg)]; !listed {
			t.Errorf("%s is not on the architecture page", pkg)
		}
		for imported := range strings.FieldsSeq(imports) {
			if strings.HasPrefix(imported, "./") && entry(imported) != entry(pkg) && row[entry(imported)] >= row[entry(pkg)] {
				t.Errorf("%s imports %s, which is not above it", pkg, imported)
			}
			if strings.Contains(imported, "cometbft") && pkg != "./internal/member/order" {
				t.Errorf("%s imports CometBFT", pkg)
			}
		}
	}
}

func TestTheProductLinksNoTestCode(t *testing.T) {
	stray := regexp.MustCompile(`^\./(lab/|internal/testkit/)|cockroachdb/pebble/v2`)
	deps := list(t, "-deps", "./cmd/tallyglass")
	if i := slices.IndexFunc(deps, stray.MatchString); i >= 0 {
		t.Errorf("the product links %s", deps[i])
	}
}

func TestAMirrorImportsNoneOfAMember(t *testing.T) {
	for _, pkg := range list(t, "-deps", "./internal/mirror") {
		if strings.HasPrefix(pkg, "./internal/member") {
			t.Errorf("a mirror imports %s", pkg)
		}
	}
}

// Packages cannot import each other in a circle, but folders can, through the packages inside them.
func TestNoFoldersImportEachOther(t *testing.T) {
	folder := regexp.MustCompile(`^\./(internal/)?\w+`).FindString
	uses := map[string][]string{}
	for _, line := range list(t, "-deps", "-f", `{{.ImportPath}} {{join .Imports " "}}`, "./cmd/tallyglass") {
		pkg, imports, _ := strings.Cut(line, " ")
		for imported := range strings.FieldsSeq(imports) {
			if from, to := folder(pkg), folder(imported); from != "" && to != "" && from != to {
				uses[from] = append(uses[from], to)
			}
		}
	}
	// Take away the folders that use none of those left, until only circles remain.
	isLeft := func(name string) bool { return uses[name] != nil }
	for range len(uses) {
		maps.DeleteFunc(uses, func(_ string, used []string) bool { return !slices.ContainsFunc(used, isLeft) })
	}
	if len(uses) > 0 {
		t.Errorf("there is a circle among %v", slices.Sorted(maps.Keys(uses)))
	}
}
