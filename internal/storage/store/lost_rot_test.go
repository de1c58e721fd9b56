package store

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/knownbug"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment/segmenttest"
)

func TestRotInLostAndFoundIsMendedUnread(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	backup := c.backup()
	c.ingest("x", small(1), api.Distribution{})
	pieces := c.pieces("x")
	c.acceptLoss(backup)
	edit := func(file replica.Copy, change func([]byte)) {
		c.disks[file.Segment].Edit("lost+found/"+file.File.String(), change)
	}
	kinds := []func([]byte){
		func(data []byte) { data[0] ^= 4 },
		func(data []byte) { segmenttest.RuinParity(data); data[0] ^= 4 },
		func(data []byte) { clear(data) }, // and with that its length
	}
	for side := range replica.Copies { // the second are mended from the first
		sound := make([][]byte, len(pieces))
		for i, p := range pieces {
			edit(p.Copies[side], func(data []byte) {
				sound[i] = slices.Clone(data)
				kinds[(i+side)%len(kinds)](data)
			})
		}
		c.eventually(func() (err error) {
			for i, p := range pieces {
				edit(p.Copies[side], func(data []byte) {
					if !bytes.Equal(data, sound[i]) {
						err = fmt.Errorf("copy %d of piece %d is still rotten", side, i)
					}
				})
			}
			return err
		})
	}
	c.comesBack("x", small(1))
}

func TestLostAndFoundCountsAsStoredUntilItIsDeleted(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	backup := c.backup()
	c.ingest("x", small(1), api.Distribution{})
	var samples int64
	for _, p := range c.pieces("x") {
		samples += replica.Copies * p.Size
	}
	awaitStored := func(least, most int64) {
		c.eventually(func() error {
			var total int64
			for _, s := range c.stores {
				stored, _ := api.NodeStatus{Segments: s.Files.Segments()}.Space()
				total += stored
			}
			if total < least || total > most {
				return fmt.Errorf("%d bytes count as stored, not %d to %d", total, least, most)
			}
			return nil
		})
	}
	c.acceptLoss(backup)
	c.eventually(c.emptied)
	awaitStored(samples, 4*samples) // small files are much parity
	c.deleteLost()
	awaitStored(0, 0)
}

func TestANodeIsNotRemovedWithTheOnlySoundCopyOfAFileInLostAndFound(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	backup := c.backup()
	c.paired("x", small(1))
	copies := c.pieces("x")[0].Copies
	rotten, sound := copies[0], copies[1]
	c.acceptLoss(backup)
	c.eventually(c.healthy)
	c.stop(sound.Node)
	c.disks[rotten.Segment].Edit("lost+found/"+rotten.File.String(), func(data []byte) { segmenttest.RuinParity(data); data[0] ^= 4 })
	c.drain(sound.Node)
	for began := time.Now(); time.Since(began) < 100*testPace; {
		if drained, _ := c.stores[0].Drained(c.ctx, sound.Node); drained {
			t.Fatalf("node %d may be removed", sound.Node)
		}
	}
	c.start(sound.Node)
	c.run(sound.Node).drainAndRemove(sound.Node)
	c.comesBack("x", small(1))
}

func TestAFileThatIsBeyondMendingHoldsUpNoRemovalOfAnotherNode(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	backup := c.backup()
	c.paired("x", small(1))
	copies := c.pieces("x")[0].Copies
	c.acceptLoss(backup)
	for _, file := range copies {
		c.disks[file.Segment].Edit("lost+found/"+file.File.String(), func(data []byte) { segmenttest.RuinParity(data); data[0] ^= 4 })
	}
	c.eventually(func() error {
		return errIf(!c.stores[copies[0].Node].Files.Local()[copies[0].Segment].IsRotten(copies[0].File))
	})
	c.stop(2)
	c.drain(2)
	broken := errors.New("node 2, which never had the file, is not drained")
	for began := time.Now(); broken != nil && time.Since(began) < 200*testPace; {
		if drained, _ := c.stores[0].Drained(c.ctx, 2); drained {
			broken = nil
		}
	}
	knownbug.Expect(t, "A damaged file in lost+found holds up the removal of any dead node", broken)
}
