package format

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/memory"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

// This file finds the DADA files within an input, which may be several joined as
// by cat, and checks that they are parts of one observation.

// dadaFile holds bytes [offset, end()) of an observation.
type dadaFile struct {
	*input
	header     *fields
	headerSize int64
	start      int64 // where its samples begin in the input
	stop       int64 // where the next header does, or math.MaxInt64
	offset     int64
	// stated is FILE_SIZE, or 0. It is often wrong, so a fault in it is no fault in the header.
	stated int64
	// opening is how the header begins, as do the others of its observation.
	opening []byte
}

func (f dadaFile) length() int64 { return min(f.stop, f.size) - f.start }
func (f dadaFile) end() int64    { return f.offset + f.length() }

// asPromised reports whether the file is FILE_SIZE long, with or without its header.
func (f dadaFile) asPromised() bool {
	return f.length() == f.stated || f.length()+f.headerSize == f.stated
}

// openDADAFile reads the header at some byte of an input.
func openDADAFile(in *input, at int64, o Overrides) (dadaFile, error) {
	header, text, err := readDADAHeader(in, at, o)
	if err != nil {
		return dadaFile{}, err
	}
	size := int64(len(text))
	f := dadaFile{input: in, header: header, headerSize: size, start: at + size, stop: math.MaxInt64, offset: header.integer("OBS_OFFSET", 0, 0, 1<<56)}
	if header.err != nil {
		return f, in.errorf("%w", header.err)
	}
	written := int64(len(bytes.TrimRight(text, "\x00")))
	if !bytes.HasSuffix(text[:written], []byte("\n")) {
		written++ // its last line may have gone on
	}
	if in.hasLost(at, at+min(written, size)) {
		return f, in.lostHeader(at)
	}
	f.stated = (&fields{values: header.values}).integer("FILE_SIZE", 0, 0, 1<<56)
	// Numbers may differ from file to file. Samples do not match 8 bytes by chance.
	f.opening = bytes.Clone(text[:min(max(bytes.IndexAny(text, "0123456789"), 8), 256)])
	return f, f.checkWhole(text)
}

// splitDADA returns the files in a regular file, or the first in a pipe.
func (r *Recording) splitDADA(in *input) (files []dadaFile, _ error) {
	first, err := r.passGreeting(in)
	if err != nil {
		return nil, err
	}
	for at := first; at != math.MaxInt64; {
		f, err := openDADAFile(in, at, r.overrides)
		if err != nil {
			return nil, err
		}
		if !in.pipe {
			if f.stop, err = f.nextHeader(); err != nil {
				return nil, err
			}
		}
		files, at = append(files, f), f.stop
	}
	return files, nil
}

// nextHeader returns where the next file begins, or math.MaxInt64. The samples are
// searched, and so read twice, only if FILE_SIZE does not say where they end.
func (f dadaFile) nextHeader() (int64, error) {
	promised := f.start + f.stated
	next, err := f.peek(promised, int64(len(f.opening)))
	switch {
	case err != nil || bytes.Equal(next, f.opening):
		return promised, err
	case f.asPromised():
		return math.MaxInt64, nil
	}
	at, err := f.findHeader(f.start, f.size)
	if at == f.size {
		at = math.MaxInt64
	}
	return at, err
}

// findHeader searches samples for a header that begins as this file's does, and otherwise returns to.
// One that begins otherwise is refused, since only a key within it can be found, and not its start.
func (f dadaFile) findHeader(from, to int64) (int64, error) {
	beyond := to + dadaHeaderSize // a header that begins before to has its keys after it
	at, err := f.find(f.opening, from, beyond)
	if err != nil {
		return 0, err
	}
	const overlap = 256
	scratch := memory.Get(pieceBytes + overlap)
	defer scratch.Release()
	for end := min(at, f.size); from < end; from += pieceBytes {
		piece := scratch.Bytes[:min(pieceBytes+overlap, end-from)]
		if err := f.read(piece, from); err != nil {
			return 0, err
		}
		if i := findHeaderText(piece); i >= 0 {
			return 0, f.strayHeader(from + int64(i))
		}
		if found := at < beyond && from+int64(len(piece)) == at; found && endsInLine.Match(piece[max(0, len(piece)-16):]) {
			return 0, f.strayHeader(at) // it has lines before those that were found
		}
	}
	return min(at, to), nil
}

