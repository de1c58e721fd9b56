package node

import (
	"bytes"
	"io"
	"log/slog"
	"net/http"
	"strconv"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/astro/dump"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/storage/ingest"
	"github.com/kestrel-ridge/chirpdb/internal/storage/read"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
)

const (
	// A part of a dump is whole pieces, until it has partBytes or partPieces of them.
	partBytes, partPieces = 4 << 20, 64
	partsInPage           = 1024
)

// dumped returns the version that a call of a dump names.
func (s *services) dumped(c *call) (*read.Snapshot, int64, error) {
	from := c.number("from", 0)
	snapshot, err := s.peek(c)
	if err == nil && snapshot.Open {
		err = errs.Conflict.Errorf("%s is still being ingested: dump it when that has finished, or close it", snapshot.Ref())
	} else if err == nil {
		err = snapshot.CheckStoredAsOne()
	}
	return snapshot, from, err
}

// unloadable fails a dump that a load would refuse, since its signal may be dropped once it has succeeded.
func unloadable(snapshot *read.Snapshot, cause error) error {
	return errs.Internal.Errorf("a dump of %s could not be loaded again: %s", snapshot.Ref(), cause.Error())
}

// headOf returns the head of a version's dump, or why a load would refuse it.
func headOf(snapshot *read.Snapshot, cluster string) (dump.Head, error) {
	head := dump.Head{Signal: snapshot.Signal, Pieces: snapshot.Count, IDs: snapshot.IDs, Original: snapshot.Original, Cluster: cluster, Release: api.Release}
	head.Signal.Seal = nil                             // which says only how this cluster keeps it now
	head.Signal.Bins = max(0, head.Signal.Bins)        // earlier releases took any number
	head.Signal.RunBy, head.Signal.LabelledBy = "", "" // no load keeps them, and earlier releases would refuse them
	head.Signal.Labels = nil                           // likewise
	head.Signal.Members = nil                          // an amendment's dump has the rows themselves
	if in := snapshot.Ingest; in != nil {
		head.Recording = &dump.Recording{Source: in.Source, Scan: in.Scan, Base: in.Base, Blocks: in.Blocks, Total: in.Total, BatchSamples: in.BatchSamples}
	}
	return head, ingest.CheckHead(head, snapshot.Name)
}

// listDump gives the head of a dump, and says where to cut the rest.
func (s *services) listDump(c *call) (any, error) {
	snapshot, at, err := s.dumped(c)
	if err != nil {
		return nil, err
	}
	page := api.DumpParts{Ref: snapshot.Ref(), Ends: []int64{}, Bytes: snapshot.Bytes}
	if at == 0 {
		head, err := headOf(snapshot, s.Cluster)
		if err != nil {
			return nil, unloadable(snapshot, err)
		}
		text, err := head.Encode()
		if page.Head = string(text); err != nil {
			return nil, err
		}
	}
	start, pieces := at, 0
	err = snapshot.StoredFrom(c.ctx, at, func(p replica.Piece) bool {
		if at, pieces = at+p.Size, pieces+1; at-start >= partBytes || pieces == partPieces || at == page.Bytes {
			page.Ends, start, pieces = append(page.Ends, at), at, 0
		}
		return len(page.Ends) < partsInPage
	})
	return page, err
}

// sendDumpPart sends some pieces, each after its line. It has them all before it begins, so a failure is never half way.
func (s *services) sendDumpPart(c *call) (any, error) {
	to := c.number("to", 0)
	snapshot, from, err := s.dumped(c)
	if err != nil {
		return nil, err
	}
	var pieces []replica.Piece
	at := from
	err = snapshot.StoredFrom(c.ctx, from, func(p replica.Piece) bool {
		pieces, at = append(pieces, p), at+p.Size
		return at < to && at-from < partBytes+dump.MaxPiece
	})
	if err != nil {
		return nil, err
	} else if at != to || to-from > partBytes+dump.MaxPiece {
		return nil, errs.Invalid.Errorf("bytes %d to %d of %s are not a part of its dump", from, to, snapshot.Ref())
	}
	lines, size := make([][]byte, len(pieces)), to-from
	for i, p := range pieces {
		about := dump.Piece{Box: p.Box, Size: p.Size, Checksum: dump.Checksum(p.Sum), Gaps: p.Gaps, Scan: p.Scan}
		if err := about.Check(snapshot.Signal); err != nil {
			return nil, unloadable(snapshot, err)
		}
		if lines[i], err = about.Encode(); err != nil {
			return nil, err
		}
		size += int64(len(lines[i]))
	}
	started := false
	n, err := s.readRoom.Send(c.ctx, size, func(dst []byte) error {
		samples := make([][]byte, len(pieces))
		for i, p := range pieces {
			dst = dst[copy(dst, lines[i]):]
			samples[i], dst = dst[:p.Size], dst[p.Size:]
		}
		if err := snapshot.ReadStored(c.ctx, pieces, samples); err != nil {
			return err
		}
		started = true
		c.w.Header().Set("Content-Type", "application/octet-stream")
		c.w.Header().Set("Content-Length", strconv.FormatInt(size, 10))
		return nil
	}, c.reply())
	if s.metrics.read.Add(float64(n)); err != nil && started {
		slog.Debug("dump broken off", "signal", snapshot.Ref(), "error", err)
		panic(http.ErrAbortHandler)
	}
	return nil, err
}

func (s *services) beginLoad(c *call) (any, error) {
	o := api.LoadOptions{Name: c.query.Get("name"), Owner: c.query.Get("owner")}
	o.Key, o.Mirrors = c.query.Get("distributed_by"), c.query.Get("mirrors")
	o.OnSegments = param(c, "on_segments", []int(nil))
	return s.store.BeginLoad(c.ctx, c.caller, o, c.body())
}

func (s *services) loadPiece(c *call) (any, error) {
	line, samples, err := c.lineAndRest(dump.MaxLine)
	if err != nil {
		return nil, err
	}
	size, err := s.store.LoadPiece(c.ctx, c.caller, c.query.Get("load"), c.number("index", -1), c.checked(io.MultiReader(bytes.NewReader(line), samples)))
	s.metrics.ingested.Add(float64(size))
	return struct{}{}, err
}

func (s *services) finishLoad(c *call) (any, error) {
	return s.store.FinishLoad(c.ctx, c.caller, c.query.Get("load"))
}

func (s *services) abandonLoad(c *call) (any, error) {
	return struct{}{}, s.store.AbandonLoad(c.ctx, c.caller, c.query.Get("load"))
}
