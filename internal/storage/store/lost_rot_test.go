package store

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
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

func TestAFileThatLostAndFoundSharesWithAVersionCountsOnce(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	c.ingest("x", small(1), api.Distribution{})
	file := c.pieces("x")[0].Copies[0]
	seg := c.stores[file.Node].Files.Local()[file.Segment]
	c.must(seg.Preserve(file.File))
	if seg.MeasureLost(); seg.Status().LostAndFoundBytes != 0 {
		t.Errorf("%d bytes count again", seg.Status().LostAndFoundBytes)
	}
	c.must(seg.Remove(c.ctx, file.File))
	if seg.MeasureLost(); seg.Status().LostAndFoundBytes == 0 {
		t.Error("it does not count once only lost+found has it")
	}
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
	c.rotLost(rotten)
	c.drain(sound.Node)
	c.staysUndrained(sound.Node)
	c.start(sound.Node)
	c.run(sound.Node).drainAndRemove(sound.Node)
	c.comesBack("x", small(1))
}

func TestANodeIsNotRemovedWithTheOnlyCopyOfAFileInLostAndFoundThatIsNotEmpty(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	backup := c.backup()
	c.paired("x", small(1))
	copies := c.pieces("x")[0].Copies
	cut, sound := copies[0], copies[1]
	c.acceptLoss(backup)
	c.eventually(c.healthy)
	c.halt(cut.Node)
	c.stop(sound.Node)
	c.must(c.disks[cut.Segment].Patch("lost+found/"+cut.File.String(), 0, nil, 0))
	c.run(cut.Node).drain(sound.Node)
	c.staysUndrained(sound.Node)
	c.start(sound.Node)
	c.run(sound.Node).drainAndRemove(sound.Node)
	c.comesBack("x", small(1))
}

// A copy whose footers have rotted seems to be of format 1, and longer. Its holder asks the other for that many bytes.
func TestAReadAtTheSizeOfARottenCopyDoesNotCondemnTheSoundOne(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	backup := c.backup()
	c.paired("x", small(1))
	p := c.pieces("x")[0]
	c.acceptLoss(backup)
	c.eventually(c.healthy)
	for node := range c.stores {
		c.halt(node)
	}
	rotten, sound := p.Copies[0], p.Copies[1]
	c.disks[rotten.Segment].Edit("lost+found/"+rotten.File.String(), func(data []byte) { clear(data) })
	wrong, err := c.stores[rotten.Node].Files.Local()[rotten.Segment].Size(rotten.File)
	c.must(err)
	seg := c.stores[sound.Node].Files.Local()[sound.Segment]
	c.refused(errs.Corrupt, seg.Reread(c.ctx, segment.Background, sound.File, wrong, io.Discard))
	if !seg.Has(sound.File, p.Size) {
		t.Errorf("after a read of %d bytes, the sound file of %d counts as damaged", wrong, p.Size)
	}
	c.run().drainAndRemove(sound.Node)
	c.comesBack("x", small(1))
}

func TestAFileThatIsBeyondMendingHoldsUpNoRemovalOfAnotherNode(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]func(*cluster, []replica.Copy) (damaged []replica.Copy){
		"rotten in both copies": func(c *cluster, copies []replica.Copy) []replica.Copy {
			c.rotLost(copies...)
			return copies
		},
		"torn, with no other copy": func(c *cluster, copies []replica.Copy) []replica.Copy {
			c.must(c.disks[copies[0].Segment].Patch("lost+found/"+copies[0].File.String(), 1000, nil, 0))
			c.must(c.disks[copies[1].Segment].Remove("lost+found/" + copies[1].File.String()))
			return copies[:1]
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 4)
			backup := c.backup()
			c.paired("x", small(1))
			copies := c.pieces("x")[0].Copies
			c.acceptLoss(backup)
			c.eventually(c.healthy)
			damaged := damage(c, copies)
			c.awaitRuined(damaged...)
			c.stop(2) // which never had the file
			for _, file := range damaged {
				c.halt(file.Node)
				c.boot(file.Node)
				c.run(file.Node)
			}
			c.drainAndRemove(2)
		})
	}
}

