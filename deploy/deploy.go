// Package deploy holds the files that "tallyglass setup" installs, so that the program alone is a whole release.
package deploy

import "embed"

// Files are the example settings and the systemd units.
//
//go:embed tallyglass.toml systemd/*.service
var Files embed.FS
