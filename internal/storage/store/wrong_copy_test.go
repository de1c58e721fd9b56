package store

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/knownbug"
	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

// withWrongCopy gives the first piece of x a copy with other bytes, under good page checksums.
func withWrongCopy(t *testing.T, nodes int) (c *cluster, src *source, wrong, right replica.Copy) {
	c = newCluster(t, nodes)
	src = c.ingestSmall("x", 4, api.Distribution{})
	c.chores()
	p := c.pieces("x")[0]
	c.must(c.stores[0].Files.Overwrite(c.ctx, p.Copies[0], make([]byte, p.Size)))
	return c, src, p.Copies[0], p.Copies[1]
}

// readsOn reads all of x on one node, which prefers its own copies.
func (c *cluster) readsOn(node int, src *source) error {
	snap, err := c.stores[node].Peek(c.ctx, "x")
	if err != nil {
		return err
	}
	return matches(c.ctx, snap, src, snap.Range(0, snap.Samples))
}

// isRight returns nil if every copy of x has its checksum.
func (c *cluster) isRight() error {
	check, err := c.stores[0].Check(c.ctx, "x")
	return errors.Join(err, errIf(check.SingleRows+check.ShortRows > 0))
}

//proves:read-shuns-wrong
func TestAWrongCopyIsShunnedOnceFoundAndThenReplaced(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c, src, wrong, _ := withWrongCopy(t, 3)
		c.must(errIf(c.isRight() == nil))
		c.must(c.readsOn(wrong.Node, src))
		c.boot(wrong.Node)
		c.must(c.readsOn(wrong.Node, src))
		c.run().soon(c.isRight)
	})
}

func TestTheScrubberFindsAWrongCopy(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c, src, wrong, _ := withWrongCopy(t, 3)
		c.run().soon(func() error { return c.readsOn(wrong.Node, src) })
	})
}

//proves:verify-sum
func TestARebuildDoesNotSpreadAWrongLastCopy(t *testing.T) {
	for _, oldLabels := range []bool{false, true} {
		t.Run(fmt.Sprint("labels of an earlier release ", oldLabels), func(t *testing.T) {
			memnet.Test(t, func(t *testing.T) {
				c, src, wrong, right := withWrongCopy(t, 4)
				if seg := c.stores[wrong.Node].Files.Local()[wrong.Segment]; oldLabels {
					now := seg.LabelOf(wrong.File)
					seg.SetLabels(map[segment.Name]segment.Label{wrong.File: now.Identity().With(now.Need())})
				}
				c.remove(right)
				c.drain(right.Node)
				for range 3 {
					_ = c.stores[wrong.Node].Repair(c.ctx) // which can't make the copy
				}
				var copies []replica.Copy
				for file := range c.onDisk() {
					if file.File.First() == wrong.File.First() {
						copies = append(copies, file)
					}
				}
				if !slices.Equal(copies, []replica.Copy{wrong}) {
					t.Errorf("the piece has the files %v, and not just the wrong one", copies)
				}
				c.refused(errs.Unavailable, c.readsOn(wrong.Node, src))
			})
		})
	}
}

//proves:vouch-sum
func TestAnExtractReadsPastAWrongCopy(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c, src, wrong, _ := withWrongCopy(t, 3)
		request := api.ExtractRequest{Input: "x", Into: "part", From: "100e-6", Duration: 1500e-6}
		c.must(second(c.stores[wrong.Node].Extract(c.ctx, ann, request)))
		c.must(c.reads("part", src.part(100, 1600)))
	})
}

func TestASealReplacesTheBadCopiesThatItHasLinked(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 8)
		src := c.ingestSmall("x", 16, api.Distribution{})
		for i, p := range c.pieces("x") {
			if i%2 == 0 {
				c.rot(p.Copies[0], 0)
			} else {
				c.must(c.stores[0].Files.Overwrite(c.ctx, p.Copies[0], make([]byte, p.Size)))
			}
		}
		c.must(c.sealing("x", true)(c.ctx))
		c.must(errors.Join(c.isRight(), c.reads("x", src)))
	})
}

