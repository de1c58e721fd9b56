package format

import (
	"math"
)

// This file lets a pipe whose bytes are kept elsewhere be read again from some batch on, though most of those before it are gone.
// The new reader opens the pipe's first bytes as the old one did, skips ahead, and is told what the old one learnt in between.

// Stream reads some of a pipe's bytes at an offset, waiting until there are any. After the last it returns io.EOF.
type Stream func(p []byte, at int64) (int, error)

// Mark is a batch at which a Stream can be resumed. It is stored, so later releases must still read it. The zero Mark is the start.
type Mark struct {
	Sample int64 `json:"sample"`
	// Resuming needs only the bytes before Head, and those from From on, which reached at least to Size.
	Head int64 `json:"head"`
	From int64 `json:"from"`
	Size int64 `json:"size"`

	DADA  dadaMark  `json:"dada,omitzero"`
	GUPPI guppiMark `json:"guppi,omitzero"`
	VDIF  vdifMark  `json:"vdif,omitzero"`
	NPY   npyMark   `json:"npy,omitzero"`
}

// OpenStream reads a pipe's headers, and then goes to a Mark that it had with the same overrides.
func OpenStream(name string, stream Stream, overrides Overrides, m Mark) (*Recording, error) {
	in := &input{name: name, pipe: true, stream: stream}
	r := &Recording{overrides: overrides, Pipe: true, inputs: []*input{in}}
	err := r.readHeaders()
	r.head = roundUp(in.size, pageBytes) + pageBytes // how far a reader looks depends a little on how the bytes arrive
	if err == nil && m.Sample > 0 {
		r.head, r.next = m.Head, m.Sample
		if err = in.skip(m.From, m.Size); err == nil {
			err = r.samples.resume(m)
		}
	}
	if err != nil {
		r.Close()
		return nil, err
	}
	return r, nil
}

// Mark returns that of the batch which has just been read from some sample on. One near either end of the pipe has none.
func (r *Recording) Mark(sample int64) (m Mark, ok bool) {
	in := r.inputs[0]
	if in.ended {
		return m, false
	}
	m = Mark{Sample: sample, Head: r.head, From: in.released * pageBytes, Size: in.size}
	r.samples.mark(&m)
	return m, sample > 0 && m.From > m.Head
}

// skip makes a pipe hold bytes [from, to), where from begins a page.
func (in *input) skip(from, to int64) error {
	in.release(math.MaxInt64)
	in.released, in.size, in.ended = from/pageBytes, from, false
	end, err := in.reach(to)
	if err == nil && end < to {
		return in.errorf("it ends at byte %d, though %d had been read", end, to)
	}
	return err
}

type dadaMark struct {
	Files    []dadaPlace `json:"files"`
	Lost     int64       `json:"lost"`
	Searched int64       `json:"searched"`
}

type dadaPlace struct {
	Start  int64 `json:"start"`
	Stop   int64 `json:"stop"`
	Offset int64 `json:"offset"`
}

// mark lists the files that the pipe still holds, and one before them, whose end may begin a gap.
func (d *dadaReader) mark(m *Mark) {
	first := len(d.files) - 1
	for first > 0 && d.files[first].stop > m.From {
		first--
	}
	m.DADA = dadaMark{Lost: d.lost, Searched: d.searched}
	for _, f := range d.files[first:] {
		m.DADA.Files = append(m.DADA.Files, dadaPlace{f.start, f.stop, f.offset})
	}
}

// resume gives each file the first one's header, since the two agree in all that is compared.
func (d *dadaReader) resume(m Mark) error {
	f := d.files[0]
	d.files, d.lost, d.searched, d.surveyed = nil, m.DADA.Lost, m.DADA.Searched, m.DADA.Searched
	for _, place := range m.DADA.Files {
		f.start, f.stop, f.offset = place.Start, place.Stop, place.Offset
		d.files = append(d.files, f)
	}
	return nil
}

type guppiMark struct {
	Blocks  []guppiPlace `json:"blocks"`
	Placed  int64        `json:"placed"`
	Skipped int64        `json:"skipped"`
	Offset  int64        `json:"offset"`
}

type guppiPlace struct {
	Offset int64 `json:"offset"`
	Start  int64 `json:"start"`
	Holed  bool  `json:"holed,omitempty"`
}

func (g *guppiReader) mark(m *Mark) {
	m.GUPPI = guppiMark{Placed: g.placed, Skipped: g.skipped, Offset: g.offset}
	for _, b := range g.blocks {
		m.GUPPI.Blocks = append(m.GUPPI.Blocks, guppiPlace{b.offset, b.start, b.holed})
	}
}

func (g *guppiReader) resume(m Mark) error {
	g.blocks, g.placed, g.skipped, g.offset = nil, m.GUPPI.Placed, m.GUPPI.Skipped, m.GUPPI.Offset
	for _, b := range m.GUPPI.Blocks {
		g.blocks = append(g.blocks, placedBlock{g.inputs[0], b.Offset, b.Start, b.Holed})
	}
	return nil
}

// vdifMark has the bytes [From, Scanned) of the chunks that were held, the frame before them, and the tally after them.
type vdifMark struct {
	From      int64 `json:"from"`
	Scanned   int64 `json:"scanned"`
	Before    stamp `json:"before"`
	TopNumber int64 `json:"top_number"`
	Frames    int64 `json:"frames"`
	Framed    int64 `json:"framed"`
	Misdated  int64 `json:"misdated"`
}

func (v *vdifReader) mark(m *Mark) {
	first, t := v.chunks[0], &v.tally
	m.From = first.offset - first.offset%pageBytes
	m.VDIF = vdifMark{first.offset, v.scanned, first.before, t.topNumber, t.frames, t.framed, t.misdated}
}

func (v *vdifReader) resume(m Mark) error {
	was, t := m.VDIF, &v.tally
	v.chunks, v.unjudged, v.scanned, v.tail, t.topNumber = nil, nil, was.From, was.Before, was.TopNumber
	for v.scanned < was.Scanned && !v.complete {
		if err := v.scanPipe(); err != nil {
			return err
		}
	}
	t.frames, t.framed, t.misdated = was.Frames, was.Framed, was.Misdated
	return v.checkIndex()
}

type npyMark struct {
	Tiny  bool `json:"tiny,omitempty"`
	Large bool `json:"large,omitempty"`
}

func (n *npyReader) mark(m *Mark) { m.NPY = npyMark{n.tiny.Load(), n.large.Load()} }

func (n *npyReader) resume(m Mark) error {
	n.tiny.Store(m.NPY.Tiny)
	n.large.Store(m.NPY.Large)
	return nil
}