// findHeaderText returns where some samples have a stretch of text with a header's key in it, or -1.
func findHeaderText(data []byte) int {
	const stride, least = 16, 8 // any 23 bytes of text have 8 in a row at a multiple of 16
	binary := func(b byte) bool { return b > '~' || b < ' ' && b != '\t' && b != '\n' && b != '\r' }
	for at := 0; at+least <= len(data); at += stride {
		if signal.As[uint64](data[at : at+least])[0]&0x8080808080808080 != 0 || slices.ContainsFunc(data[at:at+least], binary) {
			continue
		}
		first, end := at, at
		for first > 0 && !binary(data[first-1]) {
			first--
		}
		for end < len(data) && !binary(data[end]) {
			end++
		}
		if end-first >= stride+least-1 && hasDADAKey(data[first:end]) {
			return first
		}
		at = end - end%stride
	}
	return -1
}

// hasDADAKey is quick on samples that happen to be text, since few of those have a line's end.
func hasDADAKey(text []byte) bool { return bytes.ContainsAny(text, "\r\n") && dadaKey.Match(text) }

var endsInLine = regexp.MustCompile(`[ -~]{8}\r?\n$`)

// strayHeader is the error for a header that does not begin as the one before it did.
type strayHeader struct {
	error
	near int64
}

func (s strayHeader) Unwrap() error { return s.error }

func (f dadaFile) strayHeader(at int64) error {
	return strayHeader{f.errorf("there is another header near byte %d, so files were run together; name them separately", at), at}
}

// splitPipe reads a pipe up to some byte of the observation, and begins a new file
// at each header on the way.
func (d *dadaReader) splitPipe(end int64) error {
	for {
		last := &d.files[len(d.files)-1]
		from, to := max(d.searched, last.start), last.start+end-last.offset
		if to <= from {
			return nil
		}
		at, err := last.findHeader(from, to)
		stray, isStray := errors.AsType[strayHeader](err)
		if isStray {
			at = d.placeOfStray(stray.near, from)
		} else if err != nil {
			return err
		}
		hidden, unread := d.hiddenHeader(from, min(at, to))
		switch {
		case unread != nil:
			return unread
		case hidden >= 0:
			at, err = hidden, last.errorf("a header at byte %d is lost, or is not where the file before it ends", hidden)
		case !isStray && at >= to:
			d.searched = to
			return nil
		case !isStray:
			err = d.beginFile(at)
		}
		d.searched = at
		if last.mends(err) {
			err = d.passFault(at, err)
		}
		if err != nil {
			return err
		}
	}
}

// beginFile ends a pipe's last file at a header, and adds the file of that header.
func (d *dadaReader) beginFile(at int64) error {
	last := &d.files[len(d.files)-1]
	last.stop = min(last.stop, at)
	next, err := openDADAFile(last.input, at, d.overrides)
	if err == nil {
		err = d.checkJump(next)
	}
	if err != nil {
		return err
	}
	return d.join(next)
}

// join adds a file, if it is a later part of the same observation.
func (d *dadaReader) join(file dadaFile) error {
	file.offset -= d.origin
	if len(d.files) > 0 {
		if err := d.checkFollows(d.files[len(d.files)-1], file); err != nil {
			return err
		}
	}
	d.files = append(d.files, file)
	return nil
}

func (d *dadaReader) checkFollows(before, file dadaFile) error {
	epoch := "UTC_START"
	if !file.header.has(epoch) && !before.header.has(epoch) {
		epoch = "MJD_START"
	}
	keys := slices.Concat([]string{epoch, "PICOSECONDS", "SOURCE", "TELESCOPE", "FREQ", "BW", "TSAMP", "OS_FACTOR",
		"NBIT", "NDIM", "NPOL", "NCHAN", "STATE", "INSTRUMENT", "ORDER", "ENCODING", "ENDIAN", "DSB", "BYTES_PER_SECOND", keyDM, keyReference},
		before.header.antennaKeys(), file.header.antennaKeys())
	if key, ok := file.header.differs(before.header, keys...); ok {
		return file.errorf("%s is %q, but %q in %s; ingest different observations as separate signals",
			key, file.header.values[key], before.header.values[key], before.label())
	}
	shared := before.end() - file.offset
	if shared > file.header.integer("OBS_OVERLAP", 0, 0, math.MaxInt64) || file.offset <= before.offset || !file.pipe && file.end() < before.end() {
		return file.errorf("by its OBS_OFFSET this file repeats %d bytes of %s; give each part of one observation once, and on a pipe in order", shared, before.label())
	}
	lost := d.lost - min(shared, 0)
	if err := d.checkLost(float64(lost), file.input, "by OBS_OFFSET, %d bytes are missing between these files, far more than they hold", lost); err != nil {
		return err
	}
	d.lost = lost
	if shared < 0 {
		d.notef("%d bytes are missing between %s and %s, and are a gap", -shared, before.label(), file.label())
	}
	return nil
}

// label names the file in a message.
func (f dadaFile) label() string {
	if at := f.start - f.headerSize; at > 0 {
		return fmt.Sprintf("the file at byte %d of %s", at, f.name)
	}
	return f.name
}
