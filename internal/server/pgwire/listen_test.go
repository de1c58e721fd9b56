package pgwire

import (
	"errors"
	"io"
	"net"
	"syscall"
	"testing"
	"time"
)

func TestOnlyAConnectionThatIsNotAcceptedIsReset(t *testing.T) {
	t.Parallel()
	l, err := Listen("127.0.0.1:0")
	must(t, err)
	defer l.Close()
	dial := func() net.Conn {
		c, err := net.Dial("tcp", l.Addr().String())
		must(t, err)
		t.Cleanup(func() { _ = c.Close() })
		must(t, c.SetDeadline(time.Now().Add(time.Minute)))
		_, err = c.Write([]byte("hello"))
		must(t, err)
		return c
	}
	served := dial()
	accepted, err := l.Accept()
	must(t, err)
	defer accepted.Close()
	if _, err := dial().Read(make([]byte, 1)); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("a client that nobody accepts got %v", err)
	}

	// The first has been quiet for longer, and this is more than can be sent without acknowledgements.
	long := make([]byte, 16<<20)
	go func() { _, _ = accepted.Write(long) }()
	_, err = io.CopyN(io.Discard, served, int64(len(long)))
	must(t, err)
}
