// Package label checks the texts with which users tell their rolls, matches and locked files apart.
package label

import (
	"fmt"
	"unicode/utf8"
)

// MaxSize is the most bytes that a label has.
const MaxSize = 1024

// Check refuses a text that is empty, as from an unset variable, or that another language could not hash alike.
func Check(what, text string) error {
	if len(text) == 0 || len(text) > MaxSize {
		return fmt.Errorf("a %s has from 1 to %d bytes, not %d", what, MaxSize, len(text))
	} else if !utf8.ValidString(text) {
		return fmt.Errorf("the %s is not UTF-8", what)
	}
	return nil
}
