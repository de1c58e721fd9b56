package pg

import (
	"reflect"
	"testing"

	"github.com/jackc/pgx/v5/pgtype"
)

// JDBC declares a String[] as varchar[].
func TestAListOfVarcharIsAListOfText(t *testing.T) {
	for _, format := range []int16{pgtype.TextFormatCode, pgtype.BinaryFormatCode} {
		sent, err := pgtype.NewMap().Encode(pgtype.VarcharArrayOID, format, []*string{new("B1937+21"), nil, new(`a, "b"`)}, nil)
		if err != nil {
			t.Fatal(err)
		}
		if got, want := NewCodec().Decode(pgtype.VarcharArrayOID, sent, format), []any{"B1937+21", nil, `a, "b"`}; !reflect.DeepEqual(got, want) {
			t.Errorf("in format %d: got %q, want %q", format, got, want)
		}
	}
}
