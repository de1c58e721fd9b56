package rpc

import (
	"cmp"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// crypto/tls makes a system call for each 16 KiB record, which costs more than
// the encryption. A socket batches records on both sides. A buffer is
// held only while it has bytes in it, so idle connections cost nothing.
const (
	recordSize = 16 << 10
	batchSize  = 256 << 10
	batchRoom  = batchSize + 4<<10 // with the records' headers and tags
)

var batches = sync.Pool{New: func() any { return new([batchRoom]byte) }}

// gatherTime is the longest that bytes wait in the kernel for the rest of their batch. Any
// byte is a sign of life, so those of a slow link must be seen well within a tick.
const gatherTime = 20 * time.Millisecond

// keepAlive finds connections whose other end has restarted or gone. Nothing else ends a reply that
// a quick reboot cut short, or a request whose sender lost power. It slows with the tick, since on a large cluster hundreds are idle.
func keepAlive(tick time.Duration) net.KeepAliveConfig {
	return net.KeepAliveConfig{Enable: true, Idle: 20 * tick, Interval: 2 * time.Second, Count: 10}
}

// keptAlive is a TCP connection, real or simulated.
type keptAlive interface {
	SetKeepAliveConfig(config net.KeepAliveConfig) error
}

// socket is the layer under TLS.
type socket struct {
	net.Conn
	raw   syscall.RawConn // nil if the connection is not the kernel's
	heard *hearing
	reads atomic.Int64 // that have brought bytes

	in     *[batchRoom]byte // TLS reads one at a time
	unread []byte
	// awaited is the size of the read that TLS is serving. net/http asks for more than a record only of a body that has that much left.
	awaited  atomic.Int64
	lowWater struct {
		sync.Mutex
		bytes int // SO_RCVLOWAT, or 0 for its default
	}

	mu struct {
		sync.Mutex
		out    *[batchRoom]byte // nil unless corked
		filled int
	}
}

func newSocket(c net.Conn, tick time.Duration, heard *hearing) (*socket, error) {
	if c, ok := c.(keptAlive); ok {
		_ = c.SetKeepAliveConfig(keepAlive(tick)) // fails only if already closed, which the first read reports
	}
	tcp, ok := c.(*net.TCPConn)
	if !ok {
		return &socket{Conn: c, heard: heard}, nil
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		c.Close()
		return nil, err
	}
	return &socket{Conn: c, raw: raw, heard: heard}, nil
}

func (s *socket) Read(p []byte) (int, error) {
	if s.raw == nil {
		n, err := s.Conn.Read(p)
		if n > 0 {
			s.reads.Add(1)
			s.heard.note()
		}
		return n, err
	}
	if len(s.unread) == 0 {
		if err := s.fill(); err != nil {
			return 0, err
		}
	}
	n := copy(p, s.unread)
	if s.unread = s.unread[n:]; len(s.unread) == 0 {
		batches.Put(s.in)
		s.in, s.unread = nil, nil
	}
	return n, nil
}

// fill reads a batch. If none has come it sleeps until most of what is awaited has, since waking costs more than a packet's bytes do.
func (s *socket) fill() error {
	gather := min(batchSize, max(0, int(s.awaited.Load())-2*recordSize)) // TLS may hold a record of it already
	var failure error
	var impatience *time.Timer
	err := s.raw.Read(func(fd uintptr) bool {
		if failure = s.take(fd); wouldBlock(failure) && s.setLowWater(fd, gather) {
			failure = s.take(fd) // what came meanwhile woke nobody
		}
		if wouldBlock(failure) && gather > 0 && impatience == nil {
			impatience = time.AfterFunc(gatherTime, s.wakeForAnyByte)
		} else if impatience != nil {
			impatience.Reset(gatherTime)
		}
		return !wouldBlock(failure)
	})
	if impatience != nil {
		impatience.Stop()
	}
	if err = cmp.Or(err, s.explain("read", failure)); err != nil {
		return err
	}
	if len(s.unread) == 0 {
		return io.EOF
	}
	s.reads.Add(1)
	s.heard.note()
	return nil
}

// take reads whatever has come.
func (s *socket) take(fd uintptr) error {
	in := batches.Get().(*[batchRoom]byte)
	n, err := readNow(int(fd), in[:])
	if n > 0 {
		s.in, s.unread = in, in[:n]
	} else {
		batches.Put(in)
	}
	return err
}

// setLowWater sets how many bytes must come before the reader is woken, and reports whether that is fewer than before.
func (s *socket) setLowWater(fd uintptr, bytes int) (lowered bool) {
	s.lowWater.Lock()
	defer s.lowWater.Unlock()
	before := s.lowWater.bytes
	if bytes != before && syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVLOWAT, max(1, bytes)) == nil {
		s.lowWater.bytes = bytes
	}
	return bytes < before
}

func (s *socket) wakeForAnyByte() {
	_ = s.raw.Control(func(fd uintptr) { s.setLowWater(fd, 0) }) // fails only if closed
}

func wouldBlock(err error) bool { return err == syscall.EAGAIN } //nolint:errorlint // a bare errno

// explain words the error of a system call as package net does.
func (s *socket) explain(call string, err error) error {
	if err == nil {
		return nil
	}
	return &net.OpError{Op: call, Net: "tcp", Source: s.LocalAddr(), Addr: s.RemoteAddr(), Err: os.NewSyscallError(call, err)}
}

// send hands all of p to the kernel.
func (s *socket) send(p []byte) (sent int, _ error) {
	if s.raw == nil {
		return s.Conn.Write(p)
	}
	var failure error
	err := s.raw.Write(func(fd uintptr) bool {
		for failure = nil; sent < len(p) && failure == nil; {
			var n int
			n, failure = writeNow(int(fd), p[sent:])
			sent += max(0, n)
		}
		return !wouldBlock(failure)
	})
	return sent, cmp.Or(err, s.explain("write", failure))
}

func (s *socket) Write(p []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.mu.out == nil {
		return s.send(p)
	}
	if s.mu.filled+len(p) > batchRoom {
		if err := s.flush(); err != nil {
			return 0, err
		}
	}
	s.mu.filled += copy(s.mu.out[s.mu.filled:], p) // one record, so it fits
	return len(p), nil
}

func (s *socket) flush() error {
	_, err := s.send(s.mu.out[:s.mu.filled])
	s.mu.filled = 0
	return err
}

// cork holds the socket's writes back into batches.
func (s *socket) cork() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.mu.out = batches.Get().(*[batchRoom]byte)
}

// sendNow gives the kernel as much of the batch as it takes without waiting, and reports whether that was all.
func (s *socket) sendNow() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.raw != nil {
		_ = s.raw.Write(func(fd uintptr) bool { // uncork meets any failure again
			n, _ := writeNow(int(fd), s.mu.out[:s.mu.filled])
			s.mu.filled = copy(s.mu.out[:], s.mu.out[max(0, n):s.mu.filled])
			return true
		})
	}
	return s.mu.filled == 0
}

// uncork sends the last batch, unless the writes have failed with err.
func (s *socket) uncork(err error) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if err == nil && s.mu.filled > 0 {
		err = s.flush()
	}
	batches.Put(s.mu.out)
	s.mu.out, s.mu.filled = nil, 0
	return err
}
