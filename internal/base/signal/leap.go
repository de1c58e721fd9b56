package signal

import (
	"slices"
	"time"
)

// leapMidnights holds the Unix time of each midnight that a leap second came
// before, from IERS Bulletin C. One that is announced later must be added here.
var leapMidnights = func() (midnights []int64) {
	for _, month := range []int{
		1972_07, 1973_01, 1974_01, 1975_01, 1976_01, 1977_01, 1978_01, 1979_01, 1980_01,
		1981_07, 1982_07, 1983_07, 1985_07, 1988_01, 1990_01, 1991_01, 1992_07, 1993_07,
		1994_07, 1996_01, 1997_07, 1999_01, 2006_01, 2009_01, 2012_07, 2015_07, 2017_01,
	} {
		midnights = append(midnights, time.Date(month/100, time.Month(month%100), 1, 0, 0, 0, 0, time.UTC).Unix())
	}
	return midnights
}()

// Elapsed returns the whole seconds since 1970, with leap seconds counted.
func (t Time) Elapsed() int64 {
	leaps, _ := slices.BinarySearch(leapMidnights, t.Unix+1)
	if t.Leap {
		leaps++
	}
	return t.Unix + int64(leaps)
}

// FromElapsed is the inverse of Elapsed.
func FromElapsed(seconds int64) Time {
	for _, midnight := range leapMidnights {
		if seconds == midnight {
			return Time{Unix: midnight - 1, Leap: true}
		}
		if seconds > midnight {
			seconds--
		}
	}
	return Time{Unix: seconds}
}

// DaySeconds returns the length of a modified Julian day: 86401 s if it ends
// with a leap second, and otherwise 86400.
func DaySeconds(day int64) int64 { return FromMJD(day+1, 0).Elapsed() - FromMJD(day, 0).Elapsed() }

// LeapsAround returns the midnight that ended the latest leap second before t, and the one that
// ends the next, or the one that t is in. Each is the zero Time if there is none.
func LeapsAround(t Time) (latest, next Time) {
	i, _ := slices.BinarySearch(leapMidnights, t.Unix+1)
	if i > 0 {
		latest.Unix = leapMidnights[i-1]
	}
	if i < len(leapMidnights) {
		next.Unix = leapMidnights[i]
	}
	return latest, next
}
