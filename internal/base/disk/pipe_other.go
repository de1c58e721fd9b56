//go:build !linux

package disk

import "os"

// WidenPipe does nothing on this system.
func WidenPipe(*os.File) {}

// Tap reads a pipe. On this system its bytes leave it at once.
type Tap struct{ pipe *os.File }

// NewTap returns a Tap.
func NewTap(pipe *os.File) *Tap { return &Tap{pipe} }

// Peek returns the next bytes of a Readable file, or io.EOF.
func (t *Tap) Peek(p []byte) (int, error) { return t.pipe.Read(p) }

// Holds reports false on this system.
func (*Tap) Holds() bool { return false }

// Pass does nothing on this system.
func (*Tap) Pass(int) error { return nil }

// Close does nothing on this system.
func (*Tap) Close() {}
