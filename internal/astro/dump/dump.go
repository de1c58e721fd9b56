// Package dump writes and reads the stream in which a version leaves a cluster and comes back, bit for bit.
// docs/dumps.md defines it.
package dump

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"strconv"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

const (
	// Format is the version number of the stream.
	Format = 1
	magic  = "CHIRPDB DUMP "
	// MaxLine bounds a line, which is long only if it has a polyco or many gaps.
	MaxLine = 16 << 20
	// MaxPiece bounds the memory that one piece can make a reader take.
	MaxPiece = 1 << 30
)

// Head describes the version.
type Head struct {
	Signal api.Signal `json:"signal"`
	// Pieces is about how many follow: a move during the dump can split some.
	Pieces int64 `json:"pieces"`
	// Recording is nil for a job's result.
	Recording *Recording `json:"recording,omitempty"`
	// IDs are the signal's own in Cluster, and then those of all that it was made from.
	IDs []string `json:"lineages"`
	// Original is the ID that the samples had first, if the signal is a copy from the trash or lost+found.
	Original string `json:"original,omitempty"`
	Cluster  string `json:"cluster"`
	Release  string `json:"release"`
}

// Recording is what lets a recording be appended to, or mended from its original. It describes the last ingest.
type Recording struct {
	Source string `json:"source"`
	// Scan counts the ingests before it, which left Base samples in Blocks pieces.
	Scan   int   `json:"scan,omitempty"`
	Base   int64 `json:"base,omitempty"`
	Blocks int   `json:"blocks,omitempty"`
	// Total is the samples that it promised, or 0 if that was unknown.
	Total        int64 `json:"total,omitempty"`
	BatchSamples int64 `json:"batch_samples"`
}

// Piece describes the Size bytes that follow its line: the rows of a box, as they are stored.
type Piece struct {
	Box      signal.Box   `json:"box"`
	Size     int64        `json:"size"`
	Checksum string       `json:"checksum"`
	Gaps     []signal.Gap `json:"gaps,omitempty"`
	Scan     int          `json:"scan,omitempty"`
}

// Checksum writes the sum of some rows' checksums.
func Checksum(sum uint64) string { return fmt.Sprintf("%016x", sum) }

// Encode returns the first two lines of a dump.
func (h Head) Encode() ([]byte, error) {
	return appendLine(fmt.Appendf(nil, "%s%d\n", magic, Format), h)
}

// Encode returns the piece's line.
func (p Piece) Encode() ([]byte, error) { return appendLine(nil, p) }

func appendLine(dst []byte, v any) ([]byte, error) {
	text, err := json.Marshal(v)
	if err == nil && len(text) > MaxLine-len("01234567 \n") {
		err = errs.Invalid.Errorf("a description of %d bytes is too long for a dump", len(text))
	}
	return fmt.Appendf(dst, "%08x %s\n", crc32.ChecksumIEEE(text), text), err
}

// Check refuses a piece that can't be one of a signal's.
func (p Piece) Check(sig api.Signal) error {
	b := p.Box
	streamsFit := b.Stream >= 0 && b.Streams >= 1 && b.Streams <= sig.StoredStreams()-b.Stream
	striped := b.Run >= 1 && b.Run <= b.Stride && b.Stride <= signal.Far && b.Offset >= -signal.Far && b.Offset <= signal.Far
	if !streamsFit || b.From < 0 || b.To <= b.From || b.To > sig.Samples || p.Scan < 0 || int64(p.Scan) > sig.Samples ||
		b != (signal.Box{Stream: b.Stream, Streams: b.Streams, From: b.From, To: b.To}) && (!striped || sig.Made == nil) {
		return Damaged("box %+v is not a part of its signal", b)
	}
	if p.Size < 1 || !sig.Form().Fits(sig.Coding, b, p.Size) {
		return Damaged("%d bytes are not the rows of box %+v", p.Size, b)
	}
	if p.Size > MaxPiece {
		return errs.Invalid.Errorf("a piece of %d bytes is too large for a dump", p.Size)
	}
	for _, g := range p.Gaps {
		if !g.FitsStreams(sig.StoredStreams(), sig.NPol) || g.From < -2*signal.Far || g.To <= g.From || g.To > 2*signal.Far || (g.Swept || g.Weighed) && !g.Inherited {
			return Damaged("gap %+v is not one of its signal's", g)
		}
	}
	return nil
}

