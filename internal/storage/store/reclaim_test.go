package store

import (
	"errors"
	"fmt"
	"testing"
)

func TestJobsMayCountOnTheRoomOfThirdCopiesThatCanGo(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4).withThree()
	c.run().awaitAudits()
	offers := func(node int, want int64) error {
		files := c.stores[node].Files
		_, got := files.KeptRoom()
		if shown := files.Segments()[0].ReclaimableBytes; got != want || shown != want {
			return fmt.Errorf("node %d offers jobs %d bytes of its files, and shows %d, want %d", node, got, shown, want)
		}
		return nil
	}
	c.soon(func() error { return errors.Join(offers(2, c.peek("x").Bytes), offers(1, 0), offers(3, 0)) })
	c.stop(1)
	c.stop(3)
	c.soon(func() error { return offers(2, 0) })
}
