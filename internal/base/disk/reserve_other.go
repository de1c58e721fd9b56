//go:build !linux

package disk

import "os"

// Reserve is advice that only Linux takes.
func Reserve(_ *os.File, _, _ int64) {}
