// Package format reads recordings (PSRDADA, GUPPI RAW, VDIF, NumPy) and writes
// signals as the files that other tools take.
//
// A reader rearranges samples into rows but never widens them. Whatever it has
// to drop or assume it reports in a note, and what it cannot be sure of it
// refuses, naming the option that settles the matter.
package format

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

// Recording is one observation in some files, or on a pipe.
type Recording struct {
	// Meta describes the signal. Its Samples is 0 for a pipe.
	Meta signal.Meta
	// Derived says how Meta was worked out.
	Derived api.Derivation
	// Pipe says that the length is unknown, and that reads must come in order.
	Pipe bool
	// Fingerprint is the same for the same unchanged and unmoved files, opened in
	// any order with the same overrides. It is empty for a pipe.
	Fingerprint string
	// MostBatchSamples is as in api.IngestRequest.
	MostBatchSamples int64
	// LeadingGap and TrailingGap count the samples of the lost frames or blocks with which it begins and ends.
	// Earlier releases left those out. A pipe's TrailingGap is 0 until its end is reached.
	LeadingGap, TrailingGap int64
	// ReadWeights puts the weights of samples [from, to) in dst, as a row of float32 for each channel. It is nil if there are none.
	ReadWeights func(dst []byte, from, to int64) error

	inputs    []*input
	overrides Overrides
	samples   sampleReader
	next      int64 // the sample that a pipe has reached
	underWay  bool  // a pipe has passed its first batch
	head      int64 // as in a Mark

	mu    sync.Mutex
	notes []string
}

// sampleReader is the part of a Recording that differs between formats.
type sampleReader interface {
	// reach returns the lesser of to and the recording's length. On a pipe it
	// waits for those samples.
	reach(to int64) (int64, error)
	// fill writes every byte of a batch that lies within reach.
	fill(b *batch) error
	// mark adds to m what the reader has learnt of a pipe since it was opened, and still needs for the last batch and those after it.
	mark(m *Mark)
	// resume gives that to a reader which has just been opened, and whose pipe has skipped to m.From.
	resume(m Mark) error
}

// Open reads the headers of one observation's files, given in any order. The
// format is told from the content. The path "-" means standard input.
func Open(paths []string, overrides Overrides) (*Recording, error) {
	if len(paths) == 0 {
		return nil, errs.Invalid.Errorf("no file to read: name one, or - for standard input")
	}
	r := &Recording{overrides: overrides}
	if err := r.open(paths); err != nil {
		r.Close()
		return nil, err
	}
	return r, nil
}

func (r *Recording) open(paths []string) error {
	for _, path := range paths {
		in, err := openInput(path)
		if err != nil {
			return err
		}
		r.inputs = append(r.inputs, in)
		if r.Pipe = in.pipe; r.Pipe && len(paths) > 1 {
			return in.errorf("a pipe must be the only input; add further data with --append")
		}
	}
	return r.readHeaders()
}

func (r *Recording) readHeaders() error {
	first := r.inputs[0]
	format, err := identify(first)
	if err != nil {
		return err
	}
	for _, in := range r.inputs[1:] {
		if other, err := identify(in); err != nil {
			return err
		} else if other.name != format.name {
			return in.errorf("this is %s but %s is %s; ingest them as separate signals", other.name, first.name, format.name)
		}
	}
	r.Derived = api.Derivation{Format: format.source, RateGiven: r.overrides.Rate != 0}
	if r.samples, err = format.open(r); err != nil {
		return err
	}
	if r.Pipe {
		// An ingest that began with no samples would leave an open version that can't be closed.
		if n, err := r.samples.reach(1); err != nil || n > 0 {
			return err
		}
		return first.errorf("no whole samples follow the header; check the program that writes to the pipe")
	}
	if r.Meta.Samples, err = r.samples.reach(maxSamples); err != nil {
		return err
	}
	if r.Meta.Samples == 0 {
		return first.errorf("no whole samples follow the header; check that the file was copied completely")
	}
	return r.fingerprint()
}

// startAfter sets the start of a recording that lacks its observation's first samples.
func (r *Recording) startAfter(epoch signal.Time, skipped int64) {
	r.Meta.Start, r.Derived.Epoch, r.Derived.Skipped = epoch.AddSamples(skipped, r.Meta.Rate), epoch, skipped
}

// fingerprint includes modification times, since a file rewritten in its middle
// must not complete an ingest that its old content began. It includes paths, since
// files that are made or unpacked together may share a time, a size and a beginning.
func (r *Recording) fingerprint() error {
	var files []string
	for _, in := range r.inputs {
		head, err := in.head(64 << 10)
		if err != nil {
			return err
		}
		path, err := in.place()
		if err != nil {
			return err
		}
		files = append(files, fmt.Sprint(in.size, in.modified, xxh3.Hash(head), xxh3.HashString(path)))
	}
	slices.Sort(files)
	text, err := json.Marshal([]any{r.Meta, r.overrides, files})
	r.Fingerprint = fmt.Sprintf("%x", xxh3.Hash128(text).Bytes())
	return err
}

// Read puts samples [from, from+n) of every stream in dst, as rows of
// Meta.Coding.Bytes(n) bytes. n is to-from unless the recording ends sooner.
// Samples in gaps have all bits zero. From must be a multiple of 8, counted from the start
// or from the end of LeadingGap, so that rows start on a byte. Files may be read concurrently.
func (r *Recording) Read(dst []byte, from, to int64) (n int64, gaps []signal.Gap, err error) {
	if r.Pipe && from < r.next {
		return 0, nil, errs.Invalid.Errorf("a pipe cannot go back from sample %d to %d", r.next, from)
	}
	if to, err = r.samples.reach(to); err != nil || to <= from {
		return 0, nil, err
	}
	goesOn := r.Pipe && from == r.next && r.Derived.Format == api.VDIF // its TrailingGap may begin at any frame
	if from < 0 || from%8 != 0 && (from-r.LeadingGap)%8 != 0 && !goesOn {
		return 0, nil, errs.Invalid.Errorf("a batch cannot start at sample %d: use a multiple of 8", from)
	}
	if r.Pipe {
		r.next, r.underWay = to, from > 0
	}
	b := newBatch(dst, &r.Meta, from, to)
	if err := r.samples.fill(b); err != nil {
		return 0, nil, err
	}
	if err := r.settle(b); err != nil {
		return 0, nil, err
	}
	return to - from, b.gaps, nil
}

// Notes returns what the user should be told: data left out, and assumptions
// made. Reading may add to them.
func (r *Recording) Notes() []string {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Clone(r.notes)
}

// notef adds a note, unless it is a repeat or there are too many to read.
func (r *Recording) notef(format string, args ...any) {
	const maxNotes = 20
	r.mu.Lock()
	defer r.mu.Unlock()
	switch note := fmt.Sprintf(format, args...); {
	case slices.Contains(r.notes, note):
	case len(r.notes) < maxNotes:
		r.notes = append(r.notes, note)
	case len(r.notes) == maxNotes:
		r.notes = append(r.notes, "further notes are left out")
	}
}

// Close closes the files.
func (r *Recording) Close() error {
	var all error
	for _, in := range r.inputs {
		all = errors.Join(all, in.close())
	}
	return all
}
