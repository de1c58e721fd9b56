// Package pg is PostgreSQL's vocabulary: its tokens, types, values and error
// codes.
//
// Parsers and functions here and in package query give up by Raise, since they
// are deeply nested and never recover. Their entry points defer Catch.
package pg

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
)

// Code is a SQLSTATE.
type Code string

// The codes in use, under names close to PostgreSQL's.
const (
	Success            Code = "00000"
	Warning            Code = "01000"
	ProtocolViolation  Code = "08P01"
	Unsupported        Code = "0A000"
	Cardinality        Code = "21000"
	OutOfRange         Code = "22003"
	NullNotAllowed     Code = "22004"
	BadDatetime        Code = "22007"
	BadSubstring       Code = "22011"
	DivisionByZero     Code = "22012"
	BadRegexp          Code = "2201B"
	BadLogarithm       Code = "2201E"
	BadPower           Code = "2201F"
	BadLimit           Code = "2201W"
	BadEncoding        Code = "22021"
	BadParameter       Code = "22023"
	BadEscape          Code = "22025"
	BadText            Code = "22P02"
	BadBinary          Code = "22P03"
	InTransaction      Code = "25001"
	ReadOnly           Code = "25006"
	FailedTransaction  Code = "25P02"
	NoStatement        Code = "26000"
	BadAuthorization   Code = "28000"
	BadPassword        Code = "28P01"
	NoPortal           Code = "34000"
	NoDatabase         Code = "3D000"
	InDoubt            Code = "40003"
	Syntax             Code = "42601"
	AmbiguousColumn    Code = "42702"
	NoColumn           Code = "42703"
	NoObject           Code = "42704"
	DuplicateAlias     Code = "42712"
	Grouping           Code = "42803"
	TypeMismatch       Code = "42804"
	CannotCast         Code = "42846"
	NoFunction         Code = "42883"
	NoTable            Code = "42P01"
	NoParameter        Code = "42P02"
	DuplicatePortal    Code = "42P03"
	DuplicateStatement Code = "42P05"
	BadReference       Code = "42P10"
	Windowing          Code = "42P20"
	OutOfMemory        Code = "53200"
	TooManySessions    Code = "53300"
	LimitExceeded      Code = "54000"
	TooComplex         Code = "54001"
	Cancelled          Code = "57014"
	Shutdown           Code = "57P01"
	Internal           Code = "XX000"
)

var codeOfKind = map[errs.Kind]Code{
	errs.Invalid: BadParameter, errs.NotFound: NoObject, errs.Exists: "42710", errs.Denied: "42501",
	errs.Conflict: "55000", errs.Unavailable: "58000", errs.Overloaded: "53000", errs.Corrupt: "XX001",
	errs.Cancelled: Cancelled, errs.Internal: Internal,
}

// kindOfClass has the classes of code whose errors are not a user's mistakes.
var kindOfClass = map[Code]errs.Kind{"08": errs.Unavailable, "28": errs.Denied, "40": errs.Unavailable, "53": errs.Overloaded, "57": errs.Unavailable}

// Kind returns the kind of error that a code stands for.
func (c Code) Kind() errs.Kind {
	for kind, code := range codeOfKind {
		if code == c {
			return kind
		}
	}
	return cmp.Or(kindOfClass[c[:min(2, len(c))]], errs.Invalid)
}

// Error is an error as a client is told it.
type Error struct {
	Code    Code
	Message string
	// Position counts characters of the query from 1. It is 0 if unknown.
	Position int
}

func (e *Error) Error() string { return e.Message }

// Errorf returns an error with this code.
func (c Code) Errorf(format string, args ...any) error {
	return &Error{Code: c, Message: fmt.Sprintf(format, args...)}
}

// Raise unwinds to the nearest Catch.
func (c Code) Raise(format string, args ...any) { panic(c.Errorf(format, args...)) }

// Catch stores in err what was raised. It must be deferred.
func Catch(err *error) {
	switch raised := recover().(type) {
	case nil:
	case *Error:
		*err = raised
	default:
		panic(raised)
	}
}

// ErrorOf gives any error its SQLSTATE.
func ErrorOf(err error) *Error {
	if e, ok := errors.AsType[*Error](err); ok {
		return e
	}
	return &Error{Code: codeOfKind[errs.From(err).Kind], Message: err.Error()}
}
