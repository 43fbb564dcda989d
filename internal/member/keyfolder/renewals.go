package keyfolder

import (
	"fmt"
	"path/filepath"

	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/sys/durable"
)

// Renewals returns those that were handed in at a key folder, by their files' paths. It passes over
// damaged files, as the member does. With an error there may be more.
func Renewals(dir string) (map[string]spec.Renewal, error) {
	renewals := map[string]spec.Renewal{}
	entries, err := durable.List(RequestsPath(dir))
	for _, e := range entries {
		path := filepath.Join(RequestsPath(dir), e.Name())
		if e.IsDir() || filepath.Ext(path) != ".json" {
			continue
		}
		if data, failure := ReadFile(path); failure != nil {
			err = failure
		} else if r, damage := spec.ParseRenewal(data); damage == nil {
			renewals[path] = *r
		}
	}
	return renewals, err
}

// FolderName returns what the folder of a renewal's keys is called.
func FolderName(r spec.Renewal) string {
	return fmt.Sprintf("%v-%.8s", r.Member.Version, r.Member.ID(r.Chain).String())
}

// VersionOf returns the version in a folder's name, if that is from [FolderName].
func VersionOf(folder string) (v spec.KeyVersion, ok bool) {
	_, err := fmt.Sscanf(filepath.Base(folder), "%d.%d-", &v.Term, &v.Level)
	return v, err == nil
}
