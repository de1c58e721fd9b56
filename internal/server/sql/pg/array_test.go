package pg

import (
	"slices"
	"testing"

	"github.com/jackc/pgx/v5/pgtype"
)

func TestAnArrayInTextIsReadAsByPostgreSQLOrRefused(t *testing.T) {
	decode := func(text string) (elements []any, err error) {
		defer Catch(&err)
		return NewCodec().Decode(uint32(Text.Array()), []byte(text), pgtype.TextFormatCode).([]any), nil
	}
	for text, want := range map[string][]any{
		`{a, b c , "d" }`:             {"a", "b c", "d"},
		`{null, NULL,"null",nulls}`:   {nil, nil, "null", "nulls"},
		`{" a, ","\" , \\","","{ }"}`: {" a, ", `" , \`, "", "{ }"},
		`{ }`:                         {},
	} {
		if got, err := decode(text); err != nil || !slices.Equal(got, want) {
			t.Errorf("%s: got %q, %v; want %q", text, got, err, want)
		}
	}
	if got, err := decode(`{a\,b}`); err == nil {
		t.Errorf("an escape outside quotes gave %q", got)
	}
}
