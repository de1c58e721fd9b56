// Package access keeps the record of whose each signal is, and of who may read it.
//
// A signal is a recording with its appends, or the results that one name holds. It gets an ID that is never used again, and a
// Record that outlasts its versions. A version lists its own signal's ID, and those of all that it was made from.
//
// Invariants:
//
//  1. A reader of a version is let in by the record of every ID that it lists (reader.go).
//  2. A record's terms change only at the request of its owner or an administrator. Their load of a dump can only tighten them (outside.go).
//  3. The signals of a family have one owner (family.go).
//  4. A record that is not as it was created is in the log of changes, which each node keeps in memory. A version repeats the
//     terms of its time. So the present terms are the log's, or else the version's, and a read fetches no record (changes.go).
//  5. A version whose sources were not all recorded heeds every signal that may be one (untraced.go).
package access

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

// NewID returns an ID such as raw@1:9f3ca01b22c4d5e6, for a signal that begins with a version.
// An ID may lack the number, or the colon and digits, if no ingest or job of this format made it.
func NewID(first signal.Ref) string { return fmt.Sprintf("%s:%016x", first, rand.Uint64()) }

var idDigits = regexp.MustCompile(`^([0-9a-f]{16})?$`)

// ParseID returns the version with which an ID begins.
func ParseID(id string) (signal.Ref, error) {
	first, digits, _ := strings.Cut(id, ":")
	if !idDigits.MatchString(digits) {
		return signal.Ref{}, errs.Invalid.Errorf("%.250q is not a signal's ID: give one as `chirpdb info` shows it", id)
	}
	return signal.ParseRef(first)
}

// NameOf returns the name under which a signal began.
func NameOf(id string) string { return id[:strings.IndexAny(id+":", "@:")] }
