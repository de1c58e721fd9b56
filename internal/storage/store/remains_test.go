package store

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment/segmenttest"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// These tests are of pieces of which no file is whole.

// withPagedCopies has x in two pieces of eight pages, on nodes 0 and 1. It also returns what restores a backup from before that ingest, and one from after.
func withPagedCopies(t *testing.T, nodes int) (c chained, restoreEmpty, restoreX func()) {
	src := newSource(1, signal.Int8, 1, 16*segment.PageSize)
	c = chained{cluster: newCluster(t, nodes).withTwoCopies(), first: src, whole: src}
	empty := c.backup()
	r := src.request("x", api.Distribution{OnSegments: []int{0}, Mirrors: api.Paired})
	r.MostBatchSamples = 8 * segment.PageSize
	c.send(src, r)
	c.chores()
	withX := c.backup()
	return c, func() { c.run(c.restoreWithLoss(empty)...) }, func() { c.run(c.restoreWithLoss(withX)...) }
}

func (c *cluster) rotPages(file replica.Copy, pages ...int) {
	c.disks[file.Segment].Edit(file.File.String(), func(data []byte) {
		segmenttest.RuinParity(data)
		for _, page := range pages {
			data[page*segment.PageSize+7] ^= 4
		}
	})
}

// rotApart damages two files, so that each has every page that the other lacks.
func (c *cluster) rotApart(files []replica.Copy) {
	c.rotPages(files[0], 0, 2, 5)
	c.rotPages(files[1], 1, 3, 7)
}

// readsFrom is reads for the samples from one on.
func (c *cluster) readsFrom(ref string, src *source, from int64) error {
	snap, err := c.stores[0].Peek(c.ctx, ref)
	if err != nil {
		return err
	}
	return matches(c.ctx, snap, src, snap.Range(from, snap.Samples))
}

// acceptsLossOf checks that accept-loss gives up some pages of x, and no other sample.
func (c chained) acceptsLossOf(pages ...int64) {
	c.t.Helper()
	var info api.SignalInfo
	c.soon(func() (err error) {
		info, err = c.stores[0].AcceptLoss(c.ctx, ann, "x")
		return err
	})
	if want := int64(len(pages)) * segment.PageSize; info.GapSamples != want {
		c.t.Fatalf("%d samples became gaps, want %d", info.GapSamples, want)
	}
	left := *c.first
	for _, page := range pages {
		left.gaps = append(left.gaps, signal.Gap{Streams: 1, From: page * segment.PageSize, To: (page + 1) * segment.PageSize})
	}
	c.must(c.reads("x", &left))
}

func TestCopiesThatAreDamagedInDifferentPagesAreReadAndMendEachOther(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c, _, _ := withPagedCopies(t, 3)
		c.rotApart(c.pieces("x")[0].Copies)
		for _, s := range c.stores { // with a copy of its own, and without
			snap, err := s.Peek(c.ctx, "x")
			c.must(err)
			c.must(matches(c.ctx, snap, c.first, snap.Range(0, snap.Samples)))
		}
		c.run().soon(func() error { return second(c.safe()) })
	})
}

func TestDamagedCopiesMendEachOtherInLostAndFound(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c, restore, _ := withPagedCopies(t, 3)
		c.rotApart(c.pieces("x")[0].Copies)
		restore()
		c.soon(c.adoptionIsOver)
		c.comesBack("x", c.first)
	})
}

func TestAVersionComesBackFromDamagedCopiesThatWereOnceGivenUp(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c, restore, _ := withPagedCopies(t, 3)
		copies := c.pieces("x")[0].Copies
		c.rotApart(copies)
		for _, file := range copies {
			seg, name := c.stores[file.Node].Files.Local()[file.Segment], file.File.As(segment.Unclaimed)
			c.must(seg.SetAside(c.ctx, file.File))
			c.refused(errs.Corrupt, seg.Scrub(c.ctx, name, c.pieces("x")[0].Size)) // which notes that it is rotten
			seg.SetRuined(name, true)
		}
		restore()
		c.soon(c.adoptionIsOver)
		c.comesBack("x", c.first)
	})
}

func TestTheDamagedCopiesOfAMovedPieceAreTakenUpAfterARestore(t *testing.T) {
	for name, test := range map[string]struct {
		second []int
		lost   []int64
	}{"apart": {[]int{1, 3, 7}, nil}, "alike in one page": {[]int{1, 2, 7}, []int64{2}}} {
		t.Run(name, func(t *testing.T) {
			memnet.Test(t, func(t *testing.T) {
				c, _, restore := withPagedCopies(t, 4)
				c.must(c.moving("x", api.Distribution{OnSegments: []int{2 * perNode}, Mirrors: api.Paired})(c.ctx))
				c.chores()
				copies := c.pieces("x")[0].Copies
				c.rotPages(copies[0], 0, 2, 5)
				c.rotPages(copies[1], test.second...)
				restore()
				c.soon(func() error { return c.readsFrom("x", c.first, 3*segment.PageSize) })
				c.acceptsLossOf(test.lost...)
			})
		})
	}
}