func TestANodeIsNotRemovedWithASoundThirdCopyOfAFileInLostAndFound(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	backup := c.backup()
	c.paired("x", small(1))
	p := c.pieces("x")[0]
	c.acceptLoss(backup)
	c.eventually(c.healthy)
	var sound bytes.Buffer
	first, third := p.Copies[0], 2
	c.must(c.stores[first.Node].Files.Local()[first.Segment].Reread(c.ctx, segment.Job, first.File, p.Size, &sound))
	c.must(c.stores[third].Files.Local()[third*perNode].WriteLost(c.ctx, first.File, sound.Bytes()))
	for node := range c.stores {
		c.halt(node)
	}
	c.stop(third)
	c.rotLost(p.Copies...)
	for _, file := range p.Copies {
		c.refused(errs.Corrupt, c.stores[file.Node].Files.Local()[file.Segment].ScrubLost(c.ctx, file.File, p.Size))
	}
	c.run(0, 1, 3, 4).drain(third)
	c.staysUndrained(third)
	c.start(third)
	c.run(third).drainAndRemove(third)
	c.comesBack("x", small(1))
}

func TestARuinedFileIsMendedFromAnOldDisk(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	backup := c.backup()
	c.paired("x", small(1))
	copies := c.pieces("x")[0].Copies
	c.acceptLoss(backup)
	c.eventually(c.healthy)
	here, there := copies[0], copies[1]
	old := c.disks[there.Segment].Clone()
	c.rotLost(copies...)
	c.awaitRuined(copies...)
	c.halt(there.Node)
	c.disks[there.Segment] = old
	c.boot(there.Node)
	c.run(there.Node).eventually(func() error {
		return errIf(c.stores[here.Node].Files.Local()[here.Segment].IsRotten(here.File))
	})
	if _, err := c.disks[here.Segment].Size("ruined-" + here.File.String()); err == nil {
		t.Error("the file is sound, and still has its note")
	}
	c.comesBack("x", small(1))
}

// rotLost damages some files in lost+found beyond what their parity can mend.
func (c *cluster) rotLost(files ...replica.Copy) {
	for _, file := range files {
		c.disks[file.Segment].Edit("lost+found/"+file.File.String(), func(data []byte) { segmenttest.RuinParity(data); data[0] ^= 4 })
	}
}

// awaitRuined waits until the holders of some damaged files have noted that no node has a sound copy.
func (c *cluster) awaitRuined(files ...replica.Copy) {
	c.t.Helper()
	for _, file := range files {
		c.eventually(func() error { return second(c.disks[file.Segment].Size("ruined-" + file.File.String())) })
	}
}

// staysUndrained fails if a node may be removed within the time of a census.
func (c *cluster) staysUndrained(node int) {
	c.t.Helper()
	for began := time.Now(); time.Since(began) < 100*testPace; {
		if drained, _ := c.stores[0].Drained(c.ctx, node); drained {
			c.t.Fatalf("node %d may be removed", node)
		}
	}
}

func TestRotThatWasKnownBeforeARestoreIsKnownInLostAndFound(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	backup := c.backup()
	c.paired("x", small(1))
	piece := c.pieces("x")[0]
	for node := range c.stores { // so that neither copy is mended
		c.halt(node)
	}
	for _, file := range piece.Copies {
		c.disks[file.Segment].Edit(file.File.String(), func(data []byte) { segmenttest.RuinParity(data); data[0] ^= 4 })
	}
	if c.stores[0].Files.FetchRows(c.ctx, segment.Job, piece, piece, make([]byte, piece.Size)) == nil {
		t.Fatal("the piece can still be read")
	}
	c.acceptLoss(backup)
	if lacks := c.found()["x"].MissingRows; lacks != int64(piece.Box.Streams) {
		t.Fatalf("the list says that it lacks %d rows", lacks)
	}
	c.awaitRuined(piece.Copies...)
}
