package ceremony

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"

	"tallyglass.example/tallyglass/internal/member/keyfolder"
	"tallyglass.example/tallyglass/internal/spec"
)

// PeersFile returns the peers file for addresses given by member number.
func PeersFile(chain *spec.Chain, addresses []string) []byte {
	byName := map[string]string{}
	for i, m := range chain.Members {
		byName[m.Name] = addresses[i]
	}
	return keyfolder.Indented(byName)
}

// ReadPeers reads a peers file, a JSON object from members' names to their host:port. It may lack
// some members and name others, since members join and leave, and one end of a link is enough to dial it.
func ReadPeers(path string) (map[string]string, error) {
	data, err := keyfolder.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var byName map[string]string
	if json.Unmarshal(data, &byName) != nil || len(byName) == 0 {
		return nil, fmt.Errorf(`%s is not a peers file, which is like {"name": "host:port", ...}`, path)
	}
	for _, name := range slices.Sorted(maps.Keys(byName)) {
		if err := errors.Join(spec.CheckName(name), keyfolder.CheckAddress(byName[name])); err != nil {
			return nil, fmt.Errorf("%s: %q: %w", path, name, err)
		}
	}
	return byName, nil
}

// checkDistinct catches a copied address at the ceremony. ReadPeers does not,
// since a running member should not be stopped by one stale entry.
func checkDistinct(chain *spec.Chain, addresses []string) error {
	for i, address := range addresses {
		if first := slices.Index(addresses, address); first != i {
			return fmt.Errorf("%s and %s both have the address %s", chain.Members[first].Name, chain.Members[i].Name, address)
		}
	}
	return nil
}
