package pg

import (
	"encoding/binary"
	"regexp"
	"time"

	"github.com/jackc/pgx/v5/pgtype"
)

// Codec reads and writes the protocol's binary format. It is for one goroutine.
type Codec struct{ types *pgtype.Map }

// NewCodec returns a codec.
func NewCodec() Codec { return Codec{pgtype.NewMap()} }

// TypeOf returns the type in which to hold a parameter that a client declares
// by number. It raises an error if there is none.
func TypeOf(oid uint32) Type {
	switch oid {
	case pgtype.UnknownOID:
		return Unknown
	case pgtype.VarcharArrayOID: // JDBC's String[]
		return Text.Array()
	case pgtype.VarcharOID, pgtype.NameOID:
		return Text
	case pgtype.Float4OID:
		return Float8
	case pgtype.TimestampOID, pgtype.DateOID:
		return Timestamp
	}
	if _, ok := facts[Type(oid)]; !ok && Type(oid).Element() == Unknown {
		Unsupported.Raise("parameters of type number %d are not supported: pass a number, text, a boolean, a time, an interval or a list", oid)
	}
	return Type(oid)
}

// Append appends a value that is not NULL.
func (c Codec) Append(dst []byte, t Type, value any) ([]byte, error) {
	switch t {
	case Timestamp:
		value = time.UnixMicro(value.(int64))
	case Interval:
		value = pgtype.Interval{Days: int32(value.(int64) / Day), Microseconds: value.(int64) % Day, Valid: true}
	case Numeric:
		value = pgtype.Numeric{Int: value.(Decimal).digits, Exp: int32(-value.(Decimal).scale), Valid: true}
	}
	return c.types.Encode(uint32(t), pgtype.BinaryFormatCode, value, dst)
}

// Decode reads a parameter of a declared type, as a value of TypeOf(oid).
func (c Codec) Decode(oid uint32, src []byte, format int16) any {
	t := TypeOf(oid)
	if src == nil {
		return nil
	}
	if t.Element() != Unknown {
		return c.decodeArray(t, src, format)
	}
	if format == pgtype.TextFormatCode || t == Text {
		CheckText(string(src))
		switch oid {
		case pgtype.Float4OID:
			return float64(float32(t.Parse(string(src)).(float64)))
		case pgtype.TimestampOID, pgtype.DateOID:
			src = endingZone.ReplaceAll(src, []byte("$1"))
		}
		return t.Parse(string(src))
	}
	switch t {
	case Bool:
		return scan[bool](c, oid, src, format)
	case Float8:
		return scan[float64](c, oid, src, format)
	case Timestamp:
		return FitTimestamp(scan[time.Time](c, oid, src, format).UnixMicro())
	case Interval:
		span := scan[pgtype.Interval](c, oid, src, format)
		if span.Months != 0 {
			Unsupported.Raise("an interval cannot have months: give days")
		}
		return Numeric.Cast(DecimalOf(int64(span.Days)).Mul(DecimalOf(Day)).Add(DecimalOf(span.Microseconds)), Int8)
	case Numeric:
		n := scan[pgtype.Numeric](c, oid, src, format)
		if n.Int == nil {
			Unsupported.Raise("a numeric must be finite: pass NaN and Infinity as double precision")
		}
		if n.Int.Sign() == 0 { // whose scale, the fourth field, pgtype drops
			n.Exp = -int32(binary.BigEndian.Uint16(src[6:]))
		}
		return newDecimal(n.Int, -int(n.Exp))
	}
	return scan[int64](c, oid, src, format)
}

// endingZone matches the offset that JDBC adds to a date or time with no zone. PostgreSQL ignores it.
var endingZone = regexp.MustCompile(`^(\s*\d+-\d\d-\d\d(?:[ T][\d:.]+)?) ?[+-][\d:]+\s*$`)

func scan[T any](c Codec, oid uint32, src []byte, format int16) (value T) {
	if err := c.types.Scan(oid, format, src, &value); err != nil {
		BadBinary.Raise("a parameter is not of its type, number %d: %v", oid, err)
	}
	return value
}
