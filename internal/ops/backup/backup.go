// Package backup saves a member's node keys, brings them back, and destroys the copies that are done with.
//
// A backup is a tar file of the seeds alone. Nothing else is ever taken out of one, so even an archive
// of a whole key folder cannot bring back a signing record.
package backup

import (
	"archive/tar"
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"time"

	"tallyglass.example/tallyglass/internal/member/keyfolder"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/sys/durable"
)

// Seeds are sets of node keys, by their folder within the key folder: "." or "renewed/NAME".
type Seeds map[string]keyfolder.NodeSeed

// Paths returns the names of their files in a backup, in order.
func (s Seeds) Paths() (paths []string) {
	for _, folder := range slices.Sorted(maps.Keys(s)) {
		paths = append(paths, pathOf(folder))
	}
	return paths
}

// has looks in every folder, since an operator may have moved the keys to another.
func (s Seeds) has(seed keyfolder.NodeSeed) bool {
	return slices.Contains(slices.Collect(maps.Values(s)), seed)
}

func (s Seeds) any(test func(keyfolder.NodeSeed) bool) bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(s)), test)
}

func pathOf(folder string) string { return path.Join("keys", folder, "secret.key") }

var (
	seedPath = regexp.MustCompile(`(?s)^(.*/)?keys/(renewed/[^/]+/)?secret\.key$`)
	// memberFile matches what else a member writes in its key folder, with any copy.
	memberFile = regexp.MustCompile(`(^|/)keys/(pending/(protocol|heights/(commit|\d+/log)|blocks/` +
		`(tip|lineage|contradicted|unconfirmed|(seals|openings|commitments|shares|claims)((\.spare)?/\d+)?))|` +
		`(renewed/[^/]+/|\.[^/]+/)?(public\.json|signing\.record|genesis\.verified|addresses|witnessed|handing-on|` +
		`unfinished-card|resumed-at-\d+|\.tmp-\w+))(\.(\d+|tmp|spare|index|redo|newest|given-up|unreadable(-\d+)?))*$`)
	// heightFile matches the place of a member's work on a height, which ends in a checksum.
	heightFile  = regexp.MustCompile(`(^|/)keys/pending/heights/\d+/[^/]+$`)
	requestFile = regexp.MustCompile(`(^|/)keys/requests/[^/]+$`)
	// halfMade matches the keys that a killed renewal has left, which can never get a seat.
	halfMade = regexp.MustCompile(`(^|/)keys/\.[^/]+/secret\.key$`)
)

// Held reads and checks the keys in a key folder. With an error, it returns those that are sound.
func Held(dir string) (Seeds, error) {
	if _, err := os.Stat(dir); err != nil {
		return nil, fmt.Errorf("%w; name the member's folder of keys", err)
	}
	folders, err := keyfolder.SeedFolders(dir)
	seeds := Seeds{}
	for _, folder := range folders {
		within, _ := filepath.Rel(dir, folder) // it lies there
		if seed, failure := keyfolder.LoadNodeSeed(folder); failure != nil {
			err = errors.Join(err, failure)
		} else {
			seeds[filepath.ToSlash(within)] = seed
		}
	}
	return seeds, err
}

type contents struct {
	seeds Seeds
	label string
	// strays are the names of the files that no member writes in its key folder, or that hold some other secret.
	strays []string
}

