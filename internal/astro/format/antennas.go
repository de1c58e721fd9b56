package format

import (
	"maps"
	"regexp"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

// antennaKey matches the keys under which recorders count antennas, beams or inputs, such as NANT, NINPUTS and NUM_STATIONS.
var antennaKey = regexp.MustCompile(`^(?:N|NR|NOF|NUM)_?(ANT|ANTENNAE?|BEAM|DISH|DISHE|ELEMENT|FEED|INP|INPUT|STAND|STAT|STATION|STN|TEL|TELESCOPE|TILE|SIGNAL|STREAM)S?(?:_(?:DATA|FILE|REC|RECORDED|USED))?$`)

// antennaKeys returns the header's keys that match antennaKey, in order.
func (f *fields) antennaKeys() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(f.values)), func(key string) bool { return !antennaKey.MatchString(key) })
}

// requireOneAntenna refuses a header that counts several antennas or beams. Their samples would be read as those of one, end to end.
func (f *fields) requireOneAntenna(m signal.Meta) {
	for _, key := range f.antennaKeys() {
		most := 1
		switch antennaKey.FindStringSubmatch(key)[1] {
		case "INP", "INPUT", "SIGNAL":
			most = m.NPol // each polarisation is an input
		case "STREAM":
			most = m.Streams()
		}
		if (&fields{values: f.values}).number(key) > float64(most) {
			f.failf("%s is %s, and a file of several antennas or beams cannot be read; form a beam or split one out first, or if it holds only one, give --header %[1]s=1", key, f.values[key])
		}
	}
}
