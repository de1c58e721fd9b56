package store

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/knownbug"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

func TestARestoreTakesUpTheOtherStripesBesideOneThatIsLost(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 8).sealsUnasked(false)
	x, whole := c.ingestSmall("x", 8, api.Distribution{}), c.ingestSmall("whole", 8, api.Distribution{})
	backup := c.backup()
	c.must(c.sealing("whole", true)(c.ctx))
	c.sealAndFree("x")
	lost := c.fullStripe()
	others := slices.DeleteFunc(c.pieces("x"), func(p replica.Piece) bool { return p.Stripe.Name() == lost.Name() })
	readsOthers := func() error {
		snap, err := c.stores[0].Peek(c.ctx, "x")
		for i := 0; err == nil && i < len(others); i++ {
			err = matches(c.ctx, snap, x, others[i].Box)
		}
		return err
	}
	c.lose(lost.Members[:narrow.M+1]...)
	c.must(errors.Join(errIf(len(others) == 0), readsOthers()))

	c.acceptLoss(backup)
	c.eventually(func() error { return errors.Join(c.reads("whole", whole), c.isSealed("whole", narrow, false)) })
	c.eventually(c.adoptionIsOver)
	c.commit(version.MarkHurt(c.record("x").Ref()))
	sound := c.record("whole").Ref()
	for range 20 { // the janitor's rounds, more than it lets pass between two tries at x
		c.commit(version.MarkHurt(sound))
		c.eventually(func() error { return errIf(len(c.under(c.ctx, version.RefKey(version.HurtPrefix, sound))) > 0) })
	}
	broken := readsOthers()
	if !errors.Is(broken, replica.ErrNoCopy) {
		c.must(broken)
	}
	knownbug.Expect(t, "After a restore from before a seal, one lost stripe makes the whole recording unreadable", broken)
}

func (c *cluster) adoptionIsOver() error {
	health, err := c.stores[0].Health(c.ctx)
	return errors.Join(err, errIf(health.LostAndFound))
}

func TestTheMarginsCountOnceWhatLostAndFoundShares(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	src := c.ingestSmall("x", 8, api.Distribution{})
	backup := c.backup()
	c.appendTo("x", src, 1)
	size := c.peek("x").Bytes
	counted := func() (sum int64) {
		health, err := c.stores[0].Health(c.ctx)
		c.must(err)
		for _, bytes := range health.BytesByMargin {
			sum += bytes
		}
		return sum
	}
	excess := func() error {
		if sum := counted(); sum > size*3/2 {
			return fmt.Errorf("the margins count %d bytes of a recording of %d", sum, size)
		}
		return nil
	}
	c.run().eventually(func() error { return errors.Join(errIf(counted() < size), excess()) })
	c.acceptLoss(backup)
	c.eventually(func() error { return errors.Join(c.healthy(), c.settledButForNotes(), errIf(counted() < size)) })
	broken := excess()
	for tick := 0; broken == nil && tick < 3000; tick++ { // nothing says when every node has counted its groups
		time.Sleep(testPace)
		broken = excess()
	}
	knownbug.Expect(t, "The margins in `status` count twice what lost+found shares with a version", broken)
}

func TestLostAndFoundKeepsTheThirdCopiesOfANodeThatStartsLate(t *testing.T) {
	t.Parallel()
	const late = 2
	c := newCluster(t, 3)
	backup := c.backup()
	c.paired("x", small(1))
	c.widen()
	before := c.onDisk()
	c.must(c.survives("x", 2))
	c.patience = time.Hour
	c.stop(late)
	c.run(c.restoreWithLoss(backup)...).eventually(func() error {
		listed, lost := c.splitByLost()
		return errIf(slices.ContainsFunc(listed, func(file replica.Copy) bool { return file.Node != late }) ||
			slices.ContainsFunc(lost, func(file replica.Copy) bool { return file.File.Owner == segment.Unclaimed }))
	})
	c.start(late)
	c.run(late).found()
	c.eventually(c.healthy)
	for node := range c.stores {
		c.halt(node)
	}
	c.chores()
	c.widen()
	c.must(c.lostTwice())
	_, lost := c.splitByLost()
	var broken error
	for file := range before {
		if !slices.ContainsFunc(lost, func(link replica.Copy) bool { return link.Node == file.Node && link.File.First() == file.File.First() }) {
			if broken = fmt.Errorf("%v is not in lost+found", file); file.Node != late {
				t.Fatal(broken)
			}
		}
	}
	knownbug.Expect(t, "After a restore, a node that starts late loses its third copies of what is in lost+found", broken)
}
