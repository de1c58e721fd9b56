package client

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/url"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/astro/dump"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/memory"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc"
)

// Progress is told how many bytes of samples are done, and of how many. It may be nil.
type Progress func(done, total int64)

func (p Progress) tell(done, total int64) {
	if p != nil {
		p(done, total)
	}
}

// dumpMemory bounds the parts of a dump that are in flight, unless one alone is larger.
const dumpMemory = 128 << 20

// Dump writes a version as it is stored, with its gaps, description, owner and access. It returns the version.
// If it fails, what it has written is a dump that Load refuses.
func (c *Client) Dump(ctx context.Context, name string, w io.Writer, progress Progress) (Ref, error) {
	info, err := c.Info(ctx, name)
	if err != nil {
		return Ref{}, err
	}
	return info.Ref(), c.DumpMember(ctx, info.Ref(), info.Signal, w, progress)
}

// DumpMember is Dump for a version that a join reads, which may be in the trash. Any version counts as its own member.
func (c *Client) DumpMember(ctx context.Context, join Ref, member Signal, w io.Writer, progress Progress) error {
	ctx, release, err := c.Hold(ctx, join)
	if err != nil {
		return err
	}
	defer release()

	type part struct {
		buffer    *memory.Buffer
		room, end int64
	}
	group, ctx := errgroup.WithContext(ctx)
	room, coming := semaphore.NewWeighted(dumpMemory), make(chan chan part, 2*parallelReads)
	path := func(route string, from int64) string {
		return fmt.Sprintf("%s&held=true&from=%d", named(route, member.Ref().String()), from)
	}
	group.Go(func() error {
		defer close(coming)
		nodes := c.nodes()
		for from, turn := int64(0), rand.IntN(len(nodes)); ; {
			page, err := call[api.DumpParts](ctx, c, reading, get(path("/v1/dump", from)))
			if err == nil && from == 0 {
				_, err = io.WriteString(w, page.Head)
			}
			if err != nil {
				return err
			}
			for _, end := range page.Ends {
				p, arrival := part{room: min(end-from, dumpMemory), end: end}, make(chan part, 1)
				if err := room.Acquire(ctx, p.room); err != nil {
					return err
				}
				query, node, size := fmt.Sprintf("%s&to=%d", path("/v1/dump/part", from), end), nodes[turn%len(nodes)], end-from
				coming <- arrival
				group.Go(func() (err error) {
					p.buffer, err = c.fetchWhole(ctx, node, size, query)
					arrival <- p
					return err
				})
				from, turn = end, turn+1
			}
			if from == page.Bytes {
				return nil
			}
		}
	})
	// Every part is taken, even after a failure, so that its memory is released.
	broken := false
	for arrival := range coming {
		p := <-arrival
		if broken = broken || p.buffer == nil; !broken {
			if _, err := w.Write(p.buffer.Bytes); err != nil {
				broken = true
				group.Go(func() error { return err })
			}
			progress.tell(p.end, member.Bytes)
		}
		p.buffer.Release()
		room.Release(p.room)
	}
	return group.Wait()
}

// fetchWhole returns a reply's body of about some size, which must be released.
func (c *Client) fetchWhole(ctx context.Context, preferred int, size int64, path string) (body *memory.Buffer, _ error) {
	err := c.reads.receive(ctx, preferred, size, path, func(reply *rpc.Reply) error {
		if reply.Size < 1 {
			return errs.Unavailable.Errorf("a node sent a part of no known length")
		}
		buffer := memory.Get(int(reply.Size))
		if _, err := io.ReadFull(reply, buffer.Bytes); err != nil {
			buffer.Release()
			return err
		}
		body = buffer
		return nil
	})
	return body, err
}

// Load stores a dump, which it reads once from start to end. The version appears whole or not at all, with the
// dump's checksum, and as private as it was. Its name must be free.
func (c *Client) Load(ctx context.Context, r io.Reader, o LoadOptions, progress Progress) (info SignalInfo, err error) {
	in := dump.NewReader(r)
	head, text, err := in.Head()
	if err != nil {
		return info, err
	}
	var segments []string
	for _, n := range o.OnSegments {
		segments = append(segments, strconv.Itoa(n))
	}
	query := url.Values{"name": {o.Name}, "owner": {o.Owner}, "distributed_by": {o.Key}, "mirrors": {o.Mirrors}, "on_segments": {strings.Join(segments, ",")}}
	var load api.Load
	err = c.retry(ctx, brief, anyNode, func(node int) error { return c.send(ctx, node, post("/v1/load?"+query.Encode(), nil), &load, text) })
	if err != nil {
		return info, err
	}
	if err = c.sendPieces(ctx, in, load, head.Signal.Bytes, progress); err == nil {
		info, err = call[SignalInfo](ctx, c, lasting, post("/v1/load/finish?load="+load.ID, nil))
	}
	if err != nil {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), 5*time.Second)
		defer cancel()
		_, _ = call[struct{}](ctx, c, brief, remove("/v1/load?load="+load.ID)) // the cluster gives up an idle load by itself
	}
	return info, err
}

func (c *Client) sendPieces(ctx context.Context, in *dump.Reader, load api.Load, total int64, progress Progress) error {
	if err := c.learnRoute(ctx, load.Route); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelBatches)
	room, pace := semaphore.NewWeighted(ingestMemory), newPace(c)
	group.Go(func() error {
		for index, done := 0, int64(0); done < total; index++ {
			p, line, err := in.Piece()
			if err != nil {
				return err
			}
			if err := room.Acquire(ctx, min(p.Size, ingestMemory)); err != nil {
				return err
			}
			samples := memory.Get(int(p.Size))
			if err := in.Samples(samples.Bytes); err != nil {
				samples.Release()
				return err
			}
			group.Go(func() error {
				defer room.Release(min(p.Size, ingestMemory))
				defer samples.Release()
				piece := withChecksum(samples.Bytes) // until now, the dump's own checksum has guarded them
				return pace.deliver(ctx, load.Route[index%len(load.Route)], p.Size, func(ctx context.Context, node int) error {
					return c.sendChecked(ctx, node, fmt.Sprintf("/v1/load/piece?load=%s&index=%d", load.ID, index), line, piece, pace.usual(p.Size))
				})
			})
			done += p.Size
			progress.tell(done, total)
		}
		return in.End()
	})
	return group.Wait()
}
