package httpd

import (
	"bufio"
	"bytes"
	"errors"
	"regexp"

	"github.com/valyala/fasthttp"
)

// Browsers and gateways add headers that are meant for others, such as a parent domain's cookies, or a login's token.
// Room for those on every connection would be a gigabyte, so a head that does not fit is read without them.
const (
	// maxRequest is the length of a request's line and of the headers that are kept. None has a body.
	maxRequest = 4 << 10
	// maxHead is the length with all headers.
	maxHead = 32 << 10
	// maxHeaders bounds a request's headers and the items in them. Once parsed, even the shortest takes 64 bytes.
	maxHeaders = 128
)

// usedHeader has all that the parser acts on, and all that anything asks [Conn.Header] for.
var usedHeader = regexp.MustCompile(`^(?i:Accept|Accept-Encoding|Access-Control-Request-Method|Connection|` +
	`Content-Length|Host|If-None-Match|Last-Event-ID|Transfer-Encoding|X-Forwarded-For):`)

// hasPlainName reports whether a line begins as a header does. A regular expression took 2 ms for a head of names.
func hasPlainName(line []byte) bool {
	rest := bytes.TrimLeft(line, "-_0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz")
	return len(rest) < len(line) && bytes.HasPrefix(rest, []byte(":"))
}

// readHead parses the line and headers of the next request. It calls allowMore after each maxRequest bytes of them.
func (in *input) readHead(allowMore func()) error {
	err := in.header.Read(in.Reader)
	if err != nil && errors.As(err, new(*fasthttp.ErrSmallBuffer)) { // which has left all of it unread
		err = in.readUsedHeaders(allowMore)
	}
	if err == nil && in.hasTooManyItems() {
		return errTooLong
	}
	return err
}

func (in *input) hasTooManyItems() bool {
	raw, comma := in.header.RawHeaders(), []byte(",")
	items := bytes.Count(raw, []byte("\n")) + bytes.Count(raw, comma)
	return items > maxHeaders && items-bytes.Count(in.header.Peek("Cookie"), comma) > maxHeaders // it is never split
}

// readUsedHeaders drops only what is plainly an unused header. The parser judges all the rest.
func (in *input) readUsedHeaders(allowMore func()) error {
	var kept []byte
	dropping, length, lines := false, 0, 0
	for startsLine := true; ; {
		piece, err := in.ReadSlice('\n')
		if err != nil && err != bufio.ErrBufferFull {
			return err
		} else if piece[len(piece)-1] == '\r' { // it is judged with what follows
			piece, _ = piece[:len(piece)-1], in.UnreadByte()
		}
		if text := bytes.TrimSuffix(piece, []byte("\r\n")); bytes.ContainsRune(text, '\r') || bytes.ContainsRune(text, 0) {
			return errNotHTTP // a proxy may have taken either for the end of a line
		}
		if startsLine {
			lines++
			if folded := piece[0] == ' ' || piece[0] == '\t'; !folded {
				dropping = lines > 1 && hasPlainName(piece) && !usedHeader.Match(piece)
			}
		}
		if !dropping {
			kept = append(kept, piece...)
		}
		length += len(piece)
		if length%maxRequest < len(piece) {
			allowMore()
		}
		if length > maxHead || len(kept) > maxRequest || lines > 1+maxHeaders {
			return errTooLong
		} else if startsLine && (string(piece) == "\r\n" || string(piece) == "\n") {
			return in.header.Read(bufio.NewReaderSize(bytes.NewReader(kept), maxRequest))
		}
		startsLine = err == nil
	}
}
