package pgwire

import (
	"crypto/tls"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/kestrel-ridge/chirpdb/internal/server/sql/pg"
)

// readToTheEnd returns the rows that a client gets, and the code of the error that ends its session.
func readToTheEnd(t *testing.T, client *pgproto3.Frontend) (rows int, _ pg.Code) {
	for {
		message, err := client.Receive()
		if err != nil {
			t.Fatalf("after %d rows: %v", rows, err)
		}
		switch m := message.(type) {
		case *pgproto3.DataRow:
			rows++
		case *pgproto3.ErrorResponse:
			return rows, pg.Code(m.Code)
		}
	}
}

func TestAStoppingNodeDeliversWhatItHasAnswered(t *testing.T) {
	t.Parallel()
	p := start(t)
	c := p.connect(t, "")
	must(t, c.Conn().(*tls.Conn).NetConn().(*net.TCPConn).SetReadBuffer(64<<10)) // so that most of the reply waits at the node
	client := c.Frontend()
	send(t, client, &pgproto3.Query{String: "SELECT '" + strings.Repeat("x", 1000) + "' FROM generate_series(1, 400)"})
	_, err := client.Receive()
	must(t, err)
	p.await(t, 0, 1)
	p.stop()
	p.await(t, 0, 0)
	time.Sleep(farewellLimit + farewellLimit/2) // the client is slow
	send(t, client, &pgproto3.Query{String: "SELECT 1"})
	if rows, code := readToTheEnd(t, client); rows != 400 || code != pg.Shutdown {
		t.Errorf("the client got %d rows, and then error %s", rows, code)
	}
}

func TestAClientThatPausesInTooLongAStatementIsToldWhy(t *testing.T) {
	t.Parallel()
	p := start(t)
	c := p.connect(t, "")
	statement, err := (&pgproto3.Query{String: strings.Repeat(" ", 16*maxMessage)}).Encode(nil)
	must(t, err)
	_, err = c.Conn().Write(statement[:1000])
	must(t, err)
	p.await(t, 0, 0)
	time.Sleep(farewellLimit + farewellLimit/2) // the client is slow
	_, err = c.Conn().Write(statement[1000:])
	must(t, err)
	if _, code := readToTheEnd(t, c.Frontend()); code != pg.LimitExceeded {
		t.Errorf("the client got error %s", code)
	}
}

func TestOnlyAClientThatIsStillThereTakesDelivery(t *testing.T) {
	t.Parallel()
	port, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	must(t, err)
	defer port.Close()
	client, err := net.Dial("tcp", port.Addr().String())
	must(t, err)
	socket, err := port.AcceptTCP()
	must(t, err)
	defer socket.Close()
	_, err = socket.Write([]byte("there?"))
	must(t, err)
	if !delivers(t.Context(), socket, stallLimit) {
		t.Error("nothing reached a client that was there")
	}
	_, err = client.Read(make([]byte, 100)) // or its close would be a reset, which fails the next write
	must(t, err)
	must(t, client.Close())
	_, err = socket.Write([]byte("there?"))
	must(t, err)
	if delivers(t.Context(), socket, 100*time.Millisecond) {
		t.Error("something reached a client that had closed its connection")
	}
}
