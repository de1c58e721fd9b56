package worker

import (
	"cmp"
	"context"
	"slices"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// Saved tiles are read in chunks, of which a run keeps a few. A node's tasks are
// neighbours in time, and take small parts of the same ones.
const (
	chunkBytes = 256 << 10
	mostChunks = 64
)

// Work is what one Run does: a whole job, or one section of a long one.
type Work struct {
	// Problem lists the pieces that Program reads.
	Problem *Problem
	Program flow.Program
	// Section is nil for a whole job. Program is the section, with any twins.
	Section *flow.Section
}

// Work returns a section of a program of the problem's, or all of it if the shape has no passes.
func (p *Problem) Work(ctx context.Context, whole flow.Program, shape flow.Shape, section int) (w Work, err error) {
	w = Work{Problem: p, Program: whole}
	if shape.Passes != nil {
		w.Section = flow.NewSection(whole, shape, section)
		w.Program = w.Section
		w.Problem, err = p.narrowed(ctx, w.Section)
	}
	if shape.Twice && (w.Section == nil || !w.Section.Saves()) {
		w.Program = flow.Twice(w.Program)
	}
	return w, err
}

// narrowed returns the problem with only the pieces that a program reads.
func (p *Problem) narrowed(ctx context.Context, program flow.Program) (*Problem, error) {
	reads := make([][]signal.Box, len(p.Inputs))
	for s, stage := range program.Stages() {
		for i := 0; i < stage.Tasks && stage.ReadBytes > 0; i++ {
			for _, read := range program.Reads(flow.Task{Stage: s, Index: i}) {
				reads[read.Input] = append(reads[read.Input], read.Box)
			}
		}
	}
	narrow := *p
	narrow.Listed = make([]Listing, len(p.Inputs))
	for i, boxes := range reads {
		slices.SortFunc(boxes, func(a, b signal.Box) int { return cmp.Compare(a.From, b.From) })
		for len(boxes) > 0 {
			from, to := boxes[0].From, boxes[0].To
			for ; len(boxes) > 0 && boxes[0].From <= to; boxes = boxes[1:] {
				to = max(to, boxes[0].To)
			}
			if err := narrow.Listed[i].extend(ctx, p.Inputs[i], from, to); err != nil {
				return nil, err
			}
		}
	}
	return &narrow, nil
}

// carryOn returns a job's problem and its whole program. If this node
// worked on the section before, it takes them from that, and forgets it.
func (w *Worker) carryOn(ctx context.Context, j Join) (*Problem, flow.Program, error) {
	before := j.Run
	before.Section--
	if r, err := w.find(before, j.Epoch); err == nil {
		w.forget(before)
		return r.problem, r.whole, nil
	}
	problem, err := Attach(ctx, w.Store, j.Args, j.Inputs)
	if err != nil {
		return nil, nil, err
	}
	problem.Homes = problem.HomesOn(j.Homes)
	problem.Homes.Keep = j.Keeps
	if err := problem.Rejoin(ctx, j.Shape); err != nil {
		return nil, nil, err
	}
	whole, err := problem.Program(j.Method, j.Shape)
	return problem, whole, err
}

// savedFiles reads the tiles that earlier sections saved.
type savedFiles struct {
	store  *version.Store
	files  []replica.Piece
	chunks *lru.Cache[chunk, []byte]
}

type chunk struct {
	file int
	from int64
}

func newSavedFiles(store *version.Store, files []replica.Piece) *savedFiles {
	s := &savedFiles{store: store, files: files}
	s.chunks, _ = lru.New[chunk, []byte](mostChunks) // only a size below 1 is refused
	return s
}

func (s *savedFiles) reader() (r flow.SavedReader) {
	r.At = s.readAt
	for _, file := range s.files {
		r.Files = append(r.Files, flow.SavedFile{Box: file.Box, Size: file.Size})
	}
	return r
}

func (s *savedFiles) readAt(ctx context.Context, file int, offset int64, dst []byte) error {
	piece := s.files[file]
	if offset < 0 || offset+int64(len(dst)) > piece.Size {
		return errs.Corrupt.Errorf("a file of saved tiles has no %d bytes at %d", len(dst), offset)
	}
	for len(dst) > 0 {
		c := chunk{file, offset - offset%chunkBytes}
		data, ok := s.chunks.Get(c)
		if !ok {
			data = make([]byte, min(chunkBytes, piece.Size-c.from))
			if err := s.store.ReadSaved(ctx, piece, c.from, data); err != nil {
				return err
			}
			s.chunks.Add(c, data)
		}
		n := copy(dst, data[offset-c.from:])
		dst, offset = dst[n:], offset+int64(n)
	}
	return nil
}
