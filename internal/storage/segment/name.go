package segment

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
)

// Name identifies a file. A name is never used for different bytes.
type Name struct {
	Owner  uint64 // whoever wrote or linked it
	Serial uint64
	// Origin is 0, or for a link the owner who wrote the file, whose name seeds its checksums.
	Origin uint64
}

// As returns the name of an owner's link to the file.
func (n Name) As(owner uint64) Name {
	if n.writer() == owner {
		return Name{Owner: owner, Serial: n.Serial}
	}
	return Name{owner, n.Serial, n.writer()}
}

// First returns the name that the file was written under.
func (n Name) First() Name { return n.As(n.writer()) }

func (n Name) writer() uint64 { return cmp.Or(n.Origin, n.Owner) }

// Compare orders names by their owners first.
func (n Name) Compare(o Name) int {
	return cmp.Or(cmp.Compare(n.Owner, o.Owner), cmp.Compare(n.Serial, o.Serial), cmp.Compare(n.Origin, o.Origin))
}

// Range is the names from one up to another, or to the end if that is zero. So the zero Range has all.
type Range struct{ From, To Name }

// Has reports whether a name is in the range.
func (r Range) Has(n Name) bool {
	return n.Compare(r.From) >= 0 && (r.To == Name{} || n.Compare(r.To) < 0)
}

// Overlaps reports whether some name is in both ranges.
func (r Range) Overlaps(o Range) bool { return r.Has(o.From) || o.Has(r.From) }

func (n Name) String() string {
	if n.Origin != 0 {
		return fmt.Sprintf("%016x-%016x-%016x", n.Owner, n.Serial, n.Origin)
	}
	return fmt.Sprintf("%016x-%016x", n.Owner, n.Serial)
}

// MarshalText implements encoding.TextMarshaler.
func (n Name) MarshalText() ([]byte, error) { return []byte(n.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (n *Name) UnmarshalText(text []byte) error {
	var numbers [3]uint64
	for i, field := range strings.SplitN(string(text), "-", len(numbers)) {
		numbers[i], _ = strconv.ParseUint(field, 16, 64) // a bad one fails the test below
	}
	parsed := Name{numbers[0], numbers[1], numbers[2]}
	if parsed.String() != string(text) {
		return errs.Invalid.Errorf("%.60q is not the name of a stored file", text)
	}
	*n = parsed
	return nil
}
