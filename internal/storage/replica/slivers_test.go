package replica

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

const channels, channelSamples = 64, 500

// channelled is a recording with a piece for each channel, held by nodes 0 and 1.
type channelled struct {
	*cluster
	pieces []Piece
	data   []byte

	mu       sync.Mutex
	requests int
}

// newChannelled deals the pieces among so many disks of each holder.
func newChannelled(t *testing.T, disks int) *channelled {
	c := &channelled{cluster: newCluster(t, 4), data: noise(2 * channels * channelSamples)}
	for i := range channels {
		p := Piece{Box: signal.Box{Stream: i, Streams: 1, To: channelSamples}, Size: 2 * channelSamples}
		p, err := c.stores[0].Write(c.ctx, segment.Interactive, NewName(1), p, c.data[2*i*channelSamples:][:p.Size], Target{Want: [Copies]*Site{{i % disks, 0}, {perNode + i%disks, 1}}})
		c.must(err)
		c.pieces = append(c.pieces, p)
	}
	return c
}

// delay counts the reads that a node is asked for, and has each wait.
func (c *channelled) delay(node int, wait time.Duration) {
	c.onGet(node, func(*http.Request) {
		c.mu.Lock()
		c.requests++
		c.mu.Unlock()
		time.Sleep(wait)
	})
}

func (c *channelled) hang(disk int) {
	c.disks[disk].Intercept(func(string) error { <-c.ctx.Done(); return nil })
}

// read has node 3 read every channel.
func (c *channelled) read(ctx context.Context) (time.Duration, error) {
	got, began := make([]byte, len(c.data)), time.Now()
	_, err := c.stores[3].ReadBox(ctx, segment.Job, signal.Ref{}, signal.ComplexInt8, c.pieces, signal.Box{Streams: channels, To: channelSamples}, got)
	if err == nil && !bytes.Equal(got, c.data) {
		err = errors.New("the samples are wrong")
	}
	return time.Since(began), err
}

// expect reads, and holds that to a time and to so many requests, and so to as many connections.
func (c *channelled) expect(ctx context.Context, within time.Duration, requests int) {
	c.t.Helper()
	took, err := c.read(ctx)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.t.Logf("it took %v and %d requests", took, c.requests)
	if err != nil || took > within || c.requests > requests {
		c.t.Errorf("want at most %v and %d requests; error %v", within, requests, err)
	}
}

func TestSliversOfBusyHoldersStillShareRequests(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newChannelled(t, 1)
		c.delay(0, 600*time.Millisecond)
		c.delay(1, 600*time.Millisecond)
		c.expect(c.ctx, 1400*time.Millisecond, 9)
		c.requests = 0
		c.expect(c.ctx, 700*time.Millisecond, 3) // the reader has learnt their pace
	})
}

func TestSliversLeaveAStalledHolderTogetherAndKeepAway(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newChannelled(t, 1)
		c.delay(0, 30*time.Second)
		c.delay(1, 0)
		c.expect(c.ctx, leastReadTimeout+80*time.Millisecond, 5)
		c.requests = 0
		c.expect(c.ctx, 50*time.Millisecond, 2)
	})
}

func TestSliversWaitTogetherForAHomeAndLeaveItTogether(t *testing.T) {
	for wait, requests := range map[time.Duration]int{time.Second: 2, 30 * time.Second: 5} {
		t.Run(wait.String(), func(t *testing.T) {
			memnet.Test(t, func(t *testing.T) {
				c := newChannelled(t, 1)
				c.stores[2].cache.dirs = []string{t.TempDir()}
				if c.delay(2, wait); wait > homeTimeout {
					c.delay(0, 0)
					c.delay(1, 0)
				}
				c.expect(Through(c.ctx, onRing(2)), min(wait, leastLastTimeout)+200*time.Millisecond, requests)
			})
		})
	}
}

func TestSliversAreReadPastABadDiskOnEachHolder(t *testing.T) {
	for _, fault := range []string{"hung", "failing"} {
		t.Run(fault, func(t *testing.T) {
			memnet.Test(t, func(t *testing.T) {
				c := newChannelled(t, 2)
				if c.hang(perNode + 1); fault == "hung" {
					c.hang(0)
				} else {
					c.disks[0].Intercept(func(string) error { return errors.New("a bad disk") })
				}
				c.expect(c.ctx, 2*time.Second, 0)
			})
		})
	}
}

func TestSliversWhoseCopiesAllHangAreUnavailable(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newChannelled(t, 1)
		c.hang(0)
		c.hang(perNode)
		if took, err := c.read(c.ctx); !errors.Is(err, ErrNoCopy) || took < hung || took > hung+3*time.Second {
			t.Errorf("after %v: %v", took, err)
		}
	})
}

func TestASealedSliverOfAStalledHolderIsDecoded(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 7)
		pieces, data := c.sealed()
		c.onGet(pieces[0].Copies[0].Node, func(*http.Request) { time.Sleep(30 * time.Second) })
		got, began := make([]byte, 200), time.Now()
		_, err := c.stores[6].ReadBox(c.ctx, segment.Job, signal.Ref{}, signal.ComplexInt8, pieces[:1], signal.Box{Stream: 1, Streams: 1, From: 100, To: 200}, got)
		t.Log("it took", time.Since(began))
		if err != nil || !bytes.HasPrefix(data[0][len(data[0])/2:], got) || time.Since(began) > leastReadTimeout+leastLastTimeout+100*time.Millisecond {
			t.Errorf("it was slow or misread: %v", err)
		}
	})
}
