//go:build linux

package rig

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"testing"
	"time"
)

// A cut that cut nothing would let every run pass.
func TestACutHoldsBytesBackOneWayUntilItHeals(t *testing.T) {
	back, err := net.Listen("tcp4", "127.0.0.1:0")
	must(t, err)
	defer back.Close()
	r := &Rig{}
	r.processes[0].Store(&process{pid: os.Getpid()}) // this test is node 0, and calls node 1
	n := newNetwork(r.nodeOf)
	defer n.close()
	must(t, n.forward(1, "127.0.0.1:0", back.Addr().String()))
	n.Cut(func(f Flow) bool { return f == Flow{From: 1, To: 0} })

	caller, err := net.Dial("tcp4", n.listeners[0].Addr().String())
	must(t, err)
	defer caller.Close()
	fmt.Fprint(caller, "?")
	callee, err := back.Accept()
	must(t, err)
	defer callee.Close()
	_, err = io.CopyN(callee, callee, 1)
	must(t, err)
	must(t, caller.SetReadDeadline(time.Now().Add(200*time.Millisecond)))
	if _, err := caller.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("the reply got through the cut: %v", err)
	}
	n.Cut(nil)
	must(t, caller.SetReadDeadline(time.Time{}))
	_, err = caller.Read(make([]byte, 1))
	must(t, err)
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
