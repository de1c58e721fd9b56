package pgwire

import (
	"encoding/binary"
	"errors"
	"net"
	"os"
	"regexp"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/kestrel-ridge/chirpdb/internal/server/sql/pg"
)

// Coverage varies with the servers' timing, so fuzz these with -fuzzminimizetime 1x.

// A script is messages whose lengths have one byte, so that most changes to it still reach the parsers.
func script(f *testing.F, messages ...pgproto3.FrontendMessage) (s []byte) {
	for _, m := range messages {
		raw, err := m.Encode(nil)
		must(f, err)
		s = append(append(s, raw[0], byte(len(raw)-5)), raw[5:]...)
	}
	return s
}

// play sends a script and a Terminate, and passes on every reply. The server must hang up without having crashed.
func play(t *testing.T, socket net.Conn, script []byte, each func(pgproto3.BackendMessage)) {
	var raw []byte
	for len(script) >= 2 {
		size := min(int(script[1]), len(script)-2)
		raw = append(binary.BigEndian.AppendUint32(append(raw, script[0]), uint32(size+4)), script[2:2+size]...)
		script = script[2+size:]
	}
	must(t, socket.SetDeadline(time.Now().Add(time.Minute)))
	go func() { _, _ = socket.Write(append(raw, 'X', 0, 0, 0, 4)) }() // the server may hang up first
	for front := pgproto3.NewFrontend(socket, socket); ; {
		message, err := front.Receive()
		if errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatal("the server does not hang up")
		} else if err != nil {
			return
		}
		if e, ok := message.(*pgproto3.ErrorResponse); ok && e.Code == string(pg.Internal) {
			t.Fatal(e.Message)
		}
		each(message)
	}
}

func FuzzLogin(f *testing.F) {
	p := start(f)
	for mechanism, header := range map[string]string{unbound: "n", bound: "p=tls-server-end-point"} {
		f.Add([]byte("\x00\x03\x00\x00user\x00ann\x00_pq_.x\x00y\x00\x00"), script(f,
			&pgproto3.SASLInitialResponse{AuthMechanism: mechanism, Data: []byte(header + ",,n=,r=nonce")},
			&pgproto3.SASLResponse{Data: []byte("c=biws,r=nonce,p=AAAA")}))
	}
	f.Add([]byte("\x04\xd2\x16\x2e\x00\x01\x00\x01key!"), []byte{}) // a cancel request
	f.Fuzz(func(t *testing.T, startup, script []byte) {
		socket := p.secure(t, 0)
		_, _ = socket.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(startup)+4)), startup...)) // the server may hang up first
		play(t, socket, script, func(m pgproto3.BackendMessage) {
			if _, ok := m.(*pgproto3.AuthenticationOk); ok {
				t.Fatal("let in without the password")
			}
		})
	})
}

// unserved matches what needs the storage, jobs or nodes that these ports lack, or could run for long.
var unserved = regexp.MustCompile(`(?i)signal|version|skew|segment|node|job|queue|rows|sample|stats|power|fft|dedisperse|filter|drop|timeout`)

func FuzzSession(f *testing.F) {
	p := start(f)
	f.Add(script(f, &pgproto3.Query{String: "BEGIN; SELECT 1, 'a'; SET application_name = x; CLOSE ALL; DISCARD ALL; COMMIT"}))
	for _, oid := range []uint32{16, 21, 20, 700, 701, 25, 1184, 1186, 1700, 1016, 1009} {
		for format, value := range []string{"{1}", "\x00\x00\x00\x01\x00\x00\x00\x00"} {
			text := "SELECT $1 FROM generate_series(1, 3)"
			if oid == 1016 || oid == 1009 {
				text = "SELECT '1' = ANY($1)"
			}
			f.Add(script(f, &pgproto3.Parse{Name: "s", Query: text, ParameterOIDs: []uint32{oid}}, &pgproto3.Describe{ObjectType: 'S', Name: "s"},
				&pgproto3.Bind{
					PreparedStatement: "s", ParameterFormatCodes: []int16{int16(format)}, Parameters: [][]byte{[]byte(value)}, ResultFormatCodes: []int16{1},
				},
				&pgproto3.Describe{ObjectType: 'P'}, &pgproto3.Execute{MaxRows: 1}, &pgproto3.Flush{}, &pgproto3.Close{ObjectType: 'P'}, &pgproto3.Sync{}))
		}
	}
	f.Fuzz(func(t *testing.T, script []byte) {
		if unserved.Match(script) {
			t.Skip()
		}
		play(t, p.connect(t, "statement_timeout=100").Conn(), script, func(pgproto3.BackendMessage) {})
	})
}
