package api

import (
	"math"
	"strings"

	"github.com/dustin/go-humanize"
)

// ParseSize reads a number of bytes, such as 512MiB or 1.5TB. A comma is
// refused, since it may mark decimals as well as thousands.
func ParseSize(text string) (bytes int64, ok bool) {
	n, err := humanize.ParseBytes(text)
	return int64(n), err == nil && n <= math.MaxInt64 && !strings.Contains(text, ",")
}
