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
	for name, filter := range map[string]func(int) error{"as permitted": resetUnaccepted, "unprivileged": func(int) error { return syscall.EPERM }} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l, err := listen("127.0.0.1:0", filter)
			must(t, err)
			defer l.Close()
			checkResets(t, l)
		})
	}
}

func TestAWatchdogEndsWithItsNode(t *testing.T) {
	var port, accepts [2]int
	must(t, errors.Join(syscall.Pipe2(port[:], syscall.O_CLOEXEC), syscall.Pipe2(accepts[:], syscall.O_CLOEXEC)))
	must(t, syscall.Close(accepts[1]))
	ended := make(chan struct{})
	go func() { watch(port[0], accepts[0]); close(ended) }()
	select {
	case <-ended:
	case <-time.After(time.Minute):
		t.Error("it would keep the port from the node's next process")
	}
}

func checkResets(t *testing.T, l net.Listener) {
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
