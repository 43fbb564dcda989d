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
	id      []byte // lasts until an event has another
	// onLine is called for each line. A head alone proves nothing, since some proxies pass it on and hold the rest back.
	onLine func()
}

func newEventReader(body io.Reader, onLine func()) *eventReader {
	r := &eventReader{lines: bufio.NewScanner(body), onLine: onLine}
	r.lines.Buffer(make([]byte, 256), maxRound)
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

// An event has no data if it is a heartbeat, which is an empty comment.
type event struct {
	name     string
	id, data []byte
}

func (r *eventReader) next() (e event, err error) {
	for heartbeat := false; len(e.data) <= maxRound && r.lines.Scan(); r.begun = true {
		r.onLine()
		line := r.lines.Bytes()
		if !r.begun {
			line = bytes.TrimPrefix(line, []byte("\ufeff"))
		}
		field, value, _ := bytes.Cut(line, []byte(":"))
		value = bytes.TrimPrefix(value, []byte(" "))
		switch {
		case len(line) == 0 && (e.data != nil || heartbeat):
			return event{e.name, r.id, bytes.TrimSuffix(e.data, []byte("\n"))}, nil
		case len(line) == 0:
			e.name = ""
		case len(field) == 0 && len(value) == 0:
			heartbeat = true
		case string(field) == "data":
			e.data = append(append(e.data, value...), '\n')
		case string(field) == "event":
			e.name = string(value)
		case string(field) == "id" && !bytes.ContainsRune(value, 0):
			r.id = bytes.Clone(value)
		}
	}
	return event{}, unavailable(errCutShort)
}
