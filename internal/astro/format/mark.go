package format

import (
	"math"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/spool/intake"
)

// This file lets a pipe whose bytes are kept elsewhere be read again from some batch on, though most of those before it are gone.
// The new reader opens the pipe's first bytes as the old one did, skips ahead, and is told what the old one learnt in between.

// Stream reads some of a pipe's bytes at an offset, waiting until there are any. After the last it returns io.EOF.
// For bytes that are lost it gives zeros, with intake.ErrLost.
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

	// Survey is nil if the coding was stated, or the mark is release 0.5.0's. The coding is then trusted.
	Survey *surveyMark `json:"survey,omitempty"`
}

// FirstMark returns the mark of the start. Unlike the zero Mark, it gives the same start time though the first frames are lost since.
func (r *Recording) FirstMark() (m Mark) {
	if v, is := r.samples.(*vdifReader); is {
		m.VDIF.Origin = v.origin
	}
	return m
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

// skip makes a pipe hold bytes [from, to), where from begins a page. It may end sooner, if it has been cut at a Break since.
func (in *input) skip(from, to int64) error {
	in.release(math.MaxInt64)
	in.released, in.size, in.ended = from/pageBytes, from, false
	_, err := in.reach(to)
	return err
}

// surveyMark has a survey's counts for each place of a value, and what it has no doubt of.
type surveyMark struct {
	Counts    [][256]float64 `json:"counts"`
	Offset    bool           `json:"offset,omitempty"`
	Twos      bool           `json:"twos,omitempty"`
	BigEndian bool           `json:"big_endian,omitempty"`
}

func (s *codeSurvey) mark() *surveyMark {
	if s == nil {
		return nil
	}
	return &surveyMark{slices.Clone(s.total[:max(s.bits/8, 1)]), s.plain.offset, s.plain.twos, s.plain.bigEndian}
}

// resumed returns the survey as it was at a mark. One that began afresh would judge the coding by a few batches, which interference may fill.
func (s *codeSurvey) resumed(m *surveyMark) *codeSurvey {
	if s == nil || m == nil {
		return nil
	}
	copy(s.total[:], m.Counts)
	s.plain = look{m.Offset, m.Twos, m.BigEndian}
	return s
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
	// Size is the file's FILE_SIZE, or 0.
	Size int64 `json:"size,omitempty"`
}

// mark lists the files that the pipe still holds, and one before them, whose end may begin a gap.
func (d *dadaReader) mark(m *Mark) {
	first := len(d.files) - 1
	for first > 0 && d.files[first].stop > m.From {
		first--
	}
	m.DADA, m.Survey = dadaMark{Lost: d.lost, Searched: d.searched}, d.survey.mark()
	for _, f := range d.files[first:] {
		m.DADA.Files = append(m.DADA.Files, dadaPlace{f.start, f.stop, f.offset, f.stated})
	}
}

// resume gives each file the first one's header, since the two agree in all that is compared.
func (d *dadaReader) resume(m Mark) error {
	f := d.files[0]
	d.files, d.lost, d.searched, d.surveyed = nil, m.DADA.Lost, m.DADA.Searched, m.DADA.Searched
	d.survey, d.clear, d.pipeEnd = d.survey.resumed(m.Survey), intake.Stretch{}, 0
	for _, place := range m.DADA.Files {
		f.start, f.stop, f.offset, f.stated = place.Start, place.Stop, place.Offset, place.Size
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
	m.GUPPI, m.Survey = guppiMark{Placed: g.placed, Skipped: g.skipped, Offset: g.offset}, g.survey.mark()
	for _, b := range g.blocks {
		m.GUPPI.Blocks = append(m.GUPPI.Blocks, guppiPlace{b.offset, b.start, b.holed})
	}
}

func (g *guppiReader) resume(m Mark) error {
	g.blocks, g.placed, g.skipped, g.offset = nil, m.GUPPI.Placed, m.GUPPI.Skipped, m.GUPPI.Offset
	g.files, g.survey = g.inputs, g.survey.resumed(m.Survey)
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
	// Origin is the first frame's time, in case that frame is lost since. Release 0.5.0 did not write it.
	Origin stamp `json:"origin,omitempty"`
}

func (v *vdifReader) mark(m *Mark) {
	first, t := v.chunks[0], &v.tally
	m.From = first.offset - first.offset%pageBytes
	m.VDIF = vdifMark{first.offset, v.scanned, first.before, t.topNumber, t.frames, t.framed, t.misdated, v.origin}
}

func (v *vdifReader) resume(m Mark) error {
	was, t := m.VDIF, &v.tally
	v.chunks, v.unjudged, v.scanned, v.tail, t.topNumber = nil, nil, was.From, was.Before, was.TopNumber
	v.complete, v.last, v.TrailingGap, v.late, v.unframed = false, v.origin, 0, vdifRun{}, vdifRun{}
	v.framedTo = was.From + v.model.frameBytes() // the chunk may begin within a frame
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
