package replica

import (
	"math"
	"slices"
	"strconv"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
)

// freePrefix and a segment's number hold its free bytes. Every node hears of each change, so a large cluster keeps
// only those of a sample, which give the usual room, and of the segments that have less than is ample.
const freePrefix = noticePrefix + "free/"

// sampleSize is about how many segments the sample has.
const sampleSize = 64

// sampled reports whether a segment is in the sample. Steps of the golden ratio spread that evenly, whatever pattern the disks' sizes follow.
func (r *Roster) sampled(segment int) bool {
	_, place := math.Modf(float64(segment) * math.Phi)
	return place*float64(len(r.Sites)) < sampleSize
}

// ampleRoom is three quarters of the median disk's free space. Disks with more all take the same share of new pieces,
// since a job is quickest on rows that lie evenly. Those with less take less, so that all are full at about the same time.
func (r *Roster) ampleRoom() int64 {
	var free []int64
	for _, site := range r.Sites {
		if bytes, ok := r.free[site.Segment]; ok && r.TakesWrites(site) {
			free = append(free, bytes)
		}
	}
	if len(free) == 0 {
		return 0
	}
	slices.Sort(free)
	return free[len(free)/2] / 4 * 3
}

// Share returns how much of an equal share of new pieces a segment should take, up to 1.
func (r *Roster) Share(segment int) float64 {
	if free, ok := r.free[segment]; ok && free < r.ample {
		return float64(free) / float64(r.ample)
	}
	return 1
}

// tellFree returns the change, if one is due, that tells the cluster of a segment's free bytes. None is due for under an eighth.
func (r *Roster) tellFree(segment int, free int64) []catalog.Op {
	key, sampled := freePrefix+strconv.Itoa(segment), r.sampled(segment)
	told, ok := r.free[segment]
	switch {
	case !sampled && free >= r.ample && !ok:
		return nil
	case !sampled && free > r.ample+r.ample/8:
		return []catalog.Op{catalog.Delete(key)}
	case !ok || max(free, told)-min(free, told) > max(free, told)/8:
		return []catalog.Op{catalog.PutJSON(key, free)}
	}
	return nil
}
