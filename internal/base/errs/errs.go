// Package errs gives errors a kind that survives the trip between processes.
// The kind decides whether a caller retries, and which HTTP status or SQLSTATE
// a user sees. The message names the cause and the remedy.
package errs

import (
	"context"
	"errors"
	"fmt"
	"time"
)

// Kind is a class of errors. It is itself an error, so that
// errors.Is(err, errs.NotFound) works.
type Kind string

// The kinds. Only Unavailable and Overloaded are worth retrying unchanged.
const (
	Invalid     Kind = "invalid"     // the request is wrong
	NotFound    Kind = "not_found"   // no such signal, version, job, user or file
	Exists      Kind = "exists"      // the name is taken
	Denied      Kind = "denied"      // the caller may not do this
	Conflict    Kind = "conflict"    // the state changed, or the caller was fenced out
	Unavailable Kind = "unavailable" // something needed is out of reach; a write may or may not have happened
	Overloaded  Kind = "overloaded"  // refused for lack of room or queue
	Corrupt     Kind = "corrupt"     // a checksum or a self-check failed
	Cancelled   Kind = "cancelled"   // somebody asked for the work to stop
	Internal    Kind = "internal"    // anything else
)

func (k Kind) Error() string { return string(k) }

// Errorf returns an error of this kind. It understands %w.
func (k Kind) Errorf(format string, args ...any) error {
	cause := fmt.Errorf(format, args...)
	return &Error{Kind: k, Message: cause.Error(), cause: cause}
}

// Error is an error with a kind, in the form in which it is sent.
type Error struct {
	Kind    Kind   `json:"kind"`
	Message string `json:"error"`
	// RetryAfter is set on some Overloaded errors, in seconds.
	RetryAfter float64 `json:"retry_after,omitempty"`

	cause error
}

func (e *Error) Error() string { return e.Message }

// Unwrap returns the local cause, which is not sent to other processes.
func (e *Error) Unwrap() error { return e.cause }

// Is reports whether target is this error's kind.
func (e *Error) Is(target error) bool { return target == e.Kind }

// Retry returns an Overloaded error that says when to come back.
func Retry(after time.Duration, format string, args ...any) error {
	return &Error{Kind: Overloaded, Message: fmt.Sprintf(format, args...), RetryAfter: after.Seconds()}
}

// From returns err's whole message with the outermost kind in its chain.
func From(err error) *Error {
	out := &Error{Kind: Internal, Message: err.Error(), cause: err}
	if e, ok := errors.AsType[*Error](err); ok {
		out.Kind, out.RetryAfter = e.Kind, e.RetryAfter
	} else if errors.Is(err, context.Canceled) {
		out.Kind = Cancelled
	} else if errors.Is(err, context.DeadlineExceeded) {
		out.Kind = Unavailable
	}
	return out
}
