package format

import (
	"os"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// A read that stayed in the kernel until more came could hold up a collection, and so the whole process. Closing would not end it either.
func TestAReadOfAnIdlePipeDoesNotStayInTheKernelInRealTime(t *testing.T) {
	r, w, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer w.Close()
	fd := r.Fd() // which makes it blocking, as standard input is
	in, ended := pipeInput("a pipe", r), make(chan error, 1)
	if _, err := w.Write([]byte{1}); err != nil {
		t.Fatal(err)
	}
	go func() { _, err := in.reach(2); ended <- err }()
	for unread := 1; unread != 0; runtime.Gosched() {
		unread, _ = unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, 0)
	}
	select {
	case err := <-ended:
		t.Fatalf("it did not wait for the second byte: %v", err)
	case <-time.After(200 * time.Millisecond):
	}
	r.Close()
	select {
	case err := <-ended:
		if err == nil {
			t.Error("a closed pipe was taken to have ended")
		}
	case <-time.After(20 * time.Second):
		t.Error("the read goes on")
	}
}
