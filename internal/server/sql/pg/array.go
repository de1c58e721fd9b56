package pg

import (
	"bytes"
	"regexp"

	"github.com/jackc/pgx/v5/pgtype"
)

// arrays are types that only a parameter can have. Their values are []any.
var arrays = map[Type]Type{
	Text: pgtype.TextArrayOID, Int2: pgtype.Int2ArrayOID, Int4: pgtype.Int4ArrayOID, Int8: pgtype.Int8ArrayOID, Float8: pgtype.Float8ArrayOID,
	Bool: pgtype.BoolArrayOID, Numeric: pgtype.NumericArrayOID, Timestamp: pgtype.TimestamptzArrayOID, Interval: pgtype.IntervalArrayOID,
}

// Array returns the type of arrays of t, or Unknown.
func (t Type) Array() Type { return arrays[t] }

// Element returns the type of an array's elements, or Unknown.
func (t Type) Element() Type {
	for element, array := range arrays {
		if array == t {
			return element
		}
	}
	return Unknown
}

// decodeArray takes an array apart as if it were of text, which in either format
// leaves each element's bytes as a parameter of its own would have them.
func (c Codec) decodeArray(t Type, src []byte, format int16) any {
	if format == pgtype.TextFormatCode {
		src = elementPattern.ReplaceAllFunc(src, tidyElement)
		checkPunctuation(src)
	}
	parts := scan[[][]byte](c, pgtype.TextArrayOID, src, format)
	elements := make([]any, len(parts))
	for i, part := range parts {
		elements[i] = c.Decode(uint32(t.Element()), part, format)
	}
	return elements
}

var elementPattern = regexp.MustCompile(`(?s)"(?:[^"\\]|\\.)*"|[^{},"]+`)

// misplaced matches a mistake in an array whose elements are each written as e. Before the first brace, e is its bounds.
var misplaced = regexp.MustCompile(`^$|"|ee|[{,],|,}|}[e{]|.e,?{|},e`)

// checkPunctuation refuses what pgtype would read past: a missing element or comma, a stray quote, or elements beside arrays.
func checkPunctuation(tidied []byte) {
	if misplaced.Match(elementPattern.ReplaceAllLiteral(tidied, []byte("e"))) {
		BadText.Raise(`malformed array literal %.60q: write a list as {1, 2} or {"a", "b"}`, tidied)
	}
}

// tidyElement writes an element as PostgreSQL would, which is all that pgtype reads
// correctly: it would keep spaces and escapes, and take null for a word.
func tidyElement(element []byte) []byte {
	element = bytes.Trim(element, spaces)
	switch {
	case bytes.EqualFold(element, []byte("NULL")):
		return []byte("NULL")
	case bytes.ContainsRune(element, '\\') && element[0] != '"':
		Unsupported.Raise("an array's element with a backslash must be in double quotes")
	}
	return element
}
