package format

import (
	"cmp"
	"math"
	"slices"
)

// dadaFile holds bytes [offset, end()) of an observation.
type dadaFile struct {
	*input
	header     *fields
	headerSize int64
	offset     int64
}

func (f dadaFile) end() int64 { return f.offset + f.size - f.headerSize }

// dadaReader sees an observation's files as one run of bytes, in which missing
// files are holes. A file may end in the middle of a sample.
type dadaReader struct {
	*Recording
	files    []dadaFile // by offset, which counts from the first file
	weave    weave
	stepBits int64 // one sample of every stream
	single   int   // how many of the files are known to have one header only
}

func openDADA(r *Recording) (sampleReader, error) {
	if err := r.overrides.allow("DADA", "--layout"); err != nil {
		return nil, err
	}
	d := &dadaReader{Recording: r}
	for _, in := range r.inputs {
		header, size, err := readDADAHeader(in, r.overrides)
		if err != nil {
			return nil, err
		}
		d.files = append(d.files, dadaFile{in, header, size, header.integer("OBS_OFFSET", 0, 0, 1<<56)})
		if header.err != nil {
			return nil, in.errorf("%w", header.err)
		}
	}
	slices.SortStableFunc(d.files, func(a, b dadaFile) int { return cmp.Compare(a.offset, b.offset) })
	if err := d.describe(d.files[0]); err != nil {
		return nil, err
	}
	return d, d.join()
}

// describe sets the Meta and the sample order from the earliest file.
func (d *dadaReader) describe(first dadaFile) error {
	f := first.header
	d.Meta = dadaMeta(f, d.overrides)
	d.weave = dadaWeave(f, d.Meta, d.overrides.Layout)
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
	epoch, disputed := dadaEpoch(f)
	skipped := 8 * first.offset / d.stepBits
	if float64(skipped)/d.Meta.Rate > 1e9 {
		f.failf("OBS_OFFSET %d is more than thirty years of data; give --start TIME", first.offset)
	}
	if f.err != nil {
		return first.errorf("%w", f.err)
	}
	if disputed {
		d.notef("UTC_START and MJD_START disagree, and UTC_START was used; --start overrides both")
	}
	d.Meta.Start = epoch.AddSamples(skipped, d.Meta.Rate)
	return nil
}

// join checks that the files are parts of one observation.
func (d *dadaReader) join() error {
	var lost, recorded float64
	for i, file := range d.files {
		recorded += float64(file.size)
		if i == 0 {
			continue
		}
		before := d.files[i-1]
		epoch := "UTC_START"
		if !file.header.has(epoch) && !before.header.has(epoch) {
			epoch = "MJD_START"
		}
		if key, ok := file.header.differs(before.header, epoch, "PICOSECONDS", "SOURCE", "FREQ", "BW", "TSAMP",
			"NBIT", "NDIM", "NPOL", "NCHAN", "STATE", "INSTRUMENT", "ORDER", "ENCODING", "ENDIAN", "DSB", keyDM, keyReference); ok {
			return file.errorf("%s is %q, but %q in %s; ingest different observations as separate signals",
				key, file.header.values[key], before.header.values[key], before.name)
		}
		shared := before.end() - file.offset
		if shared > file.header.integer("OBS_OVERLAP", 0, 0, math.MaxInt64) || file.offset == before.offset || file.end() < before.end() {
			return file.errorf("by its OBS_OFFSET this file repeats %d bytes of %s; name each part of one observation once", shared, before.name)
		}
		if shared < 0 {
			lost -= float64(shared)
			d.notef("%d bytes are missing between %s and %s, and count as zero", -shared, before.name, file.name)
		}
	}
	if tooMuchLost(lost, recorded) {
		return d.files[0].errorf("by OBS_OFFSET, %.0f bytes are missing between these files, far more than they hold; ingest them as separate signals", lost)
	}
	origin := d.files[0].offset
	for i := range d.files {
		d.files[i].offset -= origin
	}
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
	last := d.files[len(d.files)-1]
	if d.Pipe {
		if _, err := last.reach(last.headerSize + (roundUp(to, d.weave.run)*d.stepBits+7)/8); err != nil {
			return 0, err
		}
	}
	if err := d.checkSingle(); err != nil {
		return 0, err
	}
	whole := d.floor(last.end())
	if spare := last.end() - (whole*d.stepBits+7)/8; whole < to && spare > 0 {
		d.notef("%s ends within a group of samples; its last %d bytes are left out", last.name, spare)
	}
	return min(to, whole), nil
}

// checkSingle refuses files that were run together, as by cat, since their later
// headers would pass for samples. It looks where FILE_SIZE says that a file ends:
// in a file at once, and on a pipe when that place has arrived.
func (d *dadaReader) checkSingle() error {
	for ; d.single < len(d.files); d.single++ {
		file := d.files[d.single]
		// FILE_SIZE is often wrong, and a fault in it is no fault in the header.
		end := file.headerSize + (&fields{values: file.header.values}).integer("FILE_SIZE", 0, 0, 1<<56)
		if d.Pipe && file.size <= end {
			return nil
		}
		next, err := file.peek(end, dadaHeaderSize)
		if err != nil {
			return err
		}
		if opensDADA(next) {
			return file.errorf("there is another header at byte %d, so files were run together; name them separately, or pipe in one at a time with --append", end)
		}
	}
	return nil
}

func (d *dadaReader) fill(b *batch) error {
	first := d.files[0]
	first.release(first.headerSize + (b.from-b.from%d.weave.run)*d.stepBits/8)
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
	return nil
}

// read gives the observation's bytes at an offset, with zeros for holes.
func (d *dadaReader) read(dst []byte, offset int64) error {
	i, _ := slices.BinarySearchFunc(d.files, offset+1, func(f dadaFile, at int64) int { return cmp.Compare(f.end(), at) })
	for _, file := range d.files[i:] {
		hole := min(max(file.offset-offset, 0), int64(len(dst)))
		clear(dst[:hole])
		if dst, offset = dst[hole:], offset+hole; len(dst) == 0 {
			break
		}
		n := min(int64(len(dst)), file.end()-offset)
		if err := file.read(dst[:n], file.headerSize+offset-file.offset); err != nil {
			return err
		}
		dst, offset = dst[n:], offset+n
	}
	return nil
}
