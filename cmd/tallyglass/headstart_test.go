package main

import (
	"os"
	"path/filepath"
	"testing"

	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

func TestTheHeadStartIsOnUnlessTheSettingsSayOtherwise(t *testing.T) {
	file := filepath.Join(t.TempDir(), "t.toml")
	chaintest.Must(0, os.WriteFile(file, []byte("[member]\nno-head-start = true"), 0o600))
	if chaintest.Must(memberSettings("")).NoHeadStart || !chaintest.Must(memberSettings(file)).NoHeadStart {
		t.Error("the setting has no effect, or is set by default")
	}
}
