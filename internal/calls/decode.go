package calls

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"math/big"
	"regexp"

	jsonv2 "github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	jsonv1 "github.com/go-json-experiment/json/v1"
)

var strictly = jsonv2.JoinOptions(jsonv1.DefaultOptionsV1(), jsonv2.RejectUnknownMembers(true),
	jsontext.AllowDuplicateNames(false), jsontext.AllowInvalidUTF8(false),
	jsonv2.WithUnmarshalers(jsonv2.JoinUnmarshalers(
		jsonv2.UnmarshalFromFunc(refuseNullInList), jsonv2.UnmarshalFromFunc(skipNullDocument))))

// skipNullDocument leaves out a document that is null, as the library does with any other field.
func skipNullDocument(in *jsontext.Decoder, _ *json.RawMessage) error {
	if in.PeekKind() == 'n' {
		return in.SkipValue()
	}
	return errors.ErrUnsupported
}

// refuseNullInList keeps a missing card or name from becoming an empty one. A field that is null is only left out.
func refuseNullInList(in *jsontext.Decoder, _ *string) error {
	if around, _ := in.StackIndex(in.StackDepth()); around == '[' && in.PeekKind() == 'n' {
		return errors.New("a list of texts holds null")
	}
	return errors.ErrUnsupported // which leaves the text to the library
}

// Decode reads what a user's program has written. It refuses a field that is unknown or repeated in any case,
// and half of a character, since each would give another result unseen.
func Decode(data []byte, v any) error {
	in := jsontext.NewDecoder(bytes.NewBuffer(data))
	if err := jsonv2.UnmarshalDecode(in, v, strictly); err != nil {
		return err
	} else if _, err := in.ReadToken(); err != io.EOF {
		return errors.New("it has more than one JSON object")
	}
	return nil
}

// A weight is a number as it was written, since a float64 cannot hold 79.4.
type weight string

// withExponent is how many languages write a small or a large number. No weight needs a longer one.
var withExponent = regexp.MustCompile(`^[0-9.]{1,40}[eE][-+]?0*[0-9]{1,2}$`)

func (w *weight) UnmarshalJSON(data []byte) error {
	var number json.Number
	err := json.Unmarshal(data, &number)
	*w = weight(number)
	if err == nil && withExponent.MatchString(number.String()) {
		exact, _ := new(big.Rat).SetString(number.String())
		places, _ := exact.FloatPrec()
		*w = weight(exact.FloatString(places))
	}
	return err
}
