package segment_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment/segmenttest"
)

//proves:sort-arrivals
//proves:sort-replaced
func TestOnlyOwnersWithFilesFromBeforeTheMountAreSorted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const old, resumed, mended, written, repaired, dropped = 1, 2, 3, 4, 5, 6
		d := segmenttest.NewDisk()
		s := open(d)
		write := func(owner, serial uint64) error {
			return s.Write(t.Context(), segment.Job, segment.Name{Owner: owner, Serial: serial}, 1, strings.NewReader("a"))
		}
		replace := func(owner uint64) error {
			return s.Replace(t.Context(), segment.Job, segment.Name{Owner: owner, Serial: 1}, 1, strings.NewReader("a"))
		}
		before := errors.Join(write(old, 1), write(resumed, 1), write(mended, 1))
		synctest.Wait()
		s = open(d.Crashed())
		after := errors.Join(write(resumed, 2), replace(mended), write(written, 1), replace(repaired))
		after = errors.Join(after, write(dropped, 1), s.Discard(t.Context(), segment.Name{Owner: dropped, Serial: 1}, 5))
		owners, err := s.Unsorted(5) // which would list segment.Unclaimed too, had that file been set aside
		if slices.Sort(owners); errors.Join(before, after, err) != nil || !slices.Equal(owners, []uint64{old, resumed, mended}) {
			t.Errorf("the owners to sort are %v: %v", owners, errors.Join(before, after, err))
		}
		synctest.Wait()
	})
}
