// Package cli is what the commands have in common: flags that name servers and files, reports, and exit statuses.
package cli

import (
	"errors"
	"fmt"

	"tallyglass.example/tallyglass/internal/history"
	"tallyglass.example/tallyglass/internal/spec"
)

type invalidError struct{ error }

func (e invalidError) Unwrap() error { return e.error }

// Invalid marks an error as a verdict on the input, for exit status 1.
func Invalid(err error) error { return invalidError{err} }

// IsInvalid reports whether an error has that mark.
func IsInvalid(err error) bool { return errors.As(err, new(invalidError)) }

type pendingError struct{ error }

// Pending marks a draw that is not shown to be registered, for exit status 3.
func Pending(err error) error { return pendingError{err} }

// IsPending reports whether an error has that mark.
func IsPending(err error) bool { return errors.As(err, new(pendingError)) }

// Verdict marks the fault that a verifier found with a document for exit status 1, and leaves any other as it is.
func Verdict(err error) error {
	if errors.Is(err, spec.ErrConflict) {
		return Invalid(fmt.Errorf("%w; ask the beacon's operators which is the true one", err))
	} else if history.IsLie(err) {
		return Invalid(err)
	}
	return err
}

// FileVerdict tells a file that is false from one that cannot be judged yet.
func FileVerdict(path string, err error) error {
	if errors.Is(err, spec.ErrUnknownCommittee) {
		return fmt.Errorf("%s: %w; give --lineage what \"tallyglass get --lineage\" prints", path, err)
	}
	return Invalid(fmt.Errorf("%s: %w", path, err))
}
