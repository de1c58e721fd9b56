//go:build !linux

package disk

import (
	"errors"
	"os"
)

// WidenPipe does nothing on this system.
func WidenPipe(*os.File) {}

// Splice is unsupported on this system.
func Splice(_, _ *os.File, _ int) (int, error) { return 0, errors.ErrUnsupported }
