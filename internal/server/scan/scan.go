// Package scan reduces samples on the nodes that hold them, so that only the
// answer crosses the network.
//
// A scan is cut into tasks, each within one stored piece. Either holder of the
// piece may do a task, and both give the same bits. Answers are combined in the
// tasks' order, so the result does not depend on who was quick.
package scan

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"runtime"
	"slices"
	"strconv"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs/httperr"
	"github.com/kestrel-ridge/chirpdb/internal/base/memory"
	"github.com/kestrel-ridge/chirpdb/internal/base/priority"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/detect"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/fill"
	"github.com/kestrel-ridge/chirpdb/internal/storage/read"
	"github.com/kestrel-ridge/chirpdb/internal/storage/store"
)

const (
	taskPath = rpc.Prefix + "scan/task"
	// taskBytes bounds the samples of a task, and so what is redone for a slow node.
	taskBytes = 32 << 20
	// readBytes of samples stay in the cache while they are reduced.
	readBytes = 1 << 20
)

// Scanner is one node's part in scans: its own, and other nodes'.
type Scanner struct {
	store *store.Store
	peers *rpc.Peers
	// lanes bounds the tasks that this node works on at once.
	lanes *priority.Room
}

// New returns a scanner.
func New(store *store.Store, peers *rpc.Peers) *Scanner {
	return &Scanner{store, peers, priority.NewRoom(int64(width()))}
}

// width is a few more than the node's cores, for each of which it has two threads.
func width() int { return runtime.GOMAXPROCS(0)/2 + 1 }

// Routes lets other nodes send tasks.
func (s *Scanner) Routes(mux *http.ServeMux) { mux.HandleFunc("POST "+taskPath, s.serve) }

// task asks for the power in bins of Width samples that count from Origin, or,
// without a Width, for each stream's moments.
type task struct {
	Signal read.Handle `json:"signal"`
	Box    signal.Box  `json:"box"`
	Origin int64       `json:"origin,omitempty"`
	Width  int64       `json:"width,omitempty"`
	User   string      `json:"user,omitempty"` // in whose turn it runs

	holders []int
}

// tasksOf cuts the samples [from, to) into copies of a task.
func tasksOf(ctx context.Context, snap *read.Snapshot, from, to int64, model task) (tasks []task, _ error) {
	model.Signal, model.User = snap.Handle(), priority.User(ctx)
	for piece, err := range snap.Pieces(ctx, from, to) {
		if err != nil {
			return nil, err
		}
		holders, _ := snap.Holders(&piece)
		model.holders = []int{holders[0], holders[len(holders)-1]}
		for model.Box = range snap.Parts(snap.SamplesIn(piece.Box).Clip(from, to), taskBytes) {
			tasks = append(tasks, model)
		}
	}
	return tasks, nil
}

// answerLen returns how many numbers answer the task.
func (t task) answerLen() int {
	if t.Width == 0 {
		return t.Box.Streams * momentsLen
	}
	return 2 * t.Box.Streams * len(t.bins())
}

func (s *Scanner) serve(w http.ResponseWriter, r *http.Request) {
	var t task
	var snap *read.Snapshot
	var answer []float64
	err := json.NewDecoder(r.Body).Decode(&t)
	if err == nil {
		snap, err = s.store.Attach(r.Context(), t.Signal)
	}
	if err == nil {
		answer, err = s.work(r.Context(), snap, t)
	}
	if err != nil {
		httperr.Write(w, err)
		return
	}
	w.Header().Set("Content-Length", strconv.Itoa(8*len(answer)))
	_, _ = w.Write(signal.As[byte](answer)) // the caller has gone if this fails
}

