package strictjson_test

import (
	"strings"
	"testing"

	"tallyglass.example/tallyglass/internal/sys/strictjson"
)

type receipt struct {
	Result struct {
		Winner string `json:"winner"`
	} `json:"result"`
	Numbers []int `json:"numbers"`
}

const good = `{"result":{"winner":"Ann"},"numbers":[1,2,3,4,5,6]}`

func TestOnlySpacingEscapesAndOrderMayDiffer(t *testing.T) {
	for text, accepted := range map[string]bool{
		good: true,
		` { "numbers": [1], "result": {"winner": "\u0041nn"} } `: true,

		`{"result":{"winner":"Ann"}}`:                              false,
		`{"result":{"winner":"Ann"},"numbers":[1],"note":1}`:       false,
		`{"result":{"Winner":"Ann"},"numbers":[1]}`:                false,
		`{"result":{"winner":"Eve","winner":"Ann"},"numbers":[1]}`: false,
		`{"result":{"winner":null},"numbers":[1]}`:                 false,
		`{"result":{"winner":"Ann"},"numbers":[-0]}`:               false,
		good + "{}": false,
	} {
		for _, padding := range []int{0, 1 << 20} { // a long document is looked through before it is decoded
			padded := text + strings.Repeat(" ", padding)
			if err := strictjson.Unmarshal([]byte(padded), new(receipt)); (err == nil) != accepted {
				t.Errorf("%s, with %d spaces: %v", text, padding, err)
			}
		}
	}
}

// A decoder gives up at a number that no float64 holds. Wherever that stands,
// what follows it must still be looked at.
func TestAHugeNumberHidesNoRepeatedKey(t *testing.T) {
	for padding := range 20 {
		text := `{"result":{"winner":"Eve","x":[` + strings.Repeat("0,", padding) + `1e999]},` + good[1:]
		if strictjson.Unmarshal([]byte(text), new(receipt)) == nil {
			t.Errorf("%s was accepted", text)
		}
	}
}
