package setup

import (
	"reflect"
	"testing"
	"unicode/utf8"

	"github.com/BurntSushi/toml"
)

func TestAnEditKeepsAllElse(t *testing.T) {
	for before, after := range map[string]string{
		"[member]\nhttp = 'a'\n[mirror]\n# why\n#http = 'b'\n":       "[member]\nhttp = 'a'\n[mirror]\n# why\nhttp = \"new\"\n",
		"[mirror]\n#http = 'a'\nhttp = [\n 'b',\n]\ndir = 'c'\n":     "[mirror]\n#http = 'a'\nhttp = \"new\"\ndir = 'c'\n",
		"[mirror]\r\nhttp='a'\r\ndir='b'\r\n[relay]\r\nhttp='c'\r\n": "[mirror]\r\nhttp = \"new\"\ndir='b'\r\n[relay]\r\nhttp='c'\r\n",
		"[mirror]\n[member]\nhttp = 'a'":                             "[mirror]\nhttp = \"new\"\n[member]\nhttp = 'a'\n",
		"[member]\nhttp = 'a'":                                       "[member]\nhttp = 'a'\n[mirror]\nhttp = \"new\"\n",
	} {
		if got := edit(before, "mirror", map[string]any{"http": "new"}); got != after {
			t.Errorf("%q became %q", before, got)
		}
	}
}

func FuzzAValueChangesOnlyItsOwnSetting(f *testing.F) {
	f.Add("\"\n[member]\nkeys = 'x'", "'''")
	f.Fuzz(func(t *testing.T, first, second string) {
		if !utf8.ValidString(first) || !utf8.ValidString(second) {
			return // [Site.Settings] refuses the result
		}
		text := shipped("tallyglass.toml")
		var want, got map[string]map[string]any
		toml.Unmarshal([]byte(text), &want)
		for _, value := range []string{first, second} {
			text, want["member"]["address"] = edit(text, "member", map[string]any{"address": value}), value
		}
		if err := toml.Unmarshal([]byte(text), &got); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("got %v, %v", got, err)
		}
	})
}
