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

	"github.com/kestrel-ridge/chirpdb/internal/errs"
	"github.com/kestrel-ridge/chirpdb/internal/errs/httperr"
	"github.com/kestrel-ridge/chirpdb/internal/exchange"
	"github.com/kestrel-ridge/chirpdb/internal/flow"
	"github.com/kestrel-ridge/chirpdb/internal/load"
	"github.com/kestrel-ridge/chirpdb/internal/memory"
	"github.com/kestrel-ridge/chirpdb/internal/urgent"
)

// A query is answered with each tile in turn: its size in 8 bytes, its data,
// and padding to a multiple of 8.
const (
	path = exchange.Prefix + "tiles"
	word = 8
)

func framed(size int) int { return word + (size+word-1)&^(word-1) }

// writers join small tiles into writes that the exchange sends in one batch.
var writers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, 240<<10) }}

// yielding lets reads and ingest have the link first. It has no ReadFrom, so
// spilled tiles go through a writer's buffer, and need no other.
type yielding struct{ io.Writer }

func (y yielding) Write(p []byte) (int, error) {
	urgent.Yield()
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
	total := 0
	for _, set := range sets {
		from, to := set.bounds(q.Tile)
		total += framed(to - from)
	}
	defer s.monitor.Begin(load.Send)(int64(total))
	w.Header().Set("Content-Length", strconv.Itoa(total))
	out := writers.Get().(*bufio.Writer)
	defer writers.Put(out)
	out.Reset(yielding{w})
	// The first error sticks, and means that the caller has gone.
	var padding [word]byte
	for i, set := range sets {
		from, to := set.bounds(q.Tile)
		size := to - from
		_, _ = out.Write(binary.LittleEndian.AppendUint64(out.AvailableBuffer(), uint64(size)))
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
	_ = out.Flush()
}

// request asks another node for tiles.
func (s *Store) request(ctx context.Context, peers *exchange.Peers, node int, q query) (*Tiles, error) {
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
	buffer := memory.Get(int(reply.Size))
	if _, err := io.ReadFull(reply, buffer.Bytes); err != nil {
		buffer.Release()
		return nil, err
	}
	received = reply.Size
	tiles, rest := &Tiles{release: []func(){buffer.Release}}, buffer.Bytes
	for range q.Tasks {
		if len(rest) < word || binary.LittleEndian.Uint64(rest) > uint64(len(rest)-word) {
			buffer.Release()
			return nil, errs.Corrupt.Errorf("node %d sent fewer tiles than it was asked for", node)
		}
		size := int(binary.LittleEndian.Uint64(rest))
		tiles.Data, rest = append(tiles.Data, rest[word:word+size:word+size]), rest[framed(size):]
	}
	return tiles, nil
}
