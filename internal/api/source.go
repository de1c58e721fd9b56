package api

import (
	"strings"
	"unicode"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
)

// SourceName stands for an input's SOURCE in a request's Into, and in the path of a file that the request is made from.
const SourceName = "{source}"

// ExpandSource puts an input's SOURCE in a name or a path. Whoever ingested the input wrote that, so it must not lead to another folder, or stand for anything in its turn.
func ExpandSource(pattern string, input *Signal) (string, error) {
	if !strings.Contains(pattern, SourceName) {
		return pattern, nil
	}
	source := input.Stated("SOURCE")
	if source == "" {
		return "", errs.Invalid.Errorf("%s has no SOURCE to put in %s: give it one with `chirpdb amend --header`", input.Ref(), pattern)
	}
	if source[0] == '.' || strings.ContainsAny(source, `/\{}`) || strings.ContainsFunc(source, unicode.IsControl) {
		return "", errs.Invalid.Errorf("the SOURCE of %s is %.80q, which can't be part of a name: give it another with `chirpdb amend --header`", input.Ref(), source)
	}
	return strings.ReplaceAll(pattern, SourceName, source), nil
}

// ExpandInto puts an input's name and SOURCE in a request's Into.
func ExpandInto(into string, input *Signal) (string, error) {
	return ExpandSource(strings.ReplaceAll(into, InputName, input.Name), input)
}