// ask has a node do a task.
func (s *Scanner) ask(ctx context.Context, node int, snap *read.Snapshot, t task) ([]float64, error) {
	if node == s.peers.Self() {
		return s.work(ctx, snap, t)
	}
	body, err := json.Marshal(t)
	if err != nil {
		return nil, err
	}
	reply, err := s.peers.Do(ctx, node, http.MethodPost, taskPath, body)
	if err != nil {
		return nil, err
	}
	defer reply.Close()
	answer := make([]float64, t.answerLen())
	if _, err := io.ReadFull(reply, signal.As[byte](answer)); err != nil {
		return nil, errs.Unavailable.Errorf("node %d broke off a scan: %w", node, err)
	}
	return answer, nil
}

// work does a task here, reading from wherever the rows are.
func (s *Scanner) work(ctx context.Context, snap *read.Snapshot, t task) ([]float64, error) {
	if err := s.lanes.Acquire(ctx, t.User, 1); err != nil {
		return nil, err
	}
	defer s.lanes.Release(1)
	if snap.Coding.Plain().Bits == 8 {
		return reduce[int8](ctx, snap, t)
	}
	return reduce[float32](ctx, snap, t)
}

// plain is a value in one of the plain codings.
type plain interface{ int8 | float32 }

func reduce[T plain](ctx context.Context, snap *read.Snapshot, t task) ([]float64, error) {
	buffer := memory.Get(readBytes)
	defer buffer.Release()
	answer := make([]float64, t.answerLen())
	share := len(answer) / t.Box.Streams
	var bins []int64
	if t.Width > 0 {
		bins = t.bins()
	}
	room := memory.Get(4 * readBytes / int(snap.Coding.Plain().Bytes(1)))
	defer room.Release()
	readPower := detect.ReaderOfPower(snap.Read, snap.Meta)
	for part := range snap.Parts(t.Box, readBytes) {
		data := buffer.Bytes[:snap.BoxBytes(part)]
		if err := readPower(ctx, part, data); err != nil {
			return nil, err
		}
		weights, err := weightsOf(ctx, snap, part, data, room.Bytes)
		if err != nil {
			return nil, err
		}
		values := signal.As[T](data)
		size := len(values) / part.Streams
		end := compute()
		for i := range part.Streams {
			row, out := values[i*size:][:size], answer[(part.Stream+i-t.Box.Stream)*share:][:share]
			var own []float32
			if weights != nil {
				if own = weights[int64(i)*part.Len():][:part.Len()]; !slices.ContainsFunc(own, func(w float32) bool { return w != 1 }) {
					own = nil
				}
			}
			switch {
			case t.Width > 0:
				addPower(out, bins, t, part, row, own, snap.Meta)
			case own != nil:
				momentsIn(out).merge(measureValid(row, own, part, snap.Meta))
			default:
				momentsIn(out).merge(measure(row, part, snap.Meta))
			}
		}
		end()
	}
	return answer, nil
}

// weightsOf puts the weights of a part's samples in some room. A recorder's fill has none. It returns nil if all are sure to be 1.
func weightsOf(ctx context.Context, snap *read.Snapshot, part signal.Box, samples, room []byte) ([]float32, error) {
	zeros, weights := fill.Zeros(snap.Meta, part, samples), signal.As[float32](room)[:part.Len()*int64(part.Streams)]
	switch {
	case snap.Weighted():
		if err := snap.ReadWeights(ctx, part, weights); err != nil {
			return nil, err
		}
	case len(zeros) == 0:
		return nil, nil
	default:
		signal.FillOnes(weights)
	}
	for _, run := range zeros {
		run.Clear(room, part, 4)
	}
	return weights, nil
}

// compute puts the calling goroutine below the node's requests and its member of the catalog, until end is called. It stays ahead of jobs.
func compute() (end func()) {
	runtime.LockOSThread()
	raise := priority.Compute(time.Time{})
	return func() {
		raise()
		runtime.UnlockOSThread()
	}
}

// Power returns the power of one sample.
func Power(m signal.Meta, re, im float64) float64 {
	if m.Kind.Detected() {
		return re
	}
	return re*re + im*im
}
