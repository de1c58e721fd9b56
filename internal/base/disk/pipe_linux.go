package disk

import (
	"errors"
	"io"
	"os"

	"golang.org/x/sys/unix"
)

const pipeBytes = 1 << 20

// WidenPipe asks for a pipe of 1 MiB, so that its writer can go on while its reader is busy. If that is refused, reading is only slower.
func WidenPipe(file *os.File) {
	_ = control(file, func(fd int) error { _, err := unix.FcntlInt(uintptr(fd), unix.F_SETPIPE_SZ, pipeBytes); return err }) //nolint:gosec // A descriptor is not negative.
}

// Tap shows a pipe's bytes before they leave it. So a process that is killed loses none that it had yet to write elsewhere.
// It holds no lock on the pipe between calls, as a splice to a file would for as long as the disk took.
type Tap struct {
	pipe *os.File
	// copies is a pipe of the tap's own, and null is /dev/null. They are -1 if they could not be opened.
	copies [2]int
	null   int
	// shown says that the last Peek left its bytes in the pipe.
	shown bool
	// packet is nil unless the file is a socket of packets, which must each be read whole. waiting is what is left of the last.
	packet, waiting []byte
}

// NewTap returns a Tap, which the caller must close.
func NewTap(pipe *os.File) *Tap {
	t := &Tap{pipe: pipe, copies: [2]int{-1, -1}, null: -1}
	if unix.Pipe2(t.copies[:], unix.O_CLOEXEC) == nil {
		_, _ = unix.FcntlInt(uintptr(t.copies[1]), unix.F_SETPIPE_SZ, pipeBytes) //nolint:gosec // A descriptor is not negative.
		t.null, _ = unix.Open(os.DevNull, unix.O_WRONLY|unix.O_CLOEXEC, 0)
	}
	_ = control(pipe, func(fd int) error { // which fails unless it is a socket
		kind, err := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_TYPE)
		if err == nil && kind != unix.SOCK_STREAM {
			t.packet = make([]byte, pipeBytes)
		}
		return err
	})
	return t
}

// Holds reports whether Peek has bytes to give, though the file may not be Readable.
func (t *Tap) Holds() bool { return len(t.waiting) > 0 }

// Peek returns the next bytes of a Readable file, or io.EOF. They stay in a pipe or a stream's socket until Pass is called.
func (t *Tap) Peek(p []byte) (n int, err error) {
	if t.packet != nil {
		return t.peekPacket(p)
	}
	err = control(t.pipe, func(fd int) error {
		copied, err := unix.Tee(fd, t.copies[1], len(p), unix.SPLICE_F_NONBLOCK)
		if err == nil {
			n = int(copied)
			return readAll(t.copies[0], p[:n])
		}
		if !errors.Is(err, unix.EAGAIN) && !errors.Is(err, unix.EINTR) {
			n, _, err = unix.Recvfrom(fd, p, unix.MSG_PEEK|unix.MSG_DONTWAIT)
		}
		return err
	})
	t.shown = err == nil
	switch {
	case errors.Is(err, unix.EAGAIN) || errors.Is(err, unix.EINTR):
		return 0, nil
	case errors.Is(err, unix.ENOTSOCK): // it is a device, or a pipe that can't be copied
		return t.pipe.Read(p)
	case err != nil:
		return 0, &os.PathError{Op: "read", Path: t.pipe.Name(), Err: err}
	case n == 0:
		return 0, io.EOF
	}
	return n, nil
}

func (t *Tap) peekPacket(p []byte) (int, error) {
	if len(t.waiting) == 0 {
		n, err := t.pipe.Read(t.packet)
		if n == 0 {
			return 0, err
		}
		t.waiting = t.packet[:n]
	}
	n := copy(p, t.waiting)
	t.waiting = t.waiting[n:]
	return n, nil
}

// Pass takes the n bytes that Peek has just returned out of the pipe.
func (t *Tap) Pass(n int) error {
	if !t.shown {
		return nil
	}
	return control(t.pipe, func(fd int) error {
		for n > 0 {
			moved, err := unix.Splice(fd, nil, t.null, nil, n, unix.SPLICE_F_NONBLOCK)
			if err != nil || moved == 0 {
				return readAll(fd, make([]byte, n))
			}
			n -= int(moved)
		}
		return nil
	})
}

// readAll fills p with bytes that are known to wait.
func readAll(fd int, p []byte) error {
	for len(p) > 0 {
		n, err := unix.Read(fd, p)
		switch {
		case errors.Is(err, unix.EINTR):
		case err != nil:
			return err
		case n == 0:
			return io.ErrUnexpectedEOF
		default:
			p = p[n:]
		}
	}
	return nil
}

// Close leaves the pipe open.
func (t *Tap) Close() {
	for _, fd := range []int{t.copies[0], t.copies[1], t.null} {
		if fd >= 0 {
			unix.Close(fd)
		}
	}
}
