package recipe

import (
	"strconv"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

// IsApartFrom reports whether two selections are surely different cut-outs of a signal, however they are spelt:
// stretches that begin at different times, or bands that don't overlap. The whole signal is apart from none.
func (s Selection) IsApartFrom(other Selection) bool {
	low, high, banded := s.bandEdges()
	otherLow, otherHigh, otherBanded := other.bandEdges()
	if banded && otherBanded && (high <= otherLow || otherHigh <= low) {
		return true
	}
	_, dated := signal.ParseTime(s.From)
	_, otherDated := signal.ParseTime(other.From)
	from, err := secondsAfter(signal.Time{}, s.From)
	otherFrom, otherErr := secondsAfter(signal.Time{}, other.From)
	return s.Timed() && other.Timed() && err == nil && otherErr == nil && dated == otherDated && from != otherFrom
}

// bandEdges returns those of the Band, in MHz, if there is one.
func (s Selection) bandEdges() (low, high float64, ok bool) {
	lowText, highText, _ := strings.Cut(s.Band, ":")
	low, errLow := strconv.ParseFloat(strings.TrimSpace(lowText), 64)
	high, errHigh := strconv.ParseFloat(strings.TrimSpace(highText), 64)
	return low, high, errLow == nil && errHigh == nil
}
