// Package monotonic gives times for measuring intervals, whatever this machine's clock reads.
//
// time.Now leaves out its monotonic reading while the clock is past 2157, as a failed one may be. Such a time
// lies a century ahead once the clock is put right, and whatever waits for it to grow old waits for ever.
package monotonic

import (
	"time"
	"unsafe"
)

// Now is time.Now, but always has a monotonic reading. Compare it only with other times of this process.
func Now() time.Time { return mend(time.Now()) }

func mend(now time.Time) time.Time {
	if now != now.Round(0) || now.Year() < 2157 { //nolint:staticcheck // only == sees the reading; times in a synctest bubble have none
		return now
	}
	return processStart.Add(time.Since(processStart))
}

// processStart has the monotonic reading 0, and a date in 2021. Package time has no way to
// make one while the clock is wrong, as it may be from the start. A test checks this layout.
var processStart = *(*time.Time)(unsafe.Pointer(&struct {
	wall     uint64 // a flag for the reading, and then seconds since 1885
	reading  int64
	location *time.Location
}{wall: 1<<63 | 1<<62}))
