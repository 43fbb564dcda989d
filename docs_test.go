package tallyglass_test

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/schedule"
	"tallyglass.example/tallyglass/internal/spec"
)

// filesEndingIn lists the tree's own files with a suffix.
func filesEndingIn(t *testing.T, suffix string) (paths []string) {
	err := filepath.WalkDir(".", func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && slices.Contains([]string{".git", "node_modules", "testdata"}, entry.Name()):
			return fs.SkipDir
		case strings.HasSuffix(path, suffix):
			paths = append(paths, filepath.ToSlash(path))
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return paths
}

var fencedCode = regexp.MustCompile("(?ms)^ *```.*?^ *```")

func read(t *testing.T, path string) string {
	text, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

// readProse returns a file without its fenced code.
func readProse(t *testing.T, path string) string {
	return fencedCode.ReplaceAllString(read(t, path), "")
}

// captures returns the first group of each match.
func captures(pattern, text string) (found []string) {
	for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(text, -1) {
		found = append(found, match[1])
	}
	return found
}

var notInAnchor = regexp.MustCompile(`[^\pL\pN _-]`)

// anchorsOf returns the names that GitHub gives to a page's headings.
func anchorsOf(t *testing.T, path string) (anchors []string) {
	for _, heading := range captures(`(?m)^#+ (.*)$`, readProse(t, path)) {
		words := notInAnchor.ReplaceAllString(strings.ToLower(heading), "")
		anchors = append(anchors, strings.ReplaceAll(words, " ", "-"))
	}
	return anchors
}

func TestRelativeLinksResolve(t *testing.T) {
	for _, page := range filesEndingIn(t, ".md") {
		// A target with a colon is a URL, and so is left out.
		for _, link := range captures(`(?:\]\(|src=")([^\s:)"]+)[)"]`, readProse(t, page)) {
			name, anchor, _ := strings.Cut(link, "#")
			target := page
			if name != "" {
				target = filepath.Join(filepath.Dir(page), name)
			}
			if _, err := os.Stat(target); err != nil {
				t.Errorf("%s links to %s, which does not exist", page, link)
			} else if anchor != "" && !slices.Contains(anchorsOf(t, target), anchor) {
				t.Errorf("%s links to %s, but there is no such heading", page, link)
			}
		}
	}
}

func TestThePagesStayShort(t *testing.T) {
	limits := map[string]int{"README.md": 1200, "CHANGELOG.md": 1200, "docs/": 62_000}
	for prefix, limit := range limits {
		words := 0
		for _, page := range filesEndingIn(t, ".md") {
			if strings.HasPrefix(page, prefix) {
				words += len(strings.Fields(read(t, page)))
			}
		}
		if words > limit {
			t.Errorf("%s has %d words, and may have %d", prefix, words, limit)
		}
	}
}

func TestTheJournalsIndexListsEveryEntry(t *testing.T) {
	index := readProse(t, "journal/README.md")
	for _, page := range filesEndingIn(t, ".md") {
		entry, inJournal := strings.CutPrefix(page, "journal/")
		if inJournal && entry != "README.md" && !strings.Contains(index, "]("+entry+")") {
			t.Errorf("journal/README.md does not link to %s", entry)
		}
	}
}

// bugsUnder returns the IDs of the bugs that one section of a page links to.
func bugsUnder(t *testing.T, page, heading string) []string {
	_, section, _ := strings.Cut(readProse(t, page), "\n## "+heading+"\n")
	section, _, _ = strings.Cut(section, "\n## ")
	return captures(`journal/bugs/(\w+)-`, section)
}

// A fix must take away both the mark on its test and its line, and a new mark needs a line.
func TestTheKnownIssuesAreTheBugsWhoseTestsAreExpectedToFail(t *testing.T) {
	listed := append(bugsUnder(t, "README.md", "Known issues"), bugsUnder(t, "docs/SECURITY.md", "What cannot be fixed")...)
	inFull := captures(`(?m)^\| \[(\w+)\]\(bugs/`, readProse(t, "journal/open-bugs.md"))
	if !slices.Equal(slices.Compact(slices.Sorted(slices.Values(listed))), slices.Sorted(slices.Values(inFull))) {
		t.Errorf("the known issues are %v, but journal/open-bugs.md has %v", listed, inFull)
	}
	var marked []string
	for _, path := range append(filesEndingIn(t, "_test.go"), filesEndingIn(t, ".test.js")...) {
		if path != "internal/testkit/known/known_test.go" && path != "js/test/known.test.js" { // those test the marks themselves
			marked = append(marked, captures(`(?:known\.Bug\(t, |knownBug\(\s*)"(\w+)"`, readProse(t, path))...)
		}
	}
	for _, id := range marked {
		if !slices.Contains(listed, id) {
			t.Errorf("a test of %s is expected to fail, but the known issues do not list it", id)
		}
	}
	for _, id := range listed {
		if !slices.Contains(marked, id) {
			t.Errorf("the known issues list %s, but no test of it is expected to fail", id)
		}
	}
}

func TestEveryAlertHasAnEntryInTheRunbook(t *testing.T) {
	alerts := captures(`alert: (\w+)`, readProse(t, "deploy/prometheus/alerts.yml"))
	entries := captures(`(?m)^### (Tallyglass\w+)\n+[^#\n]`, readProse(t, "docs/RUNBOOK.md"))
	if len(alerts) == 0 {
		t.Fatal("found no alerts")
	}
	for _, alert := range alerts {
		if !slices.Contains(entries, alert) {
			t.Errorf("docs/RUNBOOK.md has no entry for %s", alert)
		}
	}
	for _, entry := range entries {
		if !slices.Contains(alerts, entry) {
			t.Errorf("docs/RUNBOOK.md has an entry for %s, which is no alert", entry)
		}
	}
}

// declaredNames returns the top-level names in the tree as package.Name. A method
// is there both with its type, as package.Type.Method, and without.
func declaredNames(t *testing.T, sources []string) map[string]bool {
	names := map[string]bool{}
	for _, path := range sources {
		if strings.HasPrefix(path, "lab/") || strings.HasPrefix(path, "experiments/") {
			continue // some of their packages have the same names as the product's
		}
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, parser.SkipObjectResolution)
		if err != nil {
			t.Fatal(err)
		}
		prefix := strings.TrimSuffix(file.Name.Name, "_test") + "."
		ast.Inspect(file, func(node ast.Node) bool {
			switch d := node.(type) {
			case *ast.FuncDecl:
				names[prefix+d.Name.Name] = true
				names[prefix+receiverOf(d)+"."+d.Name.Name] = true
				return false
			case *ast.TypeSpec:
				names[prefix+d.Name.Name] = true
			case *ast.ValueSpec:
				for _, name := range d.Names {
					names[prefix+name.Name] = true
				}
			}
			return true
		})
	}
	return names
}

// receiverOf returns the name of a method's type, or nothing for a function.
func receiverOf(f *ast.FuncDecl) string {
	if f.Recv == nil {
		return ""
	}
	for node := range ast.Preorder(f.Recv.List[0].Type) {
		if name, ok := node.(*ast.Ident); ok {
			return name.Name
		}
	}
	return ""
}

// Every dotted word in backquotes is taken for a name in the code, unless it ends like a file's.
// So a package that is renamed fails the test too.
func TestTheFunctionsThatThePagesNameExist(t *testing.T) {
	sources := filesEndingIn(t, ".go")
	declared := declaredNames(t, sources)
	dataFile := regexp.MustCompile(`\.(go|md|json|yaml|txt|key|record|redo|newest)$`)
	for _, page := range []string{"docs/ARCHITECTURE.md", "docs/PROTOCOL.md", "docs/SECRECY.md"} {
		prose := readProse(t, page)
		names := slices.DeleteFunc(captures("`([a-z]+(?:\\.[A-Za-z]\\w*)+)`", prose), dataFile.MatchString)
		if len(names) == 0 {
			t.Errorf("%s names no function", page)
		}
		for _, name := range names {
			if !declared[name] {
				t.Errorf("%s names %s, which does not exist", page, name)
			}
		}
		for _, file := range captures("`([\\w/]+\\.go)`", prose) {
			if !slices.ContainsFunc(sources, func(path string) bool { return strings.HasSuffix("/"+path, "/"+file) }) {
				t.Errorf("%s names %s, which does not exist", page, file)
			}
		}
	}
}

// The lookahead is derived, so a change to any timeout moves it, and many pages quote it.
func TestThePagesQuoteTheDefaultTiming(t *testing.T) {
	s, err := schedule.Derive(spec.Params{StartMS: 1, PeriodMS: 2000}, 120)
	if err != nil {
		t.Fatal(err)
	}
	exact := fmt.Sprintf("one lookahead [%d rounds]", s.Lookahead()/s.Period())
	if !strings.Contains(readProse(t, "docs/PROTOCOL.md"), exact) {
		t.Errorf("docs/PROTOCOL.md should say %q", exact)
	}
	lookahead, worst := s.Lookahead().Round(time.Minute), s.WorstHeight().Round(15*time.Second)
	if s.Span() != time.Minute || lookahead != 6*time.Minute || worst != 255*time.Second {
		t.Errorf("the pages give a block 1 minute, the lookahead just over 6 and the worst height 4¼, "+
			"but they are now %v, %v and %v", s.Span(), s.Lookahead(), s.WorstHeight())
	}
}
