// Package headroom puts off the first garbage collection of a program that imports it.
//
// Libraries allocate 3 MB as they start, and Go first collects at 4 MB. So a command that
// lives for 20 ms would collect twice, which is a fifth of its processor time. This is a package of its
// own, with few imports, so that it is initialised before those libraries.
package headroom

import (
	"runtime"
	"runtime/debug"
)

// firstPercent moves the first collection to 32 MB.
const firstPercent = 800

func init() {
	usual := debug.SetGCPercent(firstPercent)
	runtime.AddCleanup(new([64]byte), func(percent int) { debug.SetGCPercent(percent) }, usual)
}