// Damaged returns the error for a dump that is not as it was written.
func Damaged(format string, args ...any) error {
	return errs.Invalid.Errorf("the dump is damaged, so none of it is stored (%s): load another copy", fmt.Sprintf(format, args...))
}

// Reader takes a dump apart. It checks each line, but leaves the samples' checksums to whoever stores them.
type Reader struct {
	in *bufio.Reader
	at int64 // bytes read
}

// NewReader returns a reader of a dump, or of some pieces of one.
func NewReader(r io.Reader) *Reader { return &Reader{in: bufio.NewReader(r)} }

// Head reads the first two lines, and also returns them as they are.
func (r *Reader) Head() (h Head, text []byte, _ error) {
	start, err := r.in.Peek(len(magic))
	if err != nil && !errors.Is(err, io.EOF) {
		return h, nil, err
	} else if string(start) != magic {
		return h, nil, errs.Invalid.Errorf("this is not a dump, which starts with %q: use `chirpdb ingest` for a recording's own files", strings.TrimSpace(magic))
	}
	first, err := r.line()
	if err != nil {
		return h, nil, err
	}
	if format := string(first[len(magic) : len(first)-1]); format != strconv.Itoa(Format) {
		return h, nil, errs.Invalid.Errorf("the dump has format %.10q, and this program reads format %d: upgrade it", format, Format)
	}
	second, err := r.decode(&h)
	if err == nil && h.Signal.Bytes < 1 {
		err = Damaged("it describes no samples")
	}
	return h, append(first, second...), err
}

// Piece reads a piece's line, and also returns it as it is. The piece's samples must be read next.
func (r *Reader) Piece() (p Piece, text []byte, err error) {
	if text, err = r.decode(&p); err == nil && (p.Size < 1 || p.Size > MaxPiece) {
		err = Damaged("a piece has %d bytes", p.Size)
	}
	return p, text, err
}

// Read reads the samples of a piece.
func (r *Reader) Read(dst []byte) (int, error) {
	n, err := r.in.Read(dst)
	r.at += int64(n)
	return n, err
}

// Samples reads all the samples of a piece.
func (r *Reader) Samples(dst []byte) error {
	_, err := io.ReadFull(r, dst)
	return r.cutShort(err)
}

// End reads what follows the last piece. It may be only zeros, with which a tape's last block is filled.
func (r *Reader) End() error {
	for end, block := r.at, make([]byte, 64<<10); ; {
		n, err := r.Read(block)
		if bytes.Count(block[:n], []byte{0}) != n {
			return errs.Invalid.Errorf("something else follows the dump, which ends after %d bytes, so none of it is stored: load one dump at a time", end)
		} else if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
	}
}

func (r *Reader) cutShort(err error) error {
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return errs.Invalid.Errorf("the dump is cut short after %d bytes, so none of it is stored: load a whole copy", r.at)
	}
	return err
}

func (r *Reader) line() (line []byte, _ error) {
	for start := r.at; ; {
		part, err := r.in.ReadSlice('\n')
		if line, r.at = append(line, part...), r.at+int64(len(part)); len(line) > MaxLine {
			return nil, Damaged("the line at byte %d has no end", start)
		} else if !errors.Is(err, bufio.ErrBufferFull) {
			return line, r.cutShort(err)
		}
	}
}

// decode refuses unknown fields, one of which might keep the samples private.
func (r *Reader) decode(v any) ([]byte, error) {
	start := r.at
	line, err := r.line()
	if err != nil {
		return nil, err
	}
	sum, text, _ := bytes.Cut(line[:len(line)-1], []byte(" "))
	if string(sum) != fmt.Sprintf("%08x", crc32.ChecksumIEEE(text)) {
		return nil, Damaged("the line at byte %d does not match its checksum", start)
	}
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(v); err != nil {
		return nil, errs.Invalid.Errorf("the line at byte %d of the dump is not one that this program knows (%s): if a later release wrote it, upgrade", start, err.Error())
	}
	return line, nil
}
