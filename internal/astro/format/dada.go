package format

import (
	"cmp"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/spool/intake"
)

// dadaReader sees an observation's files as one run of bytes, in which missing
// files are holes. A file may end in the middle of a sample.
type dadaReader struct {
	*Recording
	files        []dadaFile // by offset, which counts from the first file
	weave        weave
	offsetLayout bool           // the layout says that the samples are offset binary
	survey       *codeSurvey    // nil if the header leaves no doubt of the coding
	stepBits     int64          // one sample of every stream
	origin       int64          // the first file's OBS_OFFSET
	lost         int64          // bytes between the files
	searched     int64          // how far a pipe has been searched for headers
	surveyed     int64          // the byte of the input up to which a pipe has been surveyed
	clear        intake.Stretch // bytes ahead that are known to have no header
	pipeEnd      int64          // 0 until a search ahead has come to it
}

func openDADA(r *Recording) (sampleReader, error) {
	if err := r.overrides.allow("DADA", "--layout"); err != nil {
		return nil, err
	}
	d := &dadaReader{Recording: r}
	var files []dadaFile
	for _, in := range r.inputs {
		parts, err := r.splitDADA(in)
		if err != nil {
			return nil, err
		}
		files = append(files, parts...)
	}
	slices.SortStableFunc(files, func(a, b dadaFile) int { return cmp.Compare(a.offset, b.offset) })
	if err := d.describe(files[0]); err != nil {
		return nil, err
	}
	d.origin = files[0].offset
	for _, file := range files {
		if err := d.join(file); err != nil {
			return nil, err
		}
	}
	if r.Pipe {
		if err := d.splitPipe(min(files[0].length(), 8*surveyWindowBytes)); err != nil {
			return nil, err
		}
	}
	d.survey = d.newSurvey(files[0].header)
	return d, d.checkCoding()
}

// describe sets the Meta and the sample order from the earliest file.
func (d *dadaReader) describe(first dadaFile) error {
	f := first.header
	d.Meta = dadaMeta(f, d.overrides)
	d.weave = d.chooseWeave(f)
	if f.err != nil {
		return first.errorf("%w", f.err)
	}
	if err := d.overrides.apply(&d.Meta); err != nil {
		return first.errorf("%w", err)
	}
	if err := d.requireBand(); err != nil {
		return err
	}
	d.stepBits = d.Meta.Coding.SampleBits() * int64(d.Meta.Streams())
	if unit := d.stepBits * d.weave.run; 8*first.offset%unit != 0 {
		return first.errorf("OBS_OFFSET %d falls within a %g-byte group of samples; add the file before this one, or give --header OBS_OFFSET=BYTES",
			first.offset, float64(unit)/8)
	}
	if d.overrides.Start != "" {
		return nil
	}
	epoch := dadaEpoch(f)
	skipped := 8 * first.offset / d.stepBits
	if float64(skipped)/d.Meta.Rate > maxSkippedSeconds {
		f.failf("OBS_OFFSET %d is more than thirty years of data; give --start TIME", first.offset)
	}
	if f.err != nil {
		return first.errorf("%w", f.err)
	}
	d.startAfter(epoch, skipped)
	return nil
}

// floor returns how many samples are whole within some bytes.
func (d *dadaReader) floor(bytes int64) int64 {
	return 8 * bytes / (d.stepBits * d.weave.run) * d.weave.run
}

// ceil returns how many samples are touched by some bytes.
func (d *dadaReader) ceil(bytes int64) int64 {
	unit := d.stepBits * d.weave.run
	return (8*bytes + unit - 1) / unit * d.weave.run
}

func (d *dadaReader) reach(to int64) (int64, error) {
	if d.Pipe {
		if err := d.splitPipe((roundUp(to, d.weave.run)*d.stepBits + 7) / 8); err != nil {
			return 0, err
		}
		if err := d.checkCoding(); err != nil {
			return 0, err
		}
	}
	last := d.files[len(d.files)-1]
	whole := d.floor(last.end())
	if whole >= to {
		return to, nil
	}
	if spare := last.end() - (whole*d.stepBits+7)/8; spare > 0 {
		d.notef("%s ends within a group of samples; its last %d bytes are left out", last.label(), spare)
		if d.weave.run > 1 { // or else they are less than a sample
			last.leaveOut(last.start+last.length()-spare, last.start+last.length())
		}
	}
	if last.length() < last.stated && !last.asPromised() {
		d.notef("%s has %d bytes of samples, but its FILE_SIZE is %d; unless the observation ended there, check that it was copied completely",
			last.label(), last.length(), last.stated)
	}
	return whole, nil
}

// from returns the files that hold a byte of the observation, or later ones.
func (d *dadaReader) from(offset int64) []dadaFile {
	i, _ := slices.BinarySearchFunc(d.files, offset+1, func(f dadaFile, at int64) int { return cmp.Compare(f.end(), at) })
	return d.files[i:]
}

func (d *dadaReader) fill(b *batch) error {
	offset := (b.from - b.from%d.weave.run) * d.stepBits / 8
	if files := d.from(offset); len(files) > 0 {
		files[0].release(files[0].start + max(offset-files[0].offset, 0))
	}
	if err := d.weave.fill(b, 0, b.to, d.read); err != nil {
		return err
	}
	var lostTo int64
	for i, file := range d.files[1:] {
		if end := d.files[i].end(); end < file.offset {
			b.lose(max(d.floor(end), lostTo), d.ceil(file.offset))
			lostTo = d.ceil(file.offset)
		}
	}
	for _, file := range d.from(offset) {
		for _, lost := range file.lostWithin(file.start, file.start+file.length()) {
			b.lose(d.floor(file.offset+lost.From-file.start), d.ceil(file.offset+lost.To-file.start))
		}
	}
	return nil
}

// read gives the observation's bytes at an offset, with zeros for holes.
func (d *dadaReader) read(dst []byte, offset int64) error {
	for _, file := range d.from(offset) {
		hole := min(max(file.offset-offset, 0), int64(len(dst)))
		clear(dst[:hole])
		if dst, offset = dst[hole:], offset+hole; len(dst) == 0 {
			break
		}
		n, at := min(int64(len(dst)), file.end()-offset), file.start+offset-file.offset
		if n <= 0 {
			continue
		}
		if err := file.read(dst[:n], at); err != nil {
			return err
		}
		dst, offset = dst[n:], offset+n
	}
	return nil
}
