package pg

import (
	"testing"

	"github.com/jackc/pgx/v5/pgtype"
)

// JDBC adds the offset of the client's machine to a LocalDateTime.
func TestOnlyATimeWithAZoneIsMovedByItsOffset(t *testing.T) {
	for _, c := range []struct {
		oid        uint32
		text, want string
	}{
		{pgtype.TimestampOID, "2024-06-01 07:00:00.5+10", "2024-06-01 07:00:00.5+00"},
		{pgtype.TimestampOID, "2024-06-01 07:00:00-05:30", "2024-06-01 07:00:00+00"},
		{pgtype.DateOID, "2024-06-01 +10", "2024-06-01 00:00:00+00"},
		{pgtype.DateOID, "2024-06-01", "2024-06-01 00:00:00+00"},
		{pgtype.TimestamptzOID, "2024-06-01 07:00:00+10", "2024-05-31 21:00:00+00"},
	} {
		if got := Timestamp.Format(NewCodec().Decode(c.oid, []byte(c.text), pgtype.TextFormatCode)); got != c.want {
			t.Errorf("%s, of type %d, is read as %s", c.text, c.oid, got)
		}
	}
}
