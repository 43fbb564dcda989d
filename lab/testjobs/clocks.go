package main

import (
	"go/ast"
	"go/build"
	"go/parser"
	"go/token"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

var (
	// realTime matches what shows that code may wait for, or read, the real clock.
	realTime = regexp.MustCompile(`^(time\.(Now|Since|Until|Sleep|After|AfterFunc|Tick|NewTimer|NewTicker)|` +
		`context\.With(Timeout|Deadline)\w*|(net|http|httptest|tls|exec|testscript)\.\w+)$`)
	testName = regexp.MustCompile(`^(Test|Fuzz|Example)`)
)

// A graph lists the names that each declaration mentions. It knows no types, so methods of one name count as one.
type graph map[string][]string

// read adds the declarations in some files, and returns the tests among them.
// Those of a helper package, which others name as prefix+Name, are added under such names.
func (g graph) read(pattern, prefix string) (tests []string, err error) {
	sources, err := filepath.Glob(pattern)
	if err != nil {
		return nil, err
	}
	for _, source := range sources {
		file, err := parser.ParseFile(token.NewFileSet(), source, nil, parser.SkipObjectResolution)
		if err != nil {
			return nil, err
		}
		ast.Inspect(file, func(node ast.Node) bool {
			switch d := node.(type) {
			case *ast.FuncDecl:
				name := d.Name.Name
				if d.Recv != nil {
					name = "." + name
				}
				if testName.MatchString(name) && name != "TestMain" {
					tests = append(tests, name)
				}
				g[prefix+name] = append(g[prefix+name], mentions(file, d, prefix)...)
				return false
			case *ast.ValueSpec:
				for _, name := range d.Names {
					g[prefix+name.Name] = append(g[prefix+name.Name], mentions(file, d, prefix)...)
				}
				return false
			}
			return true
		})
	}
	return tests, nil
}

// mentions lists x for each identifier, x.y for each name from a package, and .y for each field or method.
func mentions(file *ast.File, declaration ast.Node, prefix string) (names []string) {
	selected := map[*ast.Ident]bool{}
	ast.Inspect(declaration, func(node ast.Node) bool {
		switch n := node.(type) {
		case *ast.SelectorExpr:
			selected[n.Sel] = true
			names = append(names, prefix+"."+n.Sel.Name)
			if x, ok := n.X.(*ast.Ident); ok && imports(file, x.Name) {
				names = append(names, x.Name+"."+n.Sel.Name)
			}
		case *ast.Ident:
			if !selected[n] {
				names = append(names, prefix+n.Name)
			}
		}
		return true
	})
	return names
}

func imports(file *ast.File, name string) bool {
	return slices.ContainsFunc(file.Imports, func(i *ast.ImportSpec) bool {
		return path.Base(strings.Trim(i.Path.Value, `"`)) == name
	})
}

// reach lists what a test mentions, itself or through its helpers.
func (g graph) reach(test string, throughMethods bool) []string {
	names, seen := []string{test}, map[string]bool{test: true}
	for i := 0; i < len(names); i++ {
		for _, name := range g[names[i]] {
			method := strings.HasPrefix(name, ".") || strings.Contains(name, "..")
			if !seen[name] && (throughMethods || !method) {
				seen[name] = true
				names = append(names, name)
			}
		}
	}
	return names
}

// fake reports whether a test enters a bubble of testing/synctest. Methods are not followed, since a wrong yes
// would leave a test on the real clock without cores.
func (g graph) fake(test string) bool { return slices.Contains(g.reach(test, false), "synctest.Test") }

// waits reports whether a test shows any sign of real time. A wrong yes only makes CI slower.
func (g graph) waits(test string) bool {
	return slices.ContainsFunc(g.reach(test, true), realTime.MatchString)
}

// mayFake reports whether a test could enter such a bubble, by any way.
func (g graph) mayFake(test string) bool {
	return slices.Contains(g.reach(test, true), "synctest.Test")
}

// reachesOut reports whether a folder's package, apart from its tests, uses the network or starts programs.
func reachesOut(folder string) (bool, error) {
	p, err := build.ImportDir(folder, 0)
	outward := func(name string) bool { return name == "net" || name == "net/http" || name == "os/exec" }
	return slices.ContainsFunc(p.Imports, outward), err
}
