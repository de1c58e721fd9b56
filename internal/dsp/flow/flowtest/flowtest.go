// Package flowtest runs a flow.Program in memory, holding it to the contract.
package flowtest

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/packed"
)

// Signal is a whole signal in its plain coding, stream by stream. The Data of a
// filterbank or profile may go on with its weights, which are otherwise 1.
type Signal struct {
	Meta signal.Meta
	Data []byte
}

// Read fills dst with the samples of a box.
func (s Signal) Read(_ context.Context, box signal.Box, dst []byte) error {
	if err := s.fits(box, dst); err != nil {
		return err
	}
	if box.Stream >= s.Meta.Streams() {
		fillOnes(dst)
	}
	signal.Copy(dst, box, s.Data, s.whole(), s.Meta.Coding.Plain().Bytes(1))
	return nil
}

func (s Signal) whole() signal.Box {
	return signal.Box{Streams: len(s.Data) / int(s.Meta.Coding.Plain().Bytes(s.Meta.Samples)), To: s.Meta.Samples}
}

func fillOnes(data []byte) { signal.FillOnes(signal.As[float32](data)) }

// Boxes cuts the signal into stored boxes of n samples, as an ingest would.
func (s Signal) Boxes(n int64) []signal.Box {
	var boxes []signal.Box
	for from := int64(0); from < s.Meta.Samples; from += n {
		boxes = append(boxes, s.Meta.Range(from, min(from+n, s.Meta.Samples)))
	}
	return boxes
}

func (s Signal) fits(box signal.Box, data []byte) error {
	if box.From < 0 || box.To > s.Meta.Samples || box.Stream < 0 || box.Stream+box.Streams > s.Meta.StoredStreams() {
		return fmt.Errorf("box %+v is outside the signal", box)
	}
	if want := s.Meta.Coding.Plain().BoxBytes(box); int64(len(data)) != want {
		return fmt.Errorf("box %+v is %d bytes, not %d", box, want, len(data))
	}
	return nil
}

// Tamper changes data in flight. Any field may be nil.
type Tamper struct {
	// Kept sees a task's tiles after it has run, and may change or reorder them.
	Kept func(task flow.Task, tiles [][]byte)
	// Fetched sees private copies of the parts that a task is about to get.
	Fetched func(task flow.Task, parts []flow.Part, data [][]byte)
	// Stored sees rows as Store or a Writer gets them, in the task's own memory.
	Stored func(task flow.Task, box signal.Box, data []byte)
}

// Outcome is what a program made.
type Outcome struct {
	Results []Signal
	Boxes   [][]signal.Box // as stored, for each result
	Proofs  [][]flow.Proof
	// Used holds the measured amounts of each stage, to set beside Stages().
	Used []flow.Stage
}

type run struct {
	program flow.Program
	inputs  []Signal
	tamper  Tamper
	tiles   [][][][]byte // by stage, task and tile

	mu    sync.Mutex           // guards Boxes, Used, first and saved
	first map[storedBox]uint64 // the hash of what the first of two twins stored
	Outcome
	saved map[signal.Box][]byte // by sections
}

type storedBox struct {
	result int
	box    signal.Box
}

// Run runs every task, then the program's Check. The outcome is there even if
// only the check failed. The twins of flow.Twice must store the same bytes.
func Run(program flow.Program, inputs []Signal, results []signal.Meta, tamper Tamper) (*Outcome, error) {
	r := newRun(inputs, results, tamper)
	if err := r.all(program); err != nil {
		return nil, err
	}
	return r.finish(program)
}

func newRun(inputs []Signal, results []signal.Meta, tamper Tamper) *run {
	r := &run{inputs: inputs, tamper: tamper, first: map[storedBox]uint64{}, saved: map[signal.Box][]byte{}}
	r.Boxes = make([][]signal.Box, len(results))
	for _, meta := range results {
		row := int(meta.Coding.Bytes(meta.Samples))
		data := make([]byte, meta.StoredStreams()*row)
		fillOnes(data[meta.Streams()*row:])
		r.Results = append(r.Results, Signal{meta, data})
	}
	return r
}

// all runs a program's tasks, and forgets those of any before.
func (r *run) all(program flow.Program) error {
	r.program, r.tiles, r.Proofs, r.Used = program, nil, nil, nil
	clear(r.first) // a box that an earlier section stored is no twin of this one's
	for s, stage := range program.Stages() {
		r.tiles = append(r.tiles, make([][][]byte, stage.Tasks))
		r.Proofs = append(r.Proofs, make([]flow.Proof, stage.Tasks))
		r.Used = append(r.Used, flow.Stage{Name: stage.Name, Tasks: stage.Tasks})
		var tasks errgroup.Group
		tasks.SetLimit(runtime.GOMAXPROCS(0))
		for i := range stage.Tasks {
			tasks.Go(func() error { return r.task(flow.Task{Stage: s, Index: i}) })
		}
		if err := tasks.Wait(); err != nil {
			return err
		}
	}
	return nil
}

