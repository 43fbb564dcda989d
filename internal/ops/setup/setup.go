// Package setup prepares a machine for a member or a mirror: its user, folders, settings and systemd unit.
// Every step may be repeated, and none touches keys, history or a unit that are there already.
package setup

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"tallyglass.example/tallyglass/deploy"
	"tallyglass.example/tallyglass/internal/sys/durable"
)

// A Site is one server on a machine.
type Site struct {
	// Root, if set, stands for "/". The server then belongs to the present user, and systemd is not told of it.
	Root  string
	Role  string // "member", "mirror" or "keeper"
	Draws bool   // it serves the chain for draws, and so has folders, ports and a unit of its own

	uid, gid int
}

// Suffix ends the names that differ between the two chains.
func (s *Site) Suffix() string {
	if s.Draws {
		return "-draws"
	}
	return ""
}

// User returns the name of the user that runs the server.
func (s *Site) User() string { return strings.TrimSuffix("tallyglass-"+s.Role, "-member") }

// Unit returns the name of its systemd unit.
func (s *Site) Unit() string { return "tallyglass-" + s.Role + s.Suffix() }

// Etc returns the path of a file beside its settings.
func (s *Site) Etc(name string) string {
	return filepath.Join(s.Root, "/etc/tallyglass"+s.Suffix(), name)
}

// SettingsPath returns the path of its settings.
func (s *Site) SettingsPath() string { return s.Etc("tallyglass.toml") }

// Home returns the only folder in which the server may write.
func (s *Site) Home() string { return filepath.Join(s.Root, "/var/lib", s.User()+s.Suffix()) }

// Prepare makes the user, the folders and the unit.
func (s *Site) Prepare() error {
	if err := s.findUser(); err != nil {
		return err
	}
	err := errors.Join(os.MkdirAll(filepath.Dir(s.UnitPath()), 0o755), durable.MkdirAll(s.Etc("")),
		os.Chmod(s.Etc(""), 0o755), s.MakeOwn(s.Home()))
	if err != nil {
		return err
	} else if s.IsPackaged() {
		return s.reloadSystemd() // the operator may have moved a unit out of its way
	}
	if exists, err := durable.Exists(s.UnitPath()); exists || err != nil { // the operator may have added to it
		return err
	}
	return s.tellSystemd(s.UnitPath(), s.shippedUnit())
}

func (s *Site) shippedUnit() string {
	return strings.NewReplacer(
		"/etc/tallyglass/", "/etc/tallyglass"+s.Suffix()+"/",
		"StateDirectory="+s.User(), "StateDirectory="+s.User()+s.Suffix(),
	).Replace(shipped("systemd/tallyglass-" + s.Role + ".service"))
}

// IsPackaged reports whether a package has brought its unit. One at UnitPath would hide that, and miss its upgrades.
func (s *Site) IsPackaged() bool {
	_, err := os.Stat(filepath.Join(s.Root, "/usr/lib/systemd/system", s.Unit()+".service"))
	return err == nil
}

// HasShippedUnit reports whether its unit is the package's, or with no package as this release would write it.
func (s *Site) HasShippedUnit() bool {
	unit, err := os.ReadFile(s.UnitPath())
	if s.IsPackaged() {
		return errors.Is(err, fs.ErrNotExist)
	}
	return string(unit) == s.shippedUnit()
}

// Grant lets the unit write in a folder outside its home, for one of its settings. The site must be prepared.
func (s *Site) Grant(setting, dir string) error {
	return s.Extend(setting, fmt.Sprintf("ReadWritePaths=%q", strings.ReplaceAll(dir, "%", "%%")))
}

// Extend adds a line to the unit, for one of its settings.
func (s *Site) Extend(setting, line string) error {
	additions := s.UnitPath() + ".d"
	if err := os.MkdirAll(additions, 0o755); err != nil {
		return err
	}
	return s.tellSystemd(filepath.Join(additions, setting+".conf"), "[Service]\n"+line+"\n")
}

// UnitPath returns the path of its systemd unit.
func (s *Site) UnitPath() string {
	return filepath.Join(s.Root, "/etc/systemd/system", s.Unit()+".service")
}

// MakeOwn gives the server a folder.
// It leaves the owner of a folder that holds anything, since a slip could name one such as /var.
func (s *Site) MakeOwn(dir string) error {
	if err := errors.Join(os.MkdirAll(filepath.Dir(dir), 0o755), durable.MkdirAll(dir)); err != nil {
		return err
	}
	entries, err := os.ReadDir(dir)
	if err != nil || slices.ContainsFunc(entries, func(e fs.DirEntry) bool { return e.Name() != "lost+found" }) {
		return err
	}
	return os.Chown(dir, s.uid, s.gid)
}

func (s *Site) tellSystemd(path, text string) error {
	if err := durable.Publish(path, []byte(text)); err != nil {
		return err
	}
	return s.reloadSystemd()
}

func (s *Site) reloadSystemd() error {
	if _, err := os.Stat("/run/systemd/system"); s.Root != "" || err != nil { // as when an image is being built
		return nil
	}
	return run("systemctl", "daemon-reload")
}

func (s *Site) findUser() error {
	if s.Root != "" {
		s.uid, s.gid = -1, -1 // which change no owner
		return nil
	} else if os.Geteuid() != 0 {
		return errors.New("run this as root, or give --root a folder to try it in")
	}
	found, err := user.Lookup(s.User())
	if errors.As(err, new(user.UnknownUserError)) {
		err = run("useradd", "--system", "--home-dir", s.Home(), "--shell", "/usr/sbin/nologin", s.User())
		if err == nil {
			found, err = user.Lookup(s.User())
		}
	}
	if err != nil {
		return err
	}
	s.uid, _ = strconv.Atoi(found.Uid) // they are numbers wherever there is a root
	s.gid, _ = strconv.Atoi(found.Gid)
	return nil
}

// Entrust writes a file that only the server's user may read.
func (s *Site) Entrust(path string, data []byte) error {
	temp := path + ".new" // so that a running server never meets it with another owner
	if err := durable.Replace(temp, data, 0o600); err != nil {
		return err
	}
	if err := os.Chown(temp, s.uid, s.gid); err != nil {
		return err
	}
	return durable.Rename(temp, path)
}

func run(program string, args ...string) error {
	if out, err := exec.Command(program, args...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s %s: %w: %s", program, strings.Join(args, " "), err, out)
	}
	return nil
}

func shipped(name string) string {
	data, err := fs.ReadFile(deploy.Files, name)
	if err != nil {
		panic(err) // it is part of the program
	}
	return string(data)
}
