package cli

import (
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"golang.org/x/term"

	"tallyglass.example/tallyglass/internal/sys/delay"
)

var ErrRawOnTerminal = errors.New("raw bytes would garble this terminal; send the output to a file or a program")

func IsTerminal(w io.Writer) bool {
	f, ok := w.(*os.File)
	return ok && term.IsTerminal(int(f.Fd()))
}

// ShowProgress does some work, and meanwhile shows its status: in place on a terminal, and else once a minute.
func ShowProgress(stderr io.Writer, work func(), status func() string) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		work()
	}()
	const clearLine, narrowest = "\r\x1b[K", 80
	inPlace := IsTerminal(stderr)
	for {
		text, every := status(), time.Minute
		switch {
		case inPlace && len(text) < narrowest: // a line that wraps cannot be written over
			fmt.Fprint(stderr, text)
			every = time.Second / 4
		case text != "":
			fmt.Fprintln(stderr, text)
		}
		finished := !delay.SleepUnless(done, every)
		if inPlace {
			fmt.Fprint(stderr, clearLine)
		}
		if finished {
			return
		}
	}
}
