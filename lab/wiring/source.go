package main

import (
	"cmp"
	"context"
	_ "embed"
	"encoding/json"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// switches is added to each package of the wiring. Every piece is put behind a switch, so the tests are built only once.
//
//go:embed switches.go.txt
var switches string

// A piece is a statement, or a field of a struct literal.
type piece struct {
	number int    // from 1, since 0 drops nothing
	name   string // has no line number, so that it outlasts edits nearby
	pkg    string
	line   int
}

func packagesOf(pieces []piece) (packages []string) {
	for _, p := range pieces {
		if !slices.Contains(packages, p.pkg) {
			packages = append(packages, p.pkg)
		}
	}
	return packages
}

// A source is the wiring with its switches.
type source struct {
	pieces []piece
	files  map[string]string // by path
}

func readSource(patterns []string) (*source, error) {
	s := &source{files: map[string]string{}}
	for _, pattern := range patterns {
		paths, _ := filepath.Glob(pattern)
		if len(paths) == 0 {
			return nil, fmt.Errorf("no file matches %s; run this from the top of the tree", pattern)
		}
		for _, path := range paths {
			if strings.HasSuffix(path, "_test.go") {
				continue
			}
			if err := s.add(path); err != nil {
				return nil, err
			}
		}
	}
	return s, nil
}

// A file is one that is being given its switches.
type file struct {
	*source
	path, text string
	positions  *token.FileSet
	function   string // that is being read
	insertions []insertion
}

type insertion struct {
	offset int
	text   string
}

func (s *source) add(path string) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	f := &file{source: s, path: filepath.ToSlash(path), text: string(text), positions: token.NewFileSet()}
	tree, err := parser.ParseFile(f.positions, path, text, 0)
	if err != nil {
		return err
	}
	for _, declaration := range tree.Decls {
		if function, ok := declaration.(*ast.FuncDecl); ok {
			f.function = function.Name.Name
			ast.PreorderStack(function, nil, f.visit)
		}
	}
	slices.SortStableFunc(f.insertions, func(a, b insertion) int { return cmp.Compare(b.offset, a.offset) })
	edited := f.text
	for _, in := range f.insertions {
		edited = edited[:in.offset] + in.text + edited[in.offset:]
	}
	s.files[path] = edited
	s.files[filepath.Join(filepath.Dir(path), "wiring_switches.go")] = "package " + tree.Name.Name + "\n" + switches
	return nil
}

func (f *file) visit(node ast.Node, stack []ast.Node) bool {
	switch node := node.(type) {
	case *ast.BlockStmt:
		f.addStatements(node.List)
	case *ast.CaseClause:
		f.addStatements(node.Body)
	case *ast.CommClause:
		f.addStatements(node.Body)
	case *ast.CompositeLit:
		f.addFields(node, stack[len(stack)-1])
	}
	return true
}

func (f *file) addStatements(statements []ast.Stmt) {
	for _, s := range statements {
		if f.droppable(s) {
			firstLine, _, _ := strings.Cut(f.textOf(s), "\n")
			f.wrap(s, fmt.Sprintf("if !wiringDrops(%d) { ", f.addPiece(s, firstLine)), " }")
		}
	}
}

var (
	onlyTells   = regexp.MustCompile(`^(panic|[\w.]*[lL]og\.(Debug|Info|Warn|Error))\(`)
	onlyExplain = []string{"Help", "Short", "Long"} // of metrics and commands
	checksError = regexp.MustCompile(`\berr\b`)
)

// droppable leaves out what the compiler would miss, lines of the log, and the passing on of errors.
func (f *file) droppable(s ast.Stmt) bool {
	switch s := s.(type) {
	case *ast.ExprStmt:
		return !onlyTells.MatchString(f.textOf(s))
	case *ast.AssignStmt:
		return s.Tok != token.DEFINE
	case *ast.IncDecStmt, *ast.SendStmt, *ast.GoStmt, *ast.DeferStmt:
		return true
	case *ast.IfStmt:
		// Other kinds of "if" do nothing but what their own statements do.
		return s.Else == nil && leaves(s.Body) && (s.Init != nil || !checksError.MatchString(f.textOf(s.Cond)))
	}
	return false
}