// The catalog does not know that a repair took the piece to the node that is away.
//
//proves:salvage-awaits-all
func TestAfterARestoreNoLossIsAcceptedWhileAnyDiskIsAway(t *testing.T) {
	for name, absent := range map[string]func(c chained, away int) (end func()){
		"a node is down": func(c chained, away int) func() {
			c.stop(away)
			return func() { c.start(away); c.run(away) }
		},
		"a disk has failed": func(c chained, away int) func() {
			c.disks[away*perNode].Intercept(failing(errors.New("it is unplugged"), "create", "stat", "open"))
			return func() { c.disks[away*perNode].Intercept(nil) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			memnet.Test(t, func(t *testing.T) {
				c, _, restore := withPagedCopies(t, 5)
				p, away := c.pieces("x")[0], 4
				for replica.OnNode(c.record("x").Groups.Everywhere(c.stores[0].Files.Roster(), p).Copies, away) {
					away--
				}
				c.must(c.stores[0].Files.Overwrite(c.ctx, replica.Copy{Site: replica.Site{Segment: away * perNode, Node: away}, File: p.Copies[0].File}, c.first.raw[:p.Size]))
				c.remove(p.Copies...)
				end := absent(c, away)
				restore()
				c.soon(func() error {
					_, err := c.stores[0].AcceptLoss(c.ctx, ann, "x")
					if err == nil {
						t.Fatal("the loss was accepted")
					}
					return errIf(!errors.Is(err, errs.Conflict))
				})
				end()
				c.acceptsLossOf()
			})
		})
	}
}

func TestAPieceIsMendedFromItsDamagedSpareAndItsDamagedStripe(t *testing.T) {
	for name, mend := range map[string]func(chained){
		"by accept-loss": func(c chained) { c.acceptsLossOf() },
		"unasked": func(c chained) {
			c.commit(version.MarkDegraded(c.record("x").Ref()))
			c.run().soon(func() error { return c.reads("x", c.first) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			memnet.Test(t, func(t *testing.T) {
				src := newSource(1, signal.Int8, 1, 16*segment.PageSize)
				c := chained{cluster: newCluster(t, 8), first: src, whole: src}
				r := src.request("x", api.Distribution{})
				r.MostBatchSamples = 4 * segment.PageSize
				c.send(src, r)
				c.must(c.sealing("x", false)(c.ctx))
				p := c.pieces("x")[0]
				c.remove(p.Copies[0], p.Spare[0], p.Stripe.Members[4].Copy)
				c.rotPages(p.Spare[1], 1)
				c.rotPages(p.Stripe.Members[5].Copy, 2)
				mend(c)
			})
		})
	}
}

// falsify changes a byte in each of some pages of a member, and gives those good checksums, as bad memory might.
func (c chained) falsify(m replica.Member, pages ...int) {
	file, data := replica.Blob(m.Size), make([]byte, m.Size)
	file.Copies = []replica.Copy{m.Copy}
	c.must(c.stores[0].Files.FetchSpan(c.ctx, segment.Job, file, segment.Span{To: m.Size}, data))
	for _, page := range pages {
		data[page*segment.PageSize+100]++
	}
	c.must(c.stores[0].Files.Overwrite(c.ctx, m.Copy, data))
}

//proves:salvage-sources-agree
//proves:salvage-piece-sum
func TestSalvageKeepsNoPageFromAFileThatIsShownToBeWrong(t *testing.T) {
	for name, test := range map[string]struct {
		harm func(c chained, own replica.Member, parity []replica.Member)
		lost []int64
	}{
		"whole parity is wrong": {func(c chained, own replica.Member, parity []replica.Member) {
			c.lose(own)
			c.falsify(parity[0], 1, 3)
			c.rotPages(parity[1].Copy, 1)
		}, []int64{1}},
		"its own file is wrong": {func(c chained, own replica.Member, parity []replica.Member) {
			c.falsify(own, 0)
			c.lose(parity[0])
			c.rotPages(parity[1].Copy, 2)
		}, []int64{2}},
		"damaged files disagree": {func(c chained, own replica.Member, parity []replica.Member) {
			c.lose(own)
			c.falsify(parity[0], 3)
			c.rotPages(parity[0].Copy, 0)
			c.rotPages(parity[1].Copy, 0)
		}, []int64{0, 3}},
		"the pages make a wrong piece": {func(c chained, own replica.Member, parity []replica.Member) {
			c.lose(own)
			c.falsify(parity[0], 3)
			c.rotPages(parity[0].Copy, 0)
			c.rotPages(parity[1].Copy, 3)
		}, []int64{0, 1, 2, 3}},
	} {
		t.Run(name, func(t *testing.T) {
			memnet.Test(t, func(t *testing.T) {
				c := withPagedStripe(t)
				p := c.pieces("x")[0]
				test.harm(c, p.Stripe.Members[p.Role], p.Stripe.Members[4:])
				c.acceptsLossOf(test.lost...)
			})
		})
	}
}

func TestEveryPageThatAStripeStillHasIsSalvaged(t *testing.T) {
	for _, resealed := range []bool{false, true} {
		t.Run(fmt.Sprint("sealed afresh: ", resealed), func(t *testing.T) {
			memnet.Test(t, func(t *testing.T) {
				c := withPagedStripe(t)
				p := c.pieces("x")[0]
				c.lose(p.Stripe.Members[p.Role])
				c.rotPages(p.Stripe.Members[4].Copy, 0, 2)
				c.rotPages(p.Stripe.Members[5].Copy, 2, 3)
				if resealed {
					c.commit(version.MarkDegraded(c.record("x").Ref()))
					c.run().soon(func() error { return errIf(!slices.ContainsFunc(c.pieces("x"), replica.Piece.IsUnwritten)) })
				}
				c.acceptsLossOf(2)
			})
		})
	}
}