func TestAWitnessVouchesOnlyForPiecesThatWereReadWholeAndRight(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c, _, wrong, _ := withWrongCopy(t, 3)
		s, box := c.stores[wrong.Node], c.pieces("x")[0].Box
		snap, err := s.Peek(c.ctx, "x")
		c.must(err)
		read := func(ends ...int64) (bool, error) {
			ctx, witness := replica.WithWitness(c.ctx)
			for i := 1; i < len(ends); i++ {
				part := box.Clip(ends[i-1], ends[i])
				c.must(snap.Read(ctx, part, make([]byte, snap.BoxBytes(part))))
			}
			return witness.Verdict(ctx, s.Files)
		}
		if vouched, err := read(0, 100); vouched || err != nil {
			t.Errorf("a part of a piece is vouched for: %v", err)
		}
		c.refused(errs.Unavailable, second(read(0, 100, box.To)))
		if vouched, err := read(0, 100, box.To); !vouched || err != nil {
			t.Errorf("the other copy is not vouched for: %v", err)
		}
	})
}

func TestAPageThatIsBadInBothCopiesIsRestoredFromBoth(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c, src := newCluster(t, 3), newSource(1, signal.Int8, 1, 8*segment.PageSize)
		c.ingest("x", src, api.Distribution{})
		for i, pages := range [][]int{{0, 1, 2}, {0, 3, 4}} {
			file := c.pieces("x")[0].Copies[i]
			c.disks[file.Segment].Edit(file.File.String(), func(data []byte) {
				for _, page := range pages {
					data[page*segment.PageSize]++
				}
			})
		}
		c.must(errIf(c.isRight() == nil))
		c.run().soon(func() error { return errors.Join(c.reads("x", src), c.isRight()) })
	})
}

// A read turns to the third home while the others are silent, whether or not that has been given its copy.
func TestAThirdCopyThatIsYetToBeMadeIsNotLoggedAsLost(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		log := &lineCounter{text: "missing or damaged"}
		defer slog.SetDefault(slog.Default())
		slog.SetDefault(slog.New(slog.NewTextHandler(log, nil)))
		c := newCluster(t, 4)
		c.ingestSmall("x", 1, api.Distribution{OnSegments: []int{0}})
		p := c.pieces("x")[0]
		logged := func(file replica.Copy) int64 {
			asked := p
			asked.Copies = []replica.Copy{file}
			c.refused(errs.Unavailable, c.stores[0].Files.FetchRows(c.ctx, segment.Job, asked, p, make([]byte, p.Size)))
			c.must(c.stores[file.Node].MendDamage(c.ctx))
			return log.lines.Load()
		}
		if logged(c.record("x").Groups.FurtherCopies(p)[0]) != 0 {
			t.Error("a copy that never existed is logged as lost")
		}
		if c.remove(p.Copies[1]); logged(p.Copies[1]) != 1 {
			t.Error("a lost copy is not logged")
		}
	})
}

// No checksum there says which copy is right, so a move must keep both.
//
//proves:restore-own-slot
func TestADrainKeepsBothOfTwoCopiesThatDifferInLostAndFound(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		const pieces, leaving = 24, 3
		c := newCluster(t, 4)
		backup := c.backup()
		src := c.ingestSmall("x", pieces, api.Distribution{})
		for _, p := range c.pieces("x") {
			if slot := slices.IndexFunc(p.Copies, func(file replica.Copy) bool { return file.Node == leaving }); slot >= 0 {
				c.must(c.stores[0].Files.Overwrite(c.ctx, p.Copies[1-slot], make([]byte, p.Size)))
			}
		}
		c.acceptLoss(backup)
		c.eventually(c.adoptionIsOver)
		c.drainAndRemove(leaving)
		c.must(second(c.stores[0].BringBack(c.ctx, ann, api.BringBackRequest{ID: c.found()["x"].ID, Into: "x"})))
		c.must(second(c.stores[0].Check(c.ctx, "x")))
		c.must(c.reads("x", src))
	})
}

func TestAReadOfAPartOfAPieceIsRightThoughItsWrongCopyIsUnknown(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c, src, wrong, _ := withWrongCopy(t, 3)
		snap, err := c.stores[wrong.Node].Peek(c.ctx, "x")
		c.must(err)
		knownbug.Expect(t, "A copy that was written wrongly is served until something finds it", matches(c.ctx, snap, src, snap.Range(0, 100)))
	})
}
