package strictjson

import (
	"encoding"
	"encoding/json"
	"reflect"
	"strings"
)

// fills reads the next value, which is known to be JSON, and reports whether each item of its arrays is long enough to
// be one. Decoding makes a whole struct of each {} or 0, so a hostile file would take hundreds of times its size.
// It refuses only what the comparison after decoding would refuse too.
func fills(d *json.Decoder, t reflect.Type) bool {
	for t.Kind() == reflect.Pointer {
		t = t.Elem()
	}
	if !holdsItems(t) {
		return d.Decode(new(skipped)) == nil
	}
	token, _ := d.Token()
	switch {
	case token == json.Delim('[') && t.Kind() == reflect.Slice:
		return itemsFill(d, t.Elem())
	case token == json.Delim('{') && t.Kind() == reflect.Struct:
		return fieldsFill(d, t)
	}
	return token == nil
}

// holdsItems reports whether a type is a slice or a struct that encoding/json decodes part by part.
func holdsItems(t reflect.Type) bool {
	switch reflect.Zero(reflect.PointerTo(t)).Interface().(type) {
	case json.Unmarshaler, encoding.TextUnmarshaler:
		return false
	}
	return t.Kind() == reflect.Struct || (t.Kind() == reflect.Slice && t.Elem().Kind() != reflect.Uint8)
}

func itemsFill(d *json.Decoder, item reflect.Type) bool {
	// No item is under half as long as an empty one, in which null may stand for the shorter [].
	empty, _ := json.Marshal(reflect.New(item).Interface())
	least := int64(len(empty) / 2)
	if item.Kind() == reflect.Slice || item.Kind() == reflect.Pointer || item.Kind() == reflect.Interface {
		least = 1
	}
	for d.More() {
		start := d.InputOffset()
		if !fills(d, item) || d.InputOffset()-start < least {
			return false
		}
	}
	_, err := d.Token()
	return err == nil
}

func fieldsFill(d *json.Decoder, t reflect.Type) bool {
	for d.More() {
		key, _ := d.Token()
		field := fieldType(t, key)
		if field == nil || !fills(d, field) {
			return false
		}
	}
	_, err := d.Token()
	return err == nil
}

// fieldType returns nil if a struct has no field for exactly this key.
func fieldType(t reflect.Type, key json.Token) (found reflect.Type) {
	for field := range t.Fields() {
		name, _, _ := strings.Cut(field.Tag.Get("json"), ",")
		inner := field.Type
		if inner.Kind() == reflect.Pointer {
			inner = inner.Elem()
		}
		switch isEmbedded := name == "" && field.Anonymous && inner.Kind() == reflect.Struct; {
		case isEmbedded && found == nil:
			found = fieldType(inner, key)
		case !isEmbedded && (name == key || (name == "" && field.Name == key)):
			return field.Type
		}
	}
	return found
}

// skipped takes any value, and keeps nothing of it.
type skipped struct{}

func (*skipped) UnmarshalJSON([]byte) error { return nil }
