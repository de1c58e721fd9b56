package signal

import (
	"strconv"
	"strings"
	"unicode"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
)

// MaxName is the most bytes in a signal's name.
const MaxName = 200

// CheckName refuses a name unless it is made of letters and digits of any
// script and the marks _ + - and . and starts with a letter, digit or _.
// So a name is never a path, an option or a quotation.
func CheckName(name string) error {
	if name == "" || len(name) > MaxName {
		return errs.Invalid.Errorf("a signal's name must have 1 to %d bytes, and this one has %d", MaxName, len(name))
	}
	for i, r := range name {
		switch {
		case unicode.IsLetter(r) || unicode.IsDigit(r) || r == '_':
		case r != '+' && r != '-' && r != '.':
			return errs.Invalid.Errorf("signal name %q holds %q: use only letters, digits and _ + - .", name, r)
		case i == 0:
			return errs.Invalid.Errorf("signal name %q starts with %q: start it with a letter or a digit", name, r)
		}
	}
	return nil
}

// Ref names a version of a signal. Version 0 means the latest.
type Ref struct {
	Name    string `json:"name"`
	Version int64  `json:"version"`
}

// ParseRef reads NAME or NAME@VERSION.
func ParseRef(text string) (Ref, error) {
	name, number, numbered := strings.Cut(text, "@")
	if err := CheckName(name); err != nil {
		return Ref{}, err
	}
	if !numbered {
		return Ref{Name: name}, nil
	}
	version, err := strconv.ParseUint(number, 10, 63)
	if err != nil || version == 0 {
		return Ref{}, errs.Invalid.Errorf("%.40q is not a version: write %s@1, or %s for the latest", number, name, name)
	}
	return Ref{name, int64(version)}, nil
}

func (r Ref) String() string {
	if r.Version == 0 {
		return r.Name
	}
	return r.Name + "@" + strconv.FormatInt(r.Version, 10)
}
