package tallyglass_test

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

const maxColumns = 120

// eachProductFile calls check with every source file of the product. Tests and their helpers are left out.
func eachProductFile(t *testing.T, check func(path, source string)) {
	visit := func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") {
			return err
		}
		if strings.HasSuffix(path, "_test.go") || strings.Contains(path, "testkit") {
			return nil
		}
		source, err := os.ReadFile(path)
		if err == nil {
			check(path, string(source))
		}
		return err
	}
	for _, root := range []string{"beacon", "client", "draw", "ticket", "game", "lock", "examples", "internal", "cmd/tallyglass"} {
		if err := filepath.WalkDir(root, visit); err != nil {
			t.Fatal(err)
		}
	}
}

// changesState reports whether the statement in the header of an if or a switch does more than declare
// variables for it. A reader who skims the conditions would miss such a step.
func changesState(header ast.Stmt) bool {
	if header == nil {
		return false
	}
	assignment, ok := header.(*ast.AssignStmt)
	if !ok || assignment.Tok != token.DEFINE {
		return true
	}
	received, ok := assignment.Rhs[0].(*ast.UnaryExpr)
	return ok && received.Op == token.ARROW
}

func isAnd(e ast.Expr) bool {
	binary, ok := e.(*ast.BinaryExpr)
	return ok && binary.Op == token.LAND
}

// flaw says what makes a node hard to read, or "" if nothing does.
func flaw(node ast.Node) string {
	var header ast.Stmt
	switch node := node.(type) {
	case *ast.IfStmt:
		header = node.Init
	case *ast.SwitchStmt:
		header = node.Init
	case *ast.TypeSwitchStmt:
		header = node.Init
	case *ast.BinaryExpr:
		if node.Op == token.LOR && (isAnd(node.X) || isAnd(node.Y)) {
			return "&& and || are mixed without brackets"
		}
	}
	if changesState(header) {
		return "a change of state is hidden in a header: give it a line of its own"
	}
	return ""
}

func TestStatementsArePlain(t *testing.T) {
	eachProductFile(t, func(path, source string) {
		files := token.NewFileSet()
		file, err := parser.ParseFile(files, path, source, parser.SkipObjectResolution)
		if err != nil {
			t.Fatal(err)
		}
		for node := range ast.Preorder(file) {
			if what := flaw(node); what != "" {
				t.Errorf("%s: %s", files.Position(node.Pos()), what)
			}
		}
	})
}

// A tab counts as one column, as it does for most Go linters.
func TestLinesAreShort(t *testing.T) {
	eachProductFile(t, func(path, source string) {
		for i, line := range strings.Split(source, "\n") {
			if columns := len([]rune(line)); columns > maxColumns {
				t.Errorf("%s:%d: %d columns: split the step", path, i+1, columns)
			}
		}
	})
}
