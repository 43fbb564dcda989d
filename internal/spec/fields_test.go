package spec

import (
	"reflect"
	"strings"
	"testing"
)

// These tests find the fields by reflection, so they fail when one is added to a type and left out of its hash.
// A server could give such a field any value, and every check would pass.

// eachField calls visit with every field of v that holds data. Of a list, it takes the last entry.
func eachField(name string, v reflect.Value, visit func(name string, field reflect.Value)) {
	switch {
	case v.Kind() == reflect.Struct:
		for i := range v.NumField() {
			eachField(name+"."+v.Type().Field(i).Name, v.Field(i), visit)
		}
	case v.Kind() == reflect.Slice || v.Kind() == reflect.Array:
		eachField(name, v.Index(v.Len()-1), visit)
	default:
		visit(name, v)
	}
}

// eachChange calls check while just one field of what the pointer points to is changed.
func eachChange(t *testing.T, pointer any, check func(field string)) {
	eachField("", reflect.ValueOf(pointer).Elem(), func(name string, field reflect.Value) {
		before := reflect.ValueOf(field.Interface())
		defer field.Set(before)
		switch {
		case field.CanInt():
			field.SetInt(field.Int() + 1)
		case field.CanUint():
			field.SetUint(field.Uint() + 1)
		case field.Kind() == reflect.String:
			field.SetString(field.String() + "x")
		default:
			t.Fatalf("teach this test to change %s, which is a %v", name, field.Kind())
		}
		check(name)
	})
}

// blankSeat has every key and proof at its length.
func blankSeat() Member {
	m := Member{Name: "a"}
	v := reflect.ValueOf(&m).Elem()
	for i := range v.NumField() {
		if field := v.Field(i); field.Kind() == reflect.Slice {
			field.Set(reflect.MakeSlice(field.Type(), 1, 1)) // for one that fields leaves out
		}
	}
	for _, f := range m.fields() {
		*f.value = make(Hex, f.size)
	}
	return m
}

func TestEveryFieldOfTheGenesisChangesTheChainsHash(t *testing.T) {
	g := Genesis{Members: []Member{blankSeat(), blankSeat()}}
	_, before := g.hashes()
	eachChange(t, &g, func(field string) {
		if _, after := g.hashes(); after == before {
			t.Errorf("the hash leaves out %s", field)
		}
	})
}

func TestEveryFieldOfASeatIsEncodedAndAllButTheProofsChangeItsID(t *testing.T) {
	m := blankSeat()
	before := m.ID(Hash{})
	eachChange(t, &m, func(field string) {
		// The proofs sign the ID, and so cannot be part of it.
		if isProof := strings.HasSuffix(field, "Proof"); (m.ID(Hash{}) == before) != isProof {
			t.Errorf("the ID leaves out %s, or holds a proof", field)
		}
		if decoded := (&decoder{rest: encodeMember(m)}).member(); !reflect.DeepEqual(decoded, m) {
			t.Errorf("a change of %s does not survive encoding", field)
		}
	})
}

func TestEveryFieldOfAHeaderChangesItsHashAndIsEncoded(t *testing.T) {
	var h Header
	before := h.Hash()
	eachChange(t, &h, func(field string) {
		if parsed, err := ParseHeader(h.Bytes()); h.Hash() == before || parsed != h || err != nil {
			t.Errorf("the hash or the encoding leaves out %s: %v", field, err)
		}
	})
}
