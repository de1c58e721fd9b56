package rpc_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc/rpctest"
)

func megabyte() []byte {
	data := make([]byte, 1<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	return data
}

// put sends data to node 1, and reports whether it went by the socket.
func put(ctx context.Context, from *rpctest.Node, data []byte) (bySocket bool, _ error) {
	reply, err := from.Send(ctx, 1, http.MethodPut, "/node/put", rpc.Body{
		Size:  int64(len(data)),
		Open:  func(context.Context) io.ReadCloser { bySocket = true; return io.NopCloser(bytes.NewReader(data)) },
		Whole: func(context.Context) ([]byte, error) { return data, nil },
	})
	if err != nil {
		return bySocket, err
	}
	return bySocket, reply.Close()
}

// foreign hides that its connections are the kernel's, so that their callers seem to be on other machines.
type foreign struct{ net.Listener }

func (l foreign) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	return struct{ net.Conn }{c}, err
}

func listen(t *testing.T, addr string) net.Listener {
	l, err := net.Listen("tcp", addr)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { l.Close() })
	return l
}

func proxyFor(t *testing.T, addr string) string {
	l := listen(t, "127.0.0.1:0")
	relay := func(to, from net.Conn) { _, _ = io.Copy(to, from); to.Close() }
	go func() {
		for in, err := l.Accept(); err == nil; in, err = l.Accept() {
			if out, err := net.Dial("tcp", addr); err == nil {
				go relay(in, out)
				go relay(out, in)
			}
		}
	}()
	return l.Addr().String()
}

func TestABodyIsLentOnlyToAHousemate(t *testing.T) {
	for name, arrange := range map[string]func(*testing.T, []*rpctest.Node){
		"housemates":        func(_ *testing.T, nodes []*rpctest.Node) { rpctest.Housemates(nodes) },
		"only the caller":   func(_ *testing.T, nodes []*rpctest.Node) { rpctest.Housemates(nodes[:1]) },
		"only the receiver": func(_ *testing.T, nodes []*rpctest.Node) { rpctest.Housemates(nodes[1:]) },
		"behind a proxy": func(t *testing.T, nodes []*rpctest.Node) {
			nodes[1].Addr = proxyFor(t, nodes[1].Addr)
			rpctest.Housemates(nodes)
		},
		"moved out": func(t *testing.T, nodes []*rpctest.Node) {
			rpctest.Housemates(nodes)[1].Stop()
			l := foreign{listen(t, nodes[1].Addr)}
			go func() { _ = rpc.Serve(t.Context(), l, nodes[1].Identity, nodes[1].Mux) }()
		},
	} {
		t.Run(name, func(t *testing.T) {
			nodes, data, received := rpctest.New(t, 2), megabyte(), make(chan bool, 9)
			nodes[1].Mux.HandleFunc("PUT /node/put", func(_ http.ResponseWriter, r *http.Request) {
				got, err := io.ReadAll(r.Body)
				received <- err == nil && bytes.Equal(got, data) && r.ContentLength == int64(len(data))
			})
			arrange(t, nodes)
			for range 2 {
				bySocket, err := put(t.Context(), nodes[0], data)
				if err != nil || bySocket == (name == "housemates") || len(received) != 1 || !<-received {
					t.Fatalf("by the socket: %t; error: %v", bySocket, err)
				}
			}
		})
	}
}

func TestAHandlerGetsNothingOfABodyWhoseCallHasEnded(t *testing.T) {
	nodes, data := rpctest.Housemates(rpctest.New(t, 2)), megabyte()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	reused, read := make(chan bool), make(chan int)
	nodes[1].Mux.HandleFunc("PUT /node/put", func(_ http.ResponseWriter, r *http.Request) {
		cancel()
		<-reused
		got, _ := io.ReadAll(r.Body)
		read <- len(got)
	})
	if _, err := put(ctx, nodes[0], data); !errors.Is(err, context.Canceled) {
		t.Errorf("the call returned %v", err)
	}
	clear(data)
	if close(reused); <-read != 0 {
		t.Error("the handler read memory that had been reused")
	}
}

func TestAReplyIsLentUntilItIsClosedOrItsNodeStops(t *testing.T) {
	nodes, ended := rpctest.Housemates(rpctest.New(t, 2)), make(chan bool, 2)
	nodes[1].Mux.HandleFunc("POST /node/get", func(w http.ResponseWriter, r *http.Request) {
		data := megabyte()
		if rpc.Borrows(r) {
			rpc.Lend(w, r, [][]byte{data[:7], nil, data[7:]})
		}
		clear(data)
		ended <- true
	})
	borrow := func() *rpc.Reply {
		reply, err := nodes[0].Borrow(t.Context(), 1, "/node/get", nil, 1<<20)
		if err != nil {
			t.Fatal(err)
		}
		return reply
	}
	reply := borrow()
	if got, err := io.ReadAll(reply); err != nil || !bytes.Equal(got, megabyte()) || reply.Size != 1<<20 || nodes[0].WireBytes() != 1<<20 {
		t.Errorf("got %d bytes of %d, and counted %d: %v", len(got), reply.Size, nodes[0].WireBytes(), err)
	}
	reply.Close()
	<-ended

	reply = borrow()
	defer reply.Close()
	nodes[1].Stop()
	<-ended
	if got, err := io.ReadAll(reply); len(got) > 0 || !errors.Is(err, rpc.ErrUnreachable) {
		t.Errorf("got %d bytes from a node that had stopped: %v", len(got), err)
	}
}
