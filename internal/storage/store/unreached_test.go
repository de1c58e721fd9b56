package store

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/knownbug"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/event"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
)

const unreached = "Once a deleted recording's name has been used again, set may miss its results"

// stillPublic returns an error if anyone may read a result.
func (c *cluster) stillPublic(result string) error {
	if c.mayRead(1, eve, result) {
		return errors.New("set has left " + result + " public")
	}
	return nil
}

func TestARecordingThatIsLoadedAfterItsNameWasUsedAgainKeepsItsResults(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2).withProjects()
	c.ingest("raw", tiny(1), api.Distribution{})
	c.derive("result", "raw")
	head, pieces := c.dump("raw")
	head.Lineages, head.Cluster = []string{"raw@1"}, "here"
	c.reuse("raw")
	c.must(second(c.stores[0].Purge(c.ctx, ann, "raw", 0)))
	id := c.beginLoad(head, "raw")
	c.loadPieces(id, 0, pieces)
	c.must(second(c.stores[0].FinishLoad(c.ctx, ann, id)))

	c.must(c.setProject(ann, "raw", "ann"))
	broken := c.stillPublic("result")
	c.must(errors.Join(c.setProject(root, "raw@1", "ann"), c.stillPublic("result"))) // the remedy
	knownbug.Expect(t, unreached, broken)
}

func TestSetOnADeletedAppendOfFormat1ReachesTheResultsOfItsBase(t *testing.T) {
	t.Parallel()
	c, src := newCluster(t, 2).withProjects(), observed("B1937", 1400, 10)
	c.storeOldResult("of-base", src, "scan")
	c.storeOldResult("of-append", src, "scan")
	v, err := c.stores[0].LoadOld(c.ctx, signal.Ref{Name: "of-append", Version: 1})
	c.must(err)
	v.Made.Input.Version = 2
	w := c.oldWriter(observed("B0531", 1400, 99))
	c.commit(append(w.version("scan", 3, 0, []replica.Piece{w.piece(0)}, false), v.Put())...)
	c.must(c.stores[0].upgrader.Step(c.ctx))

	c.must(errors.Join(c.setProject(root, "scan@2", "ann"), c.stillPublic("of-append")))
	broken := c.stillPublic("of-base")
	c.must(errors.Join(c.setProject(root, "scan@1", "ann"), c.stillPublic("of-base"))) // the remedy
	knownbug.Expect(t, unreached, broken)
}

func TestACopyIsNotMadeAgainForASetOnAnotherSignal(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2).withProjects()
	c.ingest("raw", tiny(1), api.Distribution{})
	c.ingest("other", tiny(2), api.Distribution{})
	c.must(second(c.stores[0].Drop(c.ctx, ann, "raw", 0)))
	tries := 0
	ctx := event.By(c.ctx, event.Actor{Now: func() time.Time { // it notes the time for its event just before each commit
		if tries++; tries == 1 {
			c.must(c.setProject(ann, "other", "ann"))
		}
		return time.Now()
	}})
	c.must(second(c.stores[0].Undrop(ctx, ann, "raw", "copy")))
	var broken error
	if tries > 1 {
		broken = fmt.Errorf("its rows were copied %d times", tries)
	}
	knownbug.Expect(t, "A stream of set commands can hold up a copy", broken)
}