func (r *run) finish(program flow.Program) (*Outcome, error) {
	for i, result := range r.Results {
		if err := result.Meta.CoveredBy(r.Boxes[i]); err != nil {
			return nil, fmt.Errorf("result %d: %w", i, err)
		}
	}
	return &r.Outcome, program.Check(r.Proofs)
}

func (r *run) task(task flow.Task) error {
	e := &env{run: r, task: task, needs: r.program.Needs(task)}
	for _, need := range e.needs {
		if need.Stage >= task.Stage || need.From < 0 || need.From > need.To || need.To > len(r.tiles[need.Stage]) {
			return fmt.Errorf("task %+v needs %+v, which are not tasks of an earlier stage", task, need)
		}
	}
	proof, err := r.program.Run(context.Background(), task, e)
	if err == nil {
		err = e.tidy()
	}
	if err != nil {
		return fmt.Errorf("task %+v: %w", task, err)
	}
	if r.tamper.Kept != nil {
		r.tamper.Kept(task, e.kept)
	}
	r.tiles[task.Stage][task.Index], r.Proofs[task.Stage][task.Index] = e.kept, proof
	r.mu.Lock()
	defer r.mu.Unlock()
	used := &r.Used[task.Stage]
	used.ReadBytes += e.used.ReadBytes
	used.FetchBytes += e.used.FetchBytes
	used.KeepBytes += e.used.KeepBytes
	used.StoreBytes += e.used.StoreBytes
	used.Memory = max(used.Memory, e.peak, e.held())
	return nil
}

type env struct {
	peak, freed int64 // at the last Free: the most memory so far, and the bytes fetched
	*run
	task    flow.Task
	needs   []flow.Need
	kept    [][]byte
	scratch [][]byte
	fetched [][]byte
	hashes  []uint64 // of fetched, as it was given
	wrote   bool     // to something fetched
	open    int      // writers
	used    flow.Stage
}

func (e *env) checkFetched() {
	for i, data := range e.fetched {
		e.wrote = e.wrote || xxh3.Hash(data) != e.hashes[i]
	}
}

// tidy checks what a task has left behind.
func (e *env) tidy() error {
	if e.checkFetched(); e.wrote {
		return errors.New("it wrote to what it fetched")
	}
	if e.open > 0 {
		return errors.New("it left a writer open")
	}
	return nil
}

// dirty returns memory full of NaNs, as a program must expect of reused memory.
func dirty(n int) []byte {
	b := make([]byte, max(n, 64))
	spoil(b)
	return b[:n:n]
}

func spoil(b []byte) {
	for done := copy(b, "\xff"); done < len(b); done *= 2 {
		copy(b[done:], b[:done])
	}
}

func (e *env) Scratch(n int) []byte {
	e.used.Memory += int64(n)
	e.scratch = append(e.scratch, dirty(n))
	return e.scratch[len(e.scratch)-1]
}

// held bounds the task's memory. It counts all the scratch that there has been.
func (e *env) held() int64 { return e.used.Memory + e.used.FetchBytes - e.freed + e.used.KeepBytes }

// Free spoils the scratch and what was fetched, as another task would.
func (e *env) Free() {
	e.peak, e.freed = max(e.peak, e.held()), e.used.FetchBytes
	e.checkFetched()
	for _, room := range slices.Concat(e.scratch, e.fetched) {
		spoil(room)
	}
	e.scratch, e.fetched, e.hashes = nil, nil, nil
}

func (e *env) Read(ctx context.Context, r flow.Read, dst []byte) error {
	e.used.ReadBytes += int64(r.Box.Streams) * e.inputs[r.Input].Meta.Coding.Bytes(r.Box.Len())
	return e.inputs[r.Input].Read(ctx, r.Box, dst)
}

