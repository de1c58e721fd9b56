package store

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
)

// stopHolders stops the nodes of a piece, waits until the rest know it, and returns one of the rest.
func (c *cluster) stopHolders(p replica.Piece) (other *Store) {
	for node, s := range c.stores {
		if replica.OnNode(p.Copies, node) {
			c.stop(node)
		} else {
			other = s
		}
	}
	c.eventually(func() error {
		return errIf(slices.ContainsFunc(p.Copies, func(file replica.Copy) bool { return other.Files.Roster().IsLive(file.Node) }))
	})
	return other
}

func TestABatchWhoseHoldersAreDownIsStoredWhenItIsSentAgain(t *testing.T) {
	for _, closed := range []bool{false, true} {
		t.Run(fmt.Sprint("closed ", closed), func(t *testing.T) {
			memnet.Test(t, func(t *testing.T) {
				c, src := newCluster(t, 6).withTwoCopies(), small(1)
				c.useLeaf(0)
				in := c.leaveOpen(src, src.request("x", api.Distribution{}), 0, 1, 2, 3)
				if closed {
					c.must(c.closing(in)(c.ctx))
				}
				first := c.pieces("x")[0]
				other := c.stopHolders(first)
				if err := src.put(c.ctx, other, in, 0); closed {
					c.refused(errs.Unavailable, err)
				} else {
					snap, unread := other.Peek(c.ctx, "x")
					c.must(errors.Join(err, unread))
					c.must(matches(c.ctx, snap, src, first.Box))
				}
				for _, file := range first.Copies {
					c.start(file.Node)
				}
				c.eventually(func() error { return errors.Join(c.closing(in)(c.ctx), c.reads("x", src)) })
			})
		})
	}
}

func TestAResumedIngestCountsAsSavedOnlyWhatCanBeRead(t *testing.T) {
	for _, harm := range []string{"deleted", "damaged", "down"} {
		t.Run(harm, func(t *testing.T) {
			memnet.Test(t, func(t *testing.T) {
				c, src := newCluster(t, 6).withTwoCopies(), small(1)
				c.useLeaf(0)
				r, s := src.request("x", api.Distribution{}), c.stores[0]
				c.leaveOpen(src, r, 0, 1, 2)
				switch hurt := c.pieces("x")[1]; harm {
				case "deleted":
					c.remove(hurt.Copies...)
				case "damaged":
					c.rot(hurt.Copies[0], 0)
					c.rot(hurt.Copies[1], 0)
				default:
					s = c.stopHolders(hurt)
				}
				in, err := s.BeginIngest(c.ctx, ann, r)
				if c.must(err); slices.Contains(in.Saved, 1) || !in.Stored[1].Resend {
					t.Fatalf("the batches %v are saved, as %+v", in.Saved, in.Stored)
				}
				for index := range src.batches(in) {
					if !slices.Contains(in.Saved, index) {
						c.must(src.put(c.ctx, s, in, index))
					}
				}
				snap, err := s.Peek(c.ctx, "x")
				c.must(err)
				c.must(matches(c.ctx, snap, src, snap.Range(0, src.meta.Samples)))
			})
		})
	}
}

func TestAPageThatOnlyACacheHasProvesNothingSaved(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c, src := newCluster(t, 4).withTwoCopies(), small(1)
		r := src.request("x", api.Distribution{})
		in := c.leaveOpen(src, r, 0, 1, 2, 3)
		c.must(c.reads("x", src))
		v := c.record("x")
		c.remove(v.Groups.Locate(v.Held.Tree[0].File).Copies...)
		c.refusedFor(errs.Unavailable, "the list of", second(c.stores[0].BeginIngest(c.ctx, ann, r)))
		c.refusedFor(errs.Unavailable, "the list of", src.put(c.ctx, c.stores[0], in, 0))
	})
}

func TestALoadKeepsAPieceThatIsSentAgain(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c, src, head, pieces := newLoadCluster(t)
		before := c.onDisk()
		id := c.beginLoad(head, "back")
		c.loadPieces(id, 0, pieces[:1])
		for file := range c.onDisk() {
			if !before[file] {
				c.rot(file, 0)
			}
		}
		c.loadPieces(id, 1, pieces[1:]) // the first is then in a page
		c.loadPieces(id, 0, pieces[:1])
		c.must(errors.Join(second(c.stores[0].FinishLoad(c.ctx, ann, id)), c.reads("back", src)))
	})
}
