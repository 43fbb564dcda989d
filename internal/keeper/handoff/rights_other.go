//go:build !linux

package handoff

// rights passes nothing, since only Linux has keepers.
func rights(int) []byte { return nil }
