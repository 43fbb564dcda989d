package bias

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/lab/chaos/rig"
)

// A Weakness is a flaw put into the beacon, to show that the attacker works.
type Weakness string

const (
	// Sound is the product, unchanged.
	Sound Weakness = "none"
	// Drop leaves out of a value the dealers that did not reveal.
	Drop Weakness = "drop"
	// Threshold lets f shares open a secret.
	Threshold Weakness = "threshold"
	// Cancel does not check that dealers know their secrets.
	Cancel Weakness = "cancel"
	// Masks lets f values of the mask key lift the mask from the early shares.
	Masks Weakness = "masks"
)

// Controls are the weakened beacons.
var Controls = []Weakness{Drop, Threshold, Cancel, Masks}

// form returns the form of blocks that a weakness needs, or "" for the default.
// A dealer can be dropped only if the block holds that dealer's own shares.
func (w Weakness) form() string {
	if w == Drop {
		return spec.FormRaw
	}
	return ""
}

// A patch changes one line of the product while it is compiled, so the product
// needs no switch for it.
type patch struct{ file, old, new string }

var patches = map[Weakness]patch{
	Threshold: {"internal/crypto/pvss/deal.go", "randomPolynomial(c.threshold,", "randomPolynomial(c.Size()-c.threshold,"},
	Cancel:    {"internal/crypto/pvss/deal.go", `return errors.New("the proof of knowledge is wrong")`, `_ = errors.New("ignored")`},
	// A part's terms cannot be zero, so those beyond the first f cancel in the sum of the honest parts.
	Masks: {"internal/crypto/mask/part.go", "terms[k] = curve.RandomScalar(random)", `
		if f := len(c.Dealers) - c.Quorum; k < f {
			terms[k] = curve.RandomScalar(random)
		} else if terms[k].SetOne(); dealer == f {
			terms[k].SetInt64(int64(1 - c.Quorum))
		}`},
}

// apply returns the patched file of the module in root.
func (p patch) apply(root string) (string, error) {
	source, err := os.ReadFile(filepath.Join(root, p.file))
	if err == nil && strings.Count(string(source), p.old) != 1 {
		err = fmt.Errorf("%s no longer holds %q once; bring the patch in lab/bias up to date", p.file, p.old)
	}
	return strings.Replace(string(source), p.old, p.new, 1), err
}

// overlay writes the patched files beside path, and returns the file that has
// "go build -overlay" use them in place of the originals.
func overlay(ctx context.Context, path string, patches []patch) (string, error) {
	output, err := exec.CommandContext(ctx, "go", "list", "-m", "-f", "{{.Dir}}", "tallyglass.example/tallyglass").Output()
	if err != nil {
		return "", fmt.Errorf("finding the source: %w; run this in the source tree", err)
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return "", err
	}
	root, replace := strings.TrimSpace(string(output)), map[string]string{}
	for i, p := range patches {
		source, err := p.apply(root)
		if err != nil {
			return "", err
		}
		patched := fmt.Sprint(path, ".patched", i)
		if err := os.WriteFile(patched, []byte(source), 0o644); err != nil {
			return "", err
		}
		replace[filepath.Join(root, p.file)] = patched
	}
	return path + ".overlay", rig.WriteJSON(path+".overlay", map[string]any{"Replace": replace})
}

// build compiles the product as a plan needs it, from the module around the working folder.
func (p plan) build(ctx context.Context, path string) error {
	var changes []patch
	if flaw, ok := patches[p.Weakness]; ok { // Drop's flaw is in its referee
		changes = append(changes, flaw)
	}
	if p.Rigged {
		changes = append(changes, riggedOrder)
	}
	if len(changes) == 0 {
		return rig.Build(ctx, path)
	}
	file, err := overlay(ctx, path, changes)
	if err != nil {
		return err
	}
	return rig.Build(ctx, path, "-overlay", file)
}
