package api

import (
	"cmp"
	"maps"
	"slices"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"

	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// TestTheDescriptionIsTrue checks the answers. This checks that the table and
// the description have the same paths, parameters and caching.
func TestTheRoutesAreTheDescribedOnes(t *testing.T) {
	described := chaintest.Must(openapi3.NewLoader().LoadFromFile("../../docs/openapi.yaml")).Paths.Map()
	for _, r := range routes {
		item := described[r.path]
		if item == nil {
			t.Errorf("%s is served, but is not in openapi.yaml", r.path)
			continue
		}
		delete(described, r.path)
		operation := cmp.Or(item.Get, item.Post)
		var listed parameters
		for _, p := range operation.Parameters {
			if p.Value.In != openapi3.ParameterInQuery {
				continue
			}
			bit, known := parameterNames[p.Value.Name]
			if !known {
				t.Errorf("%s: no route takes the parameter %s", r.path, p.Value.Name)
			}
			listed |= bit
		}
		if taken := r.parameters &^ uncheckedParameters; listed != taken {
			t.Errorf("%s takes the parameters %04b, but openapi.yaml lists %04b", r.path, taken, listed)
		}
		_, tagged := cmp.Or(operation.Responses.Status(200), operation.Responses.Status(202)).Value.Headers["ETag"]
		if tagged != (r.caching != noStore) {
			t.Errorf("%s: the table and openapi.yaml differ on whether a cache may keep it", r.path)
		}
	}
	if len(described) > 0 {
		t.Errorf("openapi.yaml has paths that are not served: %v", slices.Sorted(maps.Keys(described)))
	}
}
