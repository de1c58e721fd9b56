package pgwire

import (
	"encoding/binary"
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
)

// These tests are of what drivers ask while they connect. The answers are those of PostgreSQL 15.

func TestWhatDriversAskOnConnecting(t *testing.T) {
	p := start(t)
	t.Run("protocol", p.protocol)
	t.Run("read-only", p.readOnly)
	t.Run("types", p.types)
}

func (p *ports) protocol(t *testing.T) {
	const password = "a password"
	for _, c := range []struct {
		major, minor  uint16
		options, want string
	}{
		{3, 0, "", password},
		{3, 0, "_pq_.a\x00\x00_pq_.b\x00on\x00", "3.0 without [_pq_.a _pq_.b], " + password},
		{3, 1, "", "3.0 without [], " + password},
		{3, 2, "", "3.0 without [], " + password},
		{3, 9999, "_pq_.test_protocol_negotiation\x00\x00", "3.0 without [_pq_.test_protocol_negotiation], " + password},
		{3, 65535, "", "3.0 without [], " + password},
		{2, 0, "", "0A000"},
		{4, 0, "", "0A000"},
	} {
		socket, body := p.secure(t, 0), "user\x00ann\x00"+c.options+"\x00"
		head, err := binary.Append(nil, binary.BigEndian, []uint16{0, uint16(8 + len(body)), c.major, c.minor})
		must(t, err)
		_, err = socket.Write(append(head, body...))
		must(t, err)
		got, front := "", pgproto3.NewFrontend(socket, socket)
		message, err := front.Receive()
		if m, ok := message.(*pgproto3.NegotiateProtocolVersion); ok {
			got = fmt.Sprintf("%d.%d without %v, ", m.NewestMinorProtocol>>16, uint16(m.NewestMinorProtocol), m.UnrecognizedOptions)
			message, err = front.Receive()
		}
		must(t, err)
		switch m := message.(type) {
		case *pgproto3.AuthenticationSASL:
			got += password
		case *pgproto3.ErrorResponse:
			got += m.Code
		}
		if must(t, socket.Close()); got != c.want {
			t.Errorf("%d.%d with %q: got %q, want %q", c.major, c.minor, c.options, got, c.want)
		}
	}
}

func (p *ports) readOnly(t *testing.T) {
	for _, kind := range []string{"any", "read-write", "primary", "prefer-standby"} {
		expect(t, p.connect(t, "target_session_attrs="+kind), "f", "SELECT pg_catalog.pg_is_in_recovery()")
	}
	c := p.connect(t, "")
	for _, begin := range []string{"BEGIN READ ONLY", "BEGIN; SET TRANSACTION READ ONLY", "BEGIN; SET transaction_read_only = true"} {
		expect(t, c, "on", begin+"; SET TRANSACTION ISOLATION LEVEL READ COMMITTED; SHOW transaction_read_only")
		expect(t, c, "25006", "DROP SIGNAL raw")
		expect(t, c, "off", "ROLLBACK; SHOW transaction_read_only")
	}
	expect(t, c, "", "SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL READ COMMITTED, READ WRITE")
	// What could not be honoured is refused.
	expect(t, c, "0A000", "SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY")
	expect(t, c, "0A000", "SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL SERIALIZABLE")
	expect(t, c, "25001", "BEGIN READ ONLY; SET TRANSACTION READ WRITE")
}

func (p *ports) types(t *testing.T) {
	c := p.connect(t, "")
	for query, want := range map[string]string{
		"SELECT string_agg(concat(i, (current_schemas(true))[i]), ' ') FROM generate_series(0, 3) AS s(i)":                        "0 1pg_catalog 2public 3",
		"SELECT concat(array_upper(current_schemas(true), 1), array_upper(current_schemas(false), 1))":                            "21",
		"SELECT concat('pg_catalog' = ANY(current_schemas(true)), 'pg_catalog' = ANY(current_schemas(false)))":                    "tf",
		"SELECT nspname FROM pg_type JOIN pg_namespace n ON n.oid = typnamespace WHERE typname = 'interval'":                      "pg_catalog",
		"SELECT concat(typname, ' ', oid::regtype) FROM pg_type WHERE typinput = 'pg_catalog.array_in'::regproc AND typelem = 20": "_int8 bigint[]",
		"SELECT interval '0 years 0 mons 1 days 2 hours 3 mins 4.5 secs'":                                                         "1 day 02:03:04.5",
	} {
		expect(t, c, want, query)
	}
	expect(t, c, "22007", "SELECT interval '0 years 10 mons 1 days'") // months have no fixed length
}
