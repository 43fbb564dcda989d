package mirror

import (
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"
	"sync"

	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/sys/durable"
)

// marks name the upstreams that have ended the mirror, or a restart would make it sure of a forgery again. Earlier
// releases took history without confirmations, and listed there who had been silent. Each of those can end it alone.
type marks struct {
	path string

	mu    sync.Mutex
	byURL map[string]mark
}

type mark struct {
	Contradicted bool `json:"contradicted"`
}

// loadMarks fails if one of the upstreams has contradicted the folder.
func (c Config) loadMarks() (*marks, error) {
	m := &marks{path: filepath.Join(c.Dir, "unheard.json")}
	data, err := durable.Read(m.path)
	if err != nil {
		return nil, err
	}
	damaged := data != nil && json.Unmarshal(data, &m.byURL) != nil
	if damaged || m.byURL == nil {
		m.byURL = map[string]mark{}
	}
	for _, u := range c.Upstreams {
		if damaged { // any of them may have been listed
			m.byURL[u.URL] = mark{}
		}
		if m.byURL[u.URL].Contradicted {
			return nil, contradiction(u.URL)
		}
	}
	return m, nil
}

func contradiction(url string) error {
	return fmt.Errorf("this mirror may hold forged rounds: %w: %s proves another history than its folder holds; ask the "+
		"members' operators which is true, leave out the upstreams that have the other, and empty the folder if that "+
		"upstream is right", spec.ErrConflict, url)
}

func (m *marks) isOwedASay(url string) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	_, listed := m.byURL[url]
	return listed
}

// noteAgreement is for an upstream whose lineage fits the folder.
func (m *marks) noteAgreement(url string) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if mark, listed := m.byURL[url]; !listed || mark.Contradicted {
		return nil
	}
	delete(m.byURL, url)
	return m.save()
}

func (m *marks) noteContradiction(urls []string) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, url := range urls {
		m.byURL[url] = mark{Contradicted: true}
	}
	return errors.Join(contradiction(urls[len(urls)-1]), m.save())
}

func (m *marks) save() error {
	if m.path == "" {
		return nil // a relay's history ends with it
	}
	data, _ := json.Marshal(m.byURL) // it holds only strings and truth values
	return durable.UnlessDamage(durable.Replace(m.path, data, 0o644))
}
