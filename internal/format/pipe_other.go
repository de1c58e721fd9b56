//go:build !linux

package format

import "os"

func widenPipe(*os.File) {}
