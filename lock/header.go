package lock

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/internal/crypto/curve"
	"tallyglass.example/tallyglass/internal/label"
)

const stanzaType = "tallyglass"

// A Header is what a locked file says of itself. Only opening the file shows that it is true.
type Header struct {
	Chain beacon.Hash
	Round uint64

	label beacon.Hash
}

func newHeader(chain beacon.Hash, round uint64, text string) (Header, error) {
	return Header{chain, round, curve.Hash("lock-label", []byte(text))}, label.Check("label", text)
}

func (h Header) arguments() []string {
	return []string{strconv.FormatUint(h.Round, 10), h.Chain.String(), h.label.String()}
}

// A lock's header has one shape, which is narrower than age's. So no two
// libraries can differ on a file, and a huge header costs nothing to refuse.
var headerShape = regexp.MustCompile(strings.ReplaceAll(`^age-encryption\.org/v1\n`+
	`-> `+stanzaType+` ([1-9][0-9]{0,14}) ([0-9a-f]{64}) ([0-9a-f]{64})\n`+
	`B{64}\nB{64}\nB{43}\n--- B{43}\n`, "B", "[A-Za-z0-9+/]"))

// Inspect reads a locked file's header.
func Inspect(file []byte) (h Header, err error) {
	fields := headerShape.FindSubmatch(file)
	if fields == nil {
		return h, fmt.Errorf("%w locked file: it does not begin as one does; it is binary, so never copy it as text",
			beacon.ErrMalformed)
	}
	// The shape leaves these no way to fail.
	h.Round, _ = strconv.ParseUint(string(fields[1]), 10, 64)
	_ = h.Chain.UnmarshalText(fields[2])
	_ = h.label.UnmarshalText(fields[3])
	return h, nil
}

// Check refuses a header that is not for a chain, round and label. An auction
// can call it when a file comes in, while the sender can still mend a mistake.
func (h Header) Check(chain beacon.Hash, round uint64, label string) error {
	want, err := newHeader(chain, round, label)
	if err != nil {
		return err
	}
	return h.match(want)
}

func (h Header) match(want Header) error {
	switch {
	case h.Chain != want.Chain:
		return fmt.Errorf("%w: the file is locked to chain %v", beacon.ErrWrongChain, h.Chain)
	case h.Round != want.Round:
		return fmt.Errorf("%w locked file: it is for round %d, not %d", beacon.ErrInvalid, h.Round, want.Round)
	case h.label != want.label:
		return fmt.Errorf("%w locked file: it has another label, so it may be a copy of somebody else's", beacon.ErrInvalid)
	}
	return nil
}
