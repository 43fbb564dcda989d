package main

import (
	"path/filepath"

	"tallyglass.example/tallyglass/internal/ops/setup"
)

// grantFolders lets a unit write in those of its server's folders that lie outside its home, by name or through a link.
// It goes by the settings at every run, since the unit may be new while they are old.
func grantFolders(site *setup.Site, folders map[string]string) error {
	home, err := filepath.EvalSymlinks(site.Home())
	if err != nil {
		return err
	}
	for setting, dir := range folders {
		if !isWithin(site.Home(), dir) { // a link in its home may be the server's own work, and so gives it no folder
			if err := site.MakeOwn(dir); err != nil {
				return err
			}
		}
		if target, absent := filepath.EvalSymlinks(dir); absent == nil && !isWithin(home, target) {
			if err := site.Grant(setting, target); err != nil {
				return err
			}
		}
	}
	return nil
}

func isWithin(parent, path string) bool {
	within, _ := filepath.Rel(parent, path) // which is empty if there is none
	return filepath.IsLocal(within)
}
