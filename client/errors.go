package client

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"tallyglass.example/tallyglass/beacon"
)

// Test for these with [errors.Is]. A server that sent a forged answer shows as
// [beacon.ErrInvalid] or [beacon.ErrMalformed]. When servers fail in different
// ways, the error matches each of them.
var (
	// ErrNotYet reports that what was asked for is not published. Every server has been asked, and none gave it in time.
	ErrNotYet = errors.New("not published yet")
	// ErrUnavailable reports that a server could not be reached, or gave no answer.
	ErrUnavailable = errors.New("unavailable")
	// ErrOverdue reports that a round is due, and has not reached a server. No server can tell whether the
	// beacon is late or it is cut off, so the round may exist. It matches [ErrUnavailable] too.
	ErrOverdue = fmt.Errorf("%w (the round is due, and has not reached it)", ErrUnavailable)
	// ErrWrongChain reports a server of some other chain.
	ErrWrongChain = beacon.ErrWrongChain
	// ErrConflict reports that servers have proved two lineages, or two versions of one block.
	// Every later call fails with it too.
	ErrConflict = beacon.ErrConflict
	// ErrNoSuchRound reports a number that no round will ever have.
	ErrNoSuchRound = errors.New("no such round")
)

// A StaleError reports that the newest round to be had is not current, though every server has been
// asked. The beacon has halted, the servers are behind, or this machine's clock is fast.
type StaleError struct {
	Round *beacon.Round // verified, but old
	Late  time.Duration // how overdue the round after it is
}

func (e *StaleError) Error() string {
	late := e.Late.Round(time.Millisecond)
	return fmt.Sprintf("round %d is the newest, and the next is %v late", e.Round.Number, late)
}

// A ServerError is one server's failure.
type ServerError struct {
	URL string // without any password
	Err error
}

func (e *ServerError) Error() string { return e.URL + ": " + e.Err.Error() }
func (e *ServerError) Unwrap() error { return e.Err }

// withoutRound keeps only the text of a failure that holds a round.
func (e *ServerError) withoutRound() *ServerError {
	if errors.As(e.Err, new(*StaleError)) {
		return &ServerError{e.URL, errors.New(e.Err.Error())}
	}
	return e
}

var password = regexp.MustCompile(`(//[^/:]*:)[^/]*@`)

// redacted makes a URL fit for a log, even one that cannot be parsed.
func redacted(url string) string { return password.ReplaceAllString(url, "${1}xxxxx@") }

// failures is why no server gave an answer, on one line.
type failures []error

func (f failures) Unwrap() []error { return f }

// unconfirmed is for a call that has ended before every server was heard. It keeps only the
// text of what servers say that they lack, so that no caller takes that for the truth.
func (f failures) unconfirmed() failures { return f.asHearsay(isLack) }

// ifAllWereReached is unconfirmed if a server never got the request.
func (f failures) ifAllWereReached() failures {
	if errors.Is(f, errQueued) {
		return f.unconfirmed()
	}
	return f
}

func (f failures) withoutNotYet() failures {
	return f.asHearsay(func(err error) bool { return errors.Is(err, ErrNotYet) })
}

// asHearsay keeps only the text of some servers' failures.
func (f failures) asHearsay(picks func(error) bool) failures {
	f = slices.Clone(f)
	for i, err := range f {
		if fault, ok := err.(*ServerError); ok && picks(err) {
			f[i] = &ServerError{fault.URL, unavailable(fmt.Errorf("it says: %v", fault.Err))}
		}
	}
	return f
}

// isLack reports whether a server has said that it lacks something, which may be the beacon's fault.
func isLack(err error) bool {
	return isDenial(err) || errors.Is(err, ErrOverdue) || errors.As(err, new(staleRefusal))
}

// isDenial reports whether a server has said that something does not exist yet, which nothing can prove.
func isDenial(err error) bool { return errors.Is(err, ErrNotYet) || errors.As(err, new(*StaleError)) }

func (f failures) Error() string {
	var texts []string
	for _, err := range f {
		texts = append(texts, err.Error())
	}
	return strings.Join(texts, "; ")
}
