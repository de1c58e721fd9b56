package pg

import "github.com/jackc/pgx/v5/pgtype"

// arrays are types that only a parameter can have. Their values are []any.
var arrays = map[Type]Type{
	Text: pgtype.TextArrayOID, Int2: pgtype.Int2ArrayOID, Int4: pgtype.Int4ArrayOID, Int8: pgtype.Int8ArrayOID, Float8: pgtype.Float8ArrayOID,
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

func (c Codec) decodeArray(t Type, src []byte, format int16) any {
	switch t.Element() {
	case Text:
		return elementsOf(scan[[]*string](c, uint32(t), src, format))
	case Float8:
		return elementsOf(scan[[]*float64](c, uint32(t), src, format))
	}
	return elementsOf(scan[[]*int64](c, uint32(t), src, format))
}

func elementsOf[T any](pointers []*T) []any {
	elements := make([]any, len(pointers))
	for i, p := range pointers {
		if p != nil {
			elements[i] = *p
		}
	}
	return elements
}
