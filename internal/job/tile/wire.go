package tile

import (
	"bufio"
	"context"
	"encoding/binary"
	"encoding/json"
	"io"
	"net/http"
	"strconv"
	"sync"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs/httperr"
	"github.com/kestrel-ridge/chirpdb/internal/base/memory"
	"github.com/kestrel-ridge/chirpdb/internal/base/priority"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/load"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
)

// A query is answered with a part for each of its tile numbers. A part is its size
// in 8 bytes, then each task's tile: its size, its data, and padding to a multiple of 8.
const (
	path = rpc.Prefix + "tiles"
	word = 8
)

func framed(size int) int { return word + (size+word-1)&^(word-1) }

// writers join small tiles into writes that the exchange sends in one batch.
var writers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, 240<<10) }}

// yielding lets reads and ingest have the link first. It has no ReadFrom, so
// spilled tiles go through a writer's buffer, and need no other.
type yielding struct{ io.Writer }

func (y yielding) Write(p []byte) (int, error) {
	priority.Yield()
	return y.Writer.Write(p)
}

// Routes serves the store's tiles to other nodes.
func (s *Store) Routes(mux *http.ServeMux) { mux.HandleFunc("POST "+path, s.serve) }

func (s *Store) serve(w http.ResponseWriter, r *http.Request) {
	var q query
	if err := json.NewDecoder(r.Body).Decode(&q); err != nil {
		httperr.Write(w, err)
		return
	}
	sets, files, err := s.pin(q)
	if err != nil {
		httperr.Write(w, err)
		return
	}
	defer s.unpin(sets, files)
	parts, total := make([]int, len(q.Tiles)), 0
	for i, tile := range q.Tiles {
		for _, set := range sets {
			from, to := set.bounds(tile)
			parts[i] += framed(to - from)
		}
		total += word + parts[i]
	}
	defer s.monitor.Begin(load.Send)(int64(total))
	w.Header().Set("Content-Length", strconv.Itoa(total))
	out := writers.Get().(*bufio.Writer)
	defer writers.Put(out)
	out.Reset(yielding{w})
	// The first error sticks, and means that the caller has gone.
	writeSize := func(size int) {
		_, _ = out.Write(binary.LittleEndian.AppendUint64(out.AvailableBuffer(), uint64(size)))
	}
	var padding [word]byte
	for part, tile := range q.Tiles {
		writeSize(parts[part])
		for i, set := range sets {
			from, to := set.bounds(tile)
			size := to - from
			writeSize(size)
			if files[i] == nil {
				_, _ = out.Write(set.buffer.Bytes[from:to])
			} else if _, err := io.CopyN(out, io.NewSectionReader(files[i], int64(from), int64(size)), int64(size)); err != nil {
				if out.Flush() == nil { // the caller is there, so it was the file
					s.lose(q.Run, flow.Task{Stage: q.Stage, Index: q.Tasks[i]}, set)
				}
				return
			}
			_, _ = out.Write(padding[:framed(size)-word-size])
		}
	}
	_ = out.Flush()
}

// request asks another node for tiles, and returns them by tile number.
func (s *Store) request(ctx context.Context, peers *rpc.Peers, node int, q query) ([]*Tiles, error) {
	body, err := json.Marshal(q)
	if err != nil {
		return nil, err
	}
	received, end := int64(0), s.monitor.Begin(load.Fetch)
	defer func() { end(received) }()
	reply, err := peers.Do(ctx, node, http.MethodPost, path, body)
	if err != nil {
		return nil, err
	}
	defer reply.Close()
	parts := make([]*Tiles, len(q.Tiles))
	for i := range parts {
		if parts[i], err = readPart(reply, len(q.Tasks)); err != nil {
			for _, part := range parts[:i] {
				part.Release()
			}
			return nil, err
		}
	}
	received = reply.Size
	return parts, nil
}

// readPart reads into a buffer of the part's own, since its task may outlast the others.
func readPart(reply *rpc.Reply, tasks int) (*Tiles, error) {
	short := func() error { return errs.Corrupt.Errorf("fewer tiles were sent than were asked for") }
	var head [word]byte
	if _, err := io.ReadFull(reply, head[:]); err != nil {
		return nil, err
	}
	size := binary.LittleEndian.Uint64(head[:])
	if size > uint64(max(0, reply.Size)) || size%word != 0 {
		return nil, short()
	}
	buffer := memory.Get(int(size))
	if _, err := io.ReadFull(reply, buffer.Bytes); err != nil {
		buffer.Release()
		return nil, err
	}
	tiles, rest := &Tiles{Wire: int64(word + size), release: []func(){buffer.Release}}, buffer.Bytes
	for range tasks {
		if len(rest) < word || binary.LittleEndian.Uint64(rest) > uint64(len(rest)-word) {
			buffer.Release()
			return nil, short()
		}
		size := int(binary.LittleEndian.Uint64(rest))
		tiles.Data, rest = append(tiles.Data, rest[word:word+size:word+size]), rest[framed(size):]
	}
	return tiles, nil
}
