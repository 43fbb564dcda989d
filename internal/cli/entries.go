package cli

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"os"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// maxTicketSize bounds one plan or ticket. A receipt with a million integers fits.
const maxTicketSize = 64 << 20

// EachJSON calls visit with each JSON value of a file, until that fails. Windows' shells write UTF-16, which will do.
func EachJSON(path string, visit func(json.RawMessage) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	return EachJSONIn(file, path, visit)
}

func EachJSONIn(file io.Reader, path string, visit func(json.RawMessage) error) error {
	decoded := transform.NewReader(bufio.NewReader(file), unicode.BOMOverride(encoding.Nop.NewDecoder()))
	text := &io.LimitedReader{R: decoded}
	in := json.NewDecoder(text)
	for number := 1; ; number++ {
		var value json.RawMessage
		text.N = maxTicketSize
		err := in.Decode(&value)
		switch {
		case err != nil && text.N == 0:
			err = fmt.Errorf("it is longer than %d MiB", maxTicketSize>>20)
		case err == io.EOF:
			return nil
		case err == nil:
			err = visit(value)
		}
		if err != nil {
			return fmt.Errorf("%s, entry %d: %w", path, number, err)
		}
	}
}