func leaves(block *ast.BlockStmt) bool {
	return slices.ContainsFunc(block.List, func(s ast.Stmt) bool {
		_, returns := s.(*ast.ReturnStmt)
		_, branches := s.(*ast.BranchStmt)
		return returns || branches
	})
}

func (f *file) addFields(literal *ast.CompositeLit, parent ast.Node) {
	switch literal.Type.(type) {
	case nil, *ast.MapType, *ast.ArrayType:
		return
	}
	var whole ast.Node = literal
	if address, ok := parent.(*ast.UnaryExpr); ok {
		whole = address
	}
	first, names := len(f.pieces)+1, ""
	for _, element := range literal.Elts {
		if field, ok := element.(*ast.KeyValueExpr); ok && !slices.Contains(onlyExplain, f.textOf(field.Key)) {
			f.addPiece(field, f.textOf(literal.Type)+"{"+f.textOf(field.Key)+"}")
			names += fmt.Sprintf(", %q", f.textOf(field.Key))
		}
	}
	if names != "" {
		f.wrap(whole, "wiringDropsField(", fmt.Sprintf(", %d%s)", first, names))
	}
}

func (f *file) addPiece(node ast.Node, what string) (number int) {
	base := fmt.Sprintf("%s %s: %s", f.path, f.function, strings.TrimSpace(fmt.Sprintf("%.70s", what)))
	name := base
	for n := 2; slices.ContainsFunc(f.pieces, func(p piece) bool { return p.name == name }); n++ {
		name = fmt.Sprintf("%s #%d", base, n)
	}
	f.pieces = append(f.pieces, piece{len(f.pieces) + 1, name, path.Dir(f.path), f.positions.Position(node.Pos()).Line})
	return len(f.pieces)
}

// wrap is called for outer nodes first. Of two insertions at one offset, the later in the list ends up on the left.
func (f *file) wrap(node ast.Node, before, after string) {
	f.insertions = slices.Insert(f.insertions, 0, insertion{f.offset(node.Pos()), before})
	f.insertions = append(f.insertions, insertion{f.offset(node.End()), after})
}

func (f *file) offset(p token.Pos) int      { return f.positions.Position(p).Offset }
func (f *file) textOf(node ast.Node) string { return f.text[f.offset(node.Pos()):f.offset(node.End())] }

// build makes each package's test program in dir. The tree itself is not changed.
func (s *source) build(ctx context.Context, dir string) error {
	scratch, err := os.MkdirTemp("", "wiring")
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch)
	replace := map[string]string{}
	for path, text := range s.files {
		replace[path] = filepath.Join(scratch, fmt.Sprint(len(replace), ".go"))
		if err := os.WriteFile(replace[path], []byte(text), 0o600); err != nil {
			return err
		}
	}
	overlay := filepath.Join(scratch, "overlay.json")
	data, _ := json.Marshal(map[string]any{"Replace": replace}) // strings always encode
	if err := os.WriteFile(overlay, data, 0o600); err != nil {
		return err
	}
	for _, pkg := range packagesOf(s.pieces) {
		cmd := exec.CommandContext(ctx, "go", "test", "-c", "-vet=off", "-ldflags=-s", "-overlay", overlay,
			"-o", programOf(dir, pkg), "./"+pkg)
		if out, err := cmd.CombinedOutput(); err != nil {
			return fmt.Errorf("building the tests of %s: %w\n%s", pkg, err, out)
		}
	}
	return nil
}

func programOf(dir, pkg string) string {
	path, _ := filepath.Abs(filepath.Join(dir, strings.ReplaceAll(pkg, "/", "-")+".test"))
	return path
}
