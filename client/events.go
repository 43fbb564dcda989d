package client

import (
	"bufio"
	"bytes"
	"errors"
	"io"
)

var errCutShort = errors.New("its stream ended early")

// An eventReader reads server-sent events as the HTML standard defines them, since a gateway may rewrite a stream.
type eventReader struct {
	lines   *bufio.Scanner
	afterCR bool
	begun   bool
	// onLine is called for each line. A head alone proves nothing, since some proxies pass it on and hold the rest back.
	onLine func()
}

func newEventReader(body io.Reader, onLine func()) *eventReader {
	r := &eventReader{lines: bufio.NewScanner(body), onLine: onLine}
	r.lines.Buffer(nil, maxRound)
	r.lines.Split(r.splitLine)
	return r
}

// splitLine ends a line at CR, LF or both. It does not wait to see what follows a CR, since that may be a period away.
func (r *eventReader) splitLine(data []byte, _ bool) (advance int, line []byte, err error) {
	if r.afterCR && bytes.HasPrefix(data, []byte("\n")) {
		advance = 1
	}
	end := bytes.IndexAny(data[advance:], "\r\n")
	if end < 0 {
		return 0, nil, nil
	}
	end += advance
	r.afterCR = data[end] == '\r'
	return end + 1, data[advance:end], nil
}

// next returns the data of the next event, or nil for a heartbeat, which is an empty comment.
func (r *eventReader) next() ([]byte, error) {
	var data []byte
	for heartbeat := false; len(data) <= maxRound && r.lines.Scan(); r.begun = true {
		r.onLine()
		line := r.lines.Bytes()
		if !r.begun {
			line = bytes.TrimPrefix(line, []byte("\ufeff"))
		}
		field, value, _ := bytes.Cut(line, []byte(":"))
		value = bytes.TrimPrefix(value, []byte(" "))
		switch {
		case len(line) == 0 && (data != nil || heartbeat):
			return bytes.TrimSuffix(data, []byte("\n")), nil
		case len(line) > 0 && len(field) == 0 && len(value) == 0:
			heartbeat = true
		case string(field) == "data":
			data = append(append(data, value...), '\n')
		}
	}
	return nil, unavailable(errCutShort)
}