func (e *env) Fetch(_ context.Context, parts []flow.Part) ([][]byte, error) {
	data := make([][]byte, len(parts))
	for i, part := range parts {
		if !slices.ContainsFunc(e.needs, func(need flow.Need) bool { return need.Has(part.Task) }) {
			return nil, fmt.Errorf("fetch of %+v, which is not among its needs %+v", part, e.needs)
		}
		kept := e.tiles[part.Stage][part.Index]
		if part.Tile >= len(kept) {
			return nil, fmt.Errorf("fetch of %+v, but that task kept only %d tiles", part, len(kept))
		}
		from, to, ok := part.Within(len(kept[part.Tile]))
		if !ok {
			return nil, errs.Corrupt.Errorf("fetch of %+v, from a tile of %d bytes", part, len(kept[part.Tile]))
		}
		// It is a copy, so that Free can spoil it, and is aligned as it was in its tile.
		data[i] = append(make([]byte, from%8, max(64, from%8+to-from)), kept[part.Tile][from:to]...)[from%8:]
		data[i] = slices.Clip(data[i])
		e.used.FetchBytes += int64(to - from)
	}
	if e.tamper.Fetched != nil {
		e.tamper.Fetched(e.task, parts, data)
	}
	for _, part := range data {
		e.fetched, e.hashes = append(e.fetched, part), append(e.hashes, xxh3.Hash(part))
	}
	return data, nil
}

func (e *env) Keep(sizes []int) [][]byte {
	if e.kept != nil {
		panic("flowtest: a task called Keep twice")
	}
	e.kept = make([][]byte, len(sizes))
	for i, size := range sizes {
		e.kept[i] = dirty(size)
		e.used.KeepBytes += int64(size)
	}
	return slices.Clone(e.kept)
}

func (e *env) Store(_ context.Context, result int, box signal.Box, data []byte) error {
	if result == flow.Saved {
		e.mu.Lock()
		defer e.mu.Unlock()
		e.saved[box] = slices.Clone(data)
		return nil
	}
	e.tamperWith(box, data)
	return e.store(result, box, data, len(data))
}

func (e *env) tamperWith(box signal.Box, data []byte) {
	if e.tamper.Stored != nil {
		e.tamper.Stored(e.task, box, data)
	}
}

// store takes rows as they would be read back, which were so many bytes when stored.
func (e *env) store(result int, box signal.Box, data []byte, stored int) error {
	out := e.Results[result]
	if err := out.fits(box, data); err != nil {
		return err
	}
	if twin, err := e.record(storedBox{result, box}, data); twin {
		return err
	}
	signal.Copy(out.Data, out.whole(), data, box, out.Meta.Coding.Bytes(1))
	e.used.StoreBytes += int64(stored)
	return nil
}

// record notes a stored box, unless the task's twin has, with which it must then agree.
func (e *env) record(key storedBox, data []byte) (twin bool, err error) {
	hash := xxh3.Hash(data)
	e.mu.Lock()
	defer e.mu.Unlock()
	if first, ok := e.first[key]; ok && e.program.Stages()[e.task.Stage].Twins {
		if first != hash {
			err = errs.Corrupt.Errorf("twins stored different bytes in box %+v", key.box)
		}
		return true, err
	}
	e.first[key], e.Boxes[key.result] = hash, append(e.Boxes[key.result], key.box)
	return false, nil
}

func (e *env) Stream(_ context.Context, result int, box signal.Box, form packed.Form) (flow.Writer, error) {
	e.open++
	e.used.Memory += flow.WriterBytes + form.BoxBytes(box)
	rows := &sink{size: int(form.BoxBytes(box))}
	return writer{e, box, form.NewWriter(rows, box), func() error {
		e.open--
		data := append(rows.data, rows.room...)
		if len(data) != rows.size {
			return fmt.Errorf("a box of %d bytes was closed after %d", rows.size, len(data))
		}
		samples, n := make([]complex64, int64(box.Streams)*box.Len()), box.Len()
		for i := range int64(box.Streams) {
			form.Unpack(samples[i*n:][:n], data[i*form.RowBytes(n):], 0, n)
		}
		return e.store(result, box, signal.As[byte](samples), len(data))
	}}, nil
}

type writer struct {
	env    *env
	box    signal.Box
	packer *packed.Writer
	store  func() error
}

func (w writer) Write(samples []complex64) error {
	w.env.tamperWith(w.box, signal.As[byte](samples))
	return w.packer.Write(samples)
}

func (w writer) Close() error { return w.store() }

// sink takes each run of bytes at the next call, and so misses any that are filled late.
type sink struct {
	size       int
	data, room []byte
}

func (w *sink) Next(n int) ([]byte, error) {
	if w.data, w.room = append(w.data, w.room...), dirty(n); len(w.data)+n > w.size {
		return nil, fmt.Errorf("%d bytes were written to a box of %d", len(w.data)+n, w.size)
	}
	return w.room, nil
}