// read reads and checks the keys in a backup. It refuses an archive of key folders that differ.
func read(file string) (contents, error) {
	data, err := keyfolder.ReadFile(file)
	if err != nil {
		return contents{}, err
	}
	unread := bytes.NewBuffer(data)
	saved, archive := contents{seeds: Seeds{}}, tar.NewReader(unread)
	homes, isMixed := map[string]Seeds{}, false // by the path before "keys/"
	// Without its closing zeros, an archive that was cut between two files would pass for whole.
	for isWhole := bytes.HasSuffix(data, make([]byte, 1024)); isWhole; {
		header, err := archive.Next()
		if err == io.EOF && len(homes) > 0 {
			if len(bytes.Trim(unread.Bytes(), "\x00")) > 0 {
				return contents{}, fmt.Errorf("%s goes on after the end of its archive, as joined ones do; "+
					"give each archive by itself", file)
			}
			for _, seeds := range homes {
				if isMixed || !maps.Equal(seeds, saved.seeds) {
					return contents{}, fmt.Errorf("%s holds key folders that differ, as those of two chains do; "+
						"unpack it, and make one archive of each with: tar -cf NAME.tar -C FOLDER keys", file)
				}
			}
			return saved, nil
		} else if err != nil {
			break
		}
		name := path.Clean(header.Name)
		if found := seedPath.FindStringSubmatch(name); found != nil {
			content, _ := io.ReadAll(io.LimitReader(archive, 1<<10)) // a short one does not parse
			home, folder := found[1], path.Clean(found[2])
			earlier, isRepeated := saved.seeds[folder]
			saved.seeds[folder], isWhole = keyfolder.ParseNodeSeed(content)
			isMixed = isMixed || (isRepeated && earlier != saved.seeds[folder])
			if homes[home] == nil {
				homes[home] = Seeds{}
			}
			homes[home][folder], saved.label = saved.seeds[folder], header.PAXRecords[labelRecord]
		} else if header.Size > 0 && isStray(name, archive) {
			saved.strays = append(saved.strays, name)
		}
	}
	return contents{}, fmt.Errorf("%s is damaged, or is no backup of node keys", file)
}

func isStray(name string, file io.Reader) bool {
	content, _ := io.ReadAll(file) // one that is cut short ends the archive too
	_, unsummed := durable.StripChecksum(content)
	_, noRenewal := spec.ParseRenewal(content)
	_, noMotion := spec.ParseMotion(content)
	isMembers := memberFile.MatchString(name) || (heightFile.MatchString(name) && unsummed == nil) ||
		(requestFile.MatchString(name) && (noRenewal == nil || noMotion == nil))
	return !halfMade.MatchString(name) && (!isMembers || keyfolder.HasSecret(content))
}

// Write saves all the keys of a key folder in a new file, and reads that back.
// If the member has lost keys that it will need, it saves the others, and then fails.
func (m Member) Write(file string) (Seeds, error) {
	seeds, err := Held(m.Dir)
	if err != nil {
		return nil, err
	} else if len(seeds) == 0 {
		return nil, fmt.Errorf("%s holds no keys; mount its disk, or name the member's folder of keys", m.Dir)
	}
	var data bytes.Buffer
	archive, records := tar.NewWriter(&data), map[string]string{labelRecord: m.label(seeds)}
	for _, folder := range slices.Sorted(maps.Keys(seeds)) {
		content := seeds[folder].File()
		archive.WriteHeader(&tar.Header{
			Name: pathOf(folder), Mode: 0o600, Size: int64(len(content)), ModTime: time.Now(), PAXRecords: records,
		})
		archive.Write(content)
	}
	if err := archive.Close(); err != nil {
		return nil, err
	}
	if err := durable.CreateSecret(file, data.Bytes()); errors.Is(err, fs.ErrExist) {
		return nil, fmt.Errorf("%s exists, and a backup is never overwritten; choose another name", file)
	} else if err != nil {
		return nil, err
	}
	return m.Check(file)
}

// Check fails unless a backup is sound, and holds all the keys that the member has or is about to need.
// It returns the backup's.
func (m Member) Check(file string) (Seeds, error) {
	saved, err := m.ReadOwn(file)
	if err != nil && !errors.Is(err, ErrNoSeat) { // the member's own keys settle that
		return nil, err
	}
	held, err := Held(m.Dir)
	if err != nil {
		return nil, err
	} else if len(held) == 0 {
		return nil, fmt.Errorf("%s is sound, but %s holds no keys to compare it with", file, m.Dir)
	}
	for folder, seed := range held {
		if !saved.has(seed) {
			return nil, fmt.Errorf("%s lacks the keys in %s; make a new backup", file, filepath.Join(m.Dir, folder))
		}
	}
	if err := m.checkRenewals(saved); err != nil {
		return nil, fmt.Errorf("%s holds the keys in %s, but %w", file, m.Dir, err)
	}
	return saved, nil
}
