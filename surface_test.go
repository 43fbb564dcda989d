package tallyglass_test

import (
	"bytes"
	"go/importer"
	"go/token"
	"go/types"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

var publicPackages = []string{"beacon", "client", "draw", "ticket", "game", "lock"}

// exports returns the type of each name that an importer of a package can use.
// Methods and fields are named Type.Name.
func exports(t *testing.T, pkg string) map[string]string {
	open := func(string) (io.ReadCloser, error) {
		return os.Open(list(t, "-export", "-f", "{{.Export}}", "./"+pkg)[0])
	}
	checked, err := importer.ForCompiler(token.NewFileSet(), "gc", open).Import(module + pkg)
	if err != nil {
		t.Fatal(err)
	}
	found := map[string]string{}
	for _, name := range checked.Scope().Names() {
		object := checked.Scope().Lookup(name)
		if !object.Exported() {
			continue
		}
		found[name] = types.Unalias(object.Type()).String()
		if _, isType := object.(*types.TypeName); !isType {
			continue
		}
		for method := range types.NewMethodSet(types.NewPointer(object.Type())).Methods() {
			if method.Obj().Exported() {
				found[name+"."+method.Obj().Name()] = method.Type().String()
			}
		}
		fields, isStruct := object.Type().Underlying().(*types.Struct)
		if !isStruct {
			found[name] += " " + object.Type().Underlying().String()
			continue
		}
		for field := range fields.Fields() {
			if field.Exported() || field.Embedded() {
				found[name+"."+field.Name()] = field.Type().String()
			}
		}
	}
	return found
}

func TestPublicPackagesShowNoInternalType(t *testing.T) {
	for _, pkg := range publicPackages {
		for name, kind := range exports(t, pkg) {
			if strings.Contains(kind, "/internal/") {
				t.Errorf("%s.%s shows an internal type: %s", pkg, name, kind)
			}
		}
	}
}

// Every name of beacon is a promise, so adding or removing one must be a decision.
func TestBeaconExportsOnlyWhatIsListed(t *testing.T) {
	const path = "beacon/testdata/exports.txt"
	text, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	listed, found := strings.Fields(string(text)), exports(t, "beacon")
	for name := range found {
		if !slices.Contains(listed, name) {
			t.Errorf("beacon.%s is new; if readers need it, add it to %s", name, path)
		}
	}
	for _, name := range listed {
		if found[name] == "" {
			t.Errorf("beacon.%s is gone, which breaks readers' programs", name)
		}
	}
}

// A program names the source file of every function that it links, inlined or not.
func TestAReaderLinksNoneOfOurOwnArithmetic(t *testing.T) {
	source := "package main\n\nimport \"fmt\"\n"
	var uses []string
	for _, pkg := range publicPackages {
		source += "import \"" + module + pkg + "\"\n"
		for name, kind := range exports(t, pkg) {
			if use := useOf(pkg, name, kind); use != "" {
				uses = append(uses, use)
			}
		}
	}
	source += "func main() { fmt.Println(" + strings.Join(uses, ", ") + ") }\n"
	dir := t.TempDir()
	main, binary := filepath.Join(dir, "main.go"), filepath.Join(dir, "reader")
	if err := os.WriteFile(main, []byte(source), 0o600); err != nil {
		t.Fatal(err)
	}
	if said, err := exec.Command("go", "build", "-ldflags=-s -w", "-o", binary, main).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, said)
	}
	program, err := os.ReadFile(binary)
	if err != nil {
		t.Fatal(err)
	}
	const crypto = "internal/crypto/"
	for file, wanted := range map[string]bool{
		"pvss/check.go": true, "curve/curve.go": true, // or the test would be looking at nothing
		"curve/batch.go": false, "curve/few.go": false, "curve/table.go": false, "curve/hints.go": false,
		"curve/fixed.go": false, "curve/buckets.go": false, "curve/ladder.go": false, "curve/roots.go": false,
	} {
		if _, err := os.Stat(crypto + file); err != nil {
			t.Error(err)
		}
		if linked := bytes.Contains(program, []byte(crypto+file)); linked != wanted {
			t.Errorf("a reader links %s: %v, want %v", file, linked, wanted)
		}
	}
}

// useOf returns an expression that makes the linker keep a function or a method,
// or nothing if the name is neither.
func useOf(pkg, name, kind string) string {
	if !strings.HasPrefix(kind, "func(") {
		return ""
	}
	if receiver, method, isMethod := strings.Cut(name, "."); isMethod {
		return "(*" + pkg + "." + receiver + ")." + method
	}
	return pkg + "." + name
}
