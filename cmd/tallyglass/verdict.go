package main

import (
	"errors"
	"fmt"

	"tallyglass.example/tallyglass/internal/history"
	"tallyglass.example/tallyglass/internal/spec"
)

type invalidError struct{ error }

func (e invalidError) Unwrap() error { return e.error }

// invalid marks an error as a verdict on the input, for exit status 1.
func invalid(err error) error { return invalidError{err} }

// isInvalid reports whether an error has that mark.
func isInvalid(err error) bool { return errors.As(err, new(invalidError)) }

type pendingError struct{ error }

// pending marks a draw that is not shown to be registered, for exit status 3.
func pending(err error) error { return pendingError{err} }

// isPending reports whether an error has that mark.
func isPending(err error) bool { return errors.As(err, new(pendingError)) }

// verdict marks the fault that a verifier found with a document for exit status 1, and leaves any other as it is.
func verdict(err error) error {
	if errors.Is(err, spec.ErrConflict) {
		return invalid(fmt.Errorf("%w; ask the beacon's operators which is the true one", err))
	} else if history.IsLie(err) {
		return invalid(err)
	}
	return err
}

// fileVerdict tells a file that is false from one that cannot be judged yet.
func fileVerdict(path string, err error) error {
	if errors.Is(err, spec.ErrUnknownCommittee) {
		return fmt.Errorf("%s: %w; give --lineage what \"tallyglass get --lineage\" prints", path, err)
	}
	return invalid(fmt.Errorf("%s: %w", path, err))
}
