package api

import (
	"bytes"
	"encoding/hex"
	"strconv"
	"strings"
	"time"

	"github.com/valyala/fasthttp"

	"tallyglass.example/tallyglass/internal/httpd"
	"tallyglass.example/tallyglass/internal/spec"
)

// A query is a request's parameters. given says which were there.
type query struct {
	given       parameters
	wait        time.Duration
	from, count uint64
	at          time.Time
	changes     bool
	held        bool
	role        httpd.Role
	rank        uint64
	claim, slip []byte
	heights     []uint64
}

type parameters uint16

const (
	waitParameter parameters = 1 << iota
	fromParameter
	countParameter
	atParameter
	changesParameter
	briefParameter
	claimParameter
	slipParameter
	roleParameter
	heldParameter
	heightsParameter
	rankParameter
	sealsParameter
	binaryParameter     // for the routes that have two forms
	uncheckedParameters // the handler deals with any query itself
)

var parameterNames = map[string]parameters{
	"brief": briefParameter,
	"wait":  waitParameter, "from": fromParameter, "count": countParameter, "at": atParameter, "changes": changesParameter,
	"claim": claimParameter, "role": roleParameter, "held": heldParameter, "heights": heightsParameter,
	"rank": rankParameter, "seals": sealsParameter, "binary": binaryParameter, "slip": slipParameter,
}

// parseQuery refuses what is not allowed, so that nobody can walk past a cache
// by inventing parameters.
func parseQuery(text []byte, allowed parameters) (q query, err error) {
	if len(text) == 0 || allowed == uncheckedParameters {
		return q, nil
	}
	args := fasthttp.AcquireArgs()
	defer fasthttp.ReleaseArgs(args)
	args.ParseBytes(text)
	for name, value := range args.All() {
		p := parameterNames[string(name)]
		switch p {
		case waitParameter:
			q.wait, err = parseWait(value)
		case fromParameter:
			q.from, err = parseNumber("from", value, 1, maxNumber)
		case countParameter:
			q.count, err = parseNumber("count", value, 1, maxNumber)
		case atParameter:
			q.at, err = parseTime(value)
		case briefParameter:
			err = wantTrue("brief", value)
		case changesParameter:
			q.changes, err = true, wantTrue("changes", value)
		case heldParameter:
			q.held, err = true, wantTrue("held", value)
		case binaryParameter, sealsParameter:
			err = wantTrue(string(name), value)
		case claimParameter:
			q.claim, err = parseHex("claim", value)
		case slipParameter:
			q.slip, err = parseHex("slip", value)
		case heightsParameter:
			q.heights, err = parseHeights(value)
		case roleParameter:
			q.role, err = parseRole(value)
		case rankParameter:
			q.rank, err = parseNumber("rank", value, 0, spec.LastRank)
		}
		if p&allowed&^q.given == 0 {
			return q, badRequest("the parameter %.40q is repeated, or means nothing here", name)
		} else if err != nil {
			return q, err
		}
		q.given |= p
	}
	return q, nil
}

// span checks from and count, and returns the last number that they ask for.
func (q query) span(highest, usual, most uint64) (last uint64, err error) {
	if q.from < 1 || q.from > highest {
		return 0, badRequest("from must be a whole number from 1 to %d", highest)
	} else if q.count > most {
		return 0, badRequest("count must be a whole number from 1 to %d", most)
	} else if q.count == 0 {
		return q.from + usual - 1, nil
	}
	return q.from + q.count - 1, nil
}

const maxNumber = 1<<53 - 1 // exact in JavaScript, and past every chain's last round

// parseNumber accepts one spelling of each number: no sign and no leading zero.
func parseNumber(what string, text []byte, least, most uint64) (uint64, error) {
	n, err := strconv.ParseUint(string(text), 10, 64)
	if err != nil || n < least || n > most || (len(text) > 1 && text[0] == '0') {
		return 0, badRequest("%s must be a whole number from %d to %d", what, least, most)
	}
	return n, nil
}

func parseHeights(text []byte) (heights []uint64, err error) {
	for field := range bytes.SplitSeq(text, []byte(",")) {
		height, err := parseNumber("a height", field, 1, maxNumber)
		if err != nil {
			return nil, err
		} else if len(heights) == spec.MostPins {
			return nil, badRequest("heights may list at most %d numbers", spec.MostPins)
		}
		heights = append(heights, height)
	}
	return heights, nil
}

func parseHex(what string, text []byte) ([]byte, error) {
	data, err := hex.AppendDecode(nil, text)
	if err != nil {
		return nil, badRequest("%s must be hexadecimal", what)
	}
	return data, nil
}

func wantTrue(what string, text []byte) error {
	if string(text) != "true" {
		return badRequest("%s must be true, or left out", what)
	}
	return nil
}

var roleNames = map[string]httpd.Role{"first": httpd.First, "second": httpd.Second, "further": httpd.Further}

func parseRole(text []byte) (httpd.Role, error) {
	role, ok := roleNames[string(text)]
	if !ok {
		return 0, badRequest("role must be first, second or further")
	}
	return role, nil
}

func parseWait(text []byte) (time.Duration, error) {
	wait, err := time.ParseDuration(string(text))
	if err != nil || wait < 0 || wait > MaxWait {
		return 0, badRequest("wait must be a duration such as 30s, and at most %v", MaxWait)
	}
	return wait, nil
}

func parseTime(text []byte) (time.Time, error) {
	// An offset's unescaped plus sign arrives as a space. The RFC allows "t" and "z", and Go does not.
	t, err := time.Parse(time.RFC3339, strings.ReplaceAll(strings.ToUpper(string(text)), " ", "+"))
	if err != nil {
		return t, badRequest("at must be a time such as 2030-01-31T12:00:00Z")
	}
	return t, nil
}

func (req *request) wantsBinary() bool {
	return req.query.given&binaryParameter != 0 || req.acceptsBinary()
}

// sharesJSONsURL reports whether the answer is binary, at a URL that gives other readers JSON.
func (req *request) sharesJSONsURL() bool {
	return req.route.parameters&binaryParameter&^req.query.given != 0 && req.acceptsBinary()
}

// acceptsBinary reports whether Accept ranks the binary form above JSON.
func (req *request) acceptsBinary() bool {
	accept := req.conn.Header("Accept")
	if !bytes.Contains(accept, []byte(Binary)) {
		return false
	}
	return string(accept) == Binary || quality(string(accept), Binary) > quality(string(accept), typeJSON)
}

func quality(accept, mediaType string) float64 {
	for item := range strings.SplitSeq(accept, ",") {
		name, rest, _ := strings.Cut(item, ";")
		if strings.TrimSpace(name) != mediaType {
			continue
		}
		if _, weight, ok := strings.Cut(rest, "q="); ok {
			q, _ := strconv.ParseFloat(strings.TrimSpace(weight), 64) // nonsense ranks last
			return q
		}
		return 1
	}
	return 0
}
