package format

import (
	"bytes"
	"errors"
	"math"
	"regexp"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/spool/intake"
)

// This file deals with DADA headers that are not where or what they should be. Only a header places the samples after it,
// so those of one that is garbled, lost or misdated are left out, up to the next sound one.

const (
	// dadaLookAhead is how far a live pipe may be read ahead, to see whether its next header bears out where some samples belong.
	dadaLookAhead = maxPipeLookAhead
	// mostBadHeaders is how many in a row are passed. After more, the pipe is taken to go on with another observation.
	mostBadHeaders = 3
)

// usualLength returns how many bytes of samples the pipe's last file should have, or 0 if nothing says.
func (d *dadaReader) usualLength() int64 {
	n := len(d.files)
	if d.files[n-1].stated == 0 && n > 1 {
		return d.files[n-2].length()
	}
	return d.files[n-1].stated
}

// expectedHeaders returns where the next header should be, if that length counts a header and if it does not.
func (d *dadaReader) expectedHeaders() []int64 {
	last, length := d.files[len(d.files)-1], d.usualLength()
	if length == 0 {
		return nil
	}
	return []int64{last.start + length - last.headerSize, last.start + length}
}

// placeOfStray returns where a header begins, some of whose text has been found. Its first bytes may be garbled beyond being text.
func (d *dadaReader) placeOfStray(near, least int64) int64 {
	for _, at := range slices.Backward(d.expectedHeaders()) {
		if least <= at && at-dadaHeaderSize < near && near < at+dadaHeaderSize {
			return min(at, near)
		}
	}
	return max(near, least)
}

// hiddenHeader returns where, among some bytes that show no header, there may have been one, or -1. The samples after it would be read from the wrong byte.
func (d *dadaReader) hiddenHeader(from, to int64) (int64, error) {
	last := d.files[len(d.files)-1]
	if !last.spooled {
		return -1, nil
	}
	for _, lost := range last.lostWithin(from, to) {
		hides, err := d.mayHideHeader(lost)
		if hides || err != nil {
			return lost.From, err
		}
	}
	return d.missedHeader(from, to)
}

// mayHideHeader judges lost bytes by how they looked, by the next header if there is one, and otherwise by where a header was to be.
func (d *dadaReader) mayHideHeader(lost intake.Stretch) (bool, error) {
	last, expected := d.files[len(d.files)-1], d.expectedHeaders()
	if last.lostText.Touches(lost) {
		return true, nil
	}
	due := slices.ContainsFunc(expected, func(at int64) bool { return lost.From < at+int64(len(last.opening)) && at < lost.To })
	if !due && !last.cutOff && len(expected) > 0 && slices.Max(expected) >= lost.To { // so a live pipe is not kept waiting
		return false, nil
	}
	end := lost.To + dadaLookAhead
	if last.cutOff { // it is all there
		end = math.MaxInt64
	}
	next, found, err := d.headerAhead(lost.To, end)
	if found || err != nil {
		return found && !d.followsOn(next) && !slices.Contains(expected, next.start-next.headerSize), err
	}
	if !due {
		return false, nil
	}
	beyond := max(slices.Max(expected), lost.To) + 1
	end, err = last.reach(beyond)
	return end == beyond, err // or else no sample is at stake
}

// missedHeader returns where the last file should have ended, if that is among some bytes and it can't be right that it goes on. Otherwise it returns -1.
// A header may have been overwritten there, or stray bytes may come before it. But FILE_SIZE is often wrong, so it takes more than that to show it.
func (d *dadaReader) missedHeader(from, to int64) (int64, error) {
	n := len(d.files)
	last, length, places := d.files[n-1], d.usualLength(), d.expectedHeaders()
	borneOut := n > 1 && last.stated > 0 && d.files[n-2].stated > 0 && d.files[n-2].asPromised()
	if borneOut && d.files[n-2].length() != d.files[n-2].stated {
		places = places[:1]
	} else if borneOut || last.stated == 0 && length > 0 {
		places = places[1:]
	}
	if len(places) == 0 || places[0] < from || places[0] >= to || length <= last.headerSize {
		return -1, nil
	}
	reach := 3 * last.headerSize
	if length < dadaLookAhead {
		reach += length
	}
	next, found, err := d.headerAhead(places[0], places[0]+reach)
	if err != nil || found && (d.followsOn(next) || slices.Contains(d.expectedHeaders(), next.start-next.headerSize)) {
		return -1, err
	}
	for _, at := range slices.Backward(places) {
		around, err := last.peek(at-1, last.headerSize+2)
		whole := int64(len(around)) == last.headerSize+2
		blank := whole && around[0]|around[len(around)-1] != 0 && isFillOrZeros(around[1:len(around)-1]) && !last.hasLost(at, at+1)
		// The next file then lies where a whole number of such files would put it, and sooner than these bytes would.
		ahead := next.offset - d.origin - last.offset
		overruns := found && at < next.start-next.headerSize && ahead > 0 && ahead%(at-last.start) == 0 && ahead < next.start-next.headerSize-last.start
		// Or just one more such file comes before the next header, or before the pipe's end.
		end := d.pipeEnd
		if found {
			end = next.start - next.headerSize
		}
		near := whole && at < end && end <= places[0]+reach
		if err != nil || overruns || near && (blank || borneOut && end-at == last.headerSize+at-last.start) {
			return at, err
		}
	}
	return -1, nil
}

// followsOn reports whether a later file begins just where the last would end, if all the bytes between them were samples.
func (d *dadaReader) followsOn(next dadaFile) bool {
	last := d.files[len(d.files)-1]
	shared := d.origin + last.offset + next.start - next.headerSize - last.start - next.offset
	return shared == 0 || shared == next.overlap()
}

// overlap returns how many bytes the file may repeat of the one before.
func (f dadaFile) overlap() int64 {
	return (&fields{values: f.header.values}).integer("OBS_OVERLAP", 0, 0, 1<<56)
}

// checkWhole refuses a header that was cut short by the next. Its text then opens twice, and the padding goes on for as long as the first part was.
func (f dadaFile) checkWhole(text []byte) error {
	again := int64(bytes.Index(text[1:], f.opening) + 1)
	if again == 0 {
		return nil
	}
	after, err := f.peek(f.start, again)
	inPadding := bytes.Contains(text[:again], []byte{0})
	if err == nil && (inPadding || int64(bytes.Count(after, []byte{0})) == again && text[len(text)-1] == 0) {
		return f.errorf("%s ends within its header, after %d bytes; check that it was copied completely", f.label(), again)
	}
	return err
}

// headerAhead returns the first header within some bytes, if it can be read. It searches the spool itself, so that the reader need not hold those bytes.
func (d *dadaReader) headerAhead(from, to int64) (_ dadaFile, found bool, _ error) {
	last := d.files[len(d.files)-1]
	if from < d.clear.From || from > d.clear.To {
		d.clear = intake.Stretch{From: from, To: from}
	}
	ahead := &input{name: last.name, pipe: true, stream: last.stream, released: d.clear.To / pageBytes, size: d.clear.To - d.clear.To%pageBytes}
	defer ahead.close() //nolint:errcheck // It has no file.
	for ; d.clear.To < to; d.clear.To += pageBytes {
		at, err := ahead.find(last.opening, d.clear.To, d.clear.To+pageBytes)
		if err != nil {
			return dadaFile{}, false, err
		}
		if at < d.clear.To+pageBytes {
			d.clear.To = at
			next, err := openDADAFile(ahead, at, d.overrides)
			if isStreamError(err) {
				return dadaFile{}, false, err
			}
			return next, err == nil && at < to, nil
		}
		if ahead.ended && ahead.size <= d.clear.To+pageBytes {
			d.pipeEnd = ahead.size
			break
		}
		ahead.release(d.clear.To)
	}
	return dadaFile{}, false, nil
}

// checkJump refuses a spooled file that follows a gap, if the file after it shows that it belongs sooner.
func (d *dadaReader) checkJump(file dadaFile) error {
	end := d.origin + d.files[len(d.files)-1].end()
	if !file.spooled || file.offset <= end {
		return nil
	}
	length := max(file.stated, d.files[len(d.files)-1].length())
	next, found, err := d.headerAhead(file.start, file.start+min(length+pageBytes, dadaLookAhead))
	if found && end <= next.offset && next.offset+next.overlap() < file.offset+next.start-next.headerSize-file.start {
		return file.errorf("by its OBS_OFFSET %s leaves a gap, and then overlaps the file that follows it", file.label())
	}
	return err
}

// passFault ends a spool's last file at a fault, and goes on at the next header that fits. Without one, the pipe breaks there.
func (d *dadaReader) passFault(at int64, fault error) error {
	last := &d.files[len(d.files)-1]
	last.stop = at
	in, opening, reach := last.input, last.opening, 2*max(last.stated, last.length())+maxLostBytes
	other, err := openDADAFile(in, at, d.overrides)
	restarts := err == nil && other.header.has("UTC_START") && other.offset <= d.origin+last.offset
	if restarts && other.header.values["UTC_START"] != last.header.values["UTC_START"] {
		return in.breakAt(at, fault) // it begins another observation
	}
	next := at
	for range mostBadHeaders {
		next, err = in.seek(opening, next+1, reach)
		if err != nil || next < 0 {
			break
		}
		err = d.beginFile(next)
		if err == nil {
			d.notef("bytes %d to %d of %s are left out, and their time is a gap: %v", at, next, in.name, fault)
			in.leaveOut(at, next)
			return nil
		}
		if !in.mends(err) {
			break
		}
	}
	if err != nil && !in.mends(err) && !errors.Is(err, intake.ErrFull) {
		return err
	}
	return in.breakAt(at, fault)
}

// seek returns the next offset at which a pipe has some text, or -1 if it has none within so many bytes that are not lost.
// It forgets the bytes that it passes.
func (in *input) seek(text []byte, from, reach int64) (int64, error) {
	for at := from; at-from-in.lostWithin(from, at).Len() < reach; at += pageBytes {
		found, err := in.find(text, at, at+pageBytes)
		if err != nil || found < at+pageBytes {
			return found, err
		}
		if in.ended && in.size <= at+pageBytes {
			break
		}
		in.forget(max(from, at-2*pageBytes), at)
	}
	return -1, nil
}

var (
	// dadaOpening finds the keys with which headers begin, even if no line ends before them.
	dadaOpening = regexp.MustCompile(`\b(HEADER|HDR_VERSION|HDR_SIZE)[ \t=:]+\S`)
	// dadaOwnLine matches a blank line, a comment, or a key in upper case.
	dadaOwnLine = regexp.MustCompile(`^\x{feff}?[ \t]*(#|\r?\n|[A-Z][A-Z0-9_]*[ \t=:\r\n])`)
)

// passGreeting returns where an input's first header begins. Text may come before it, as from a remote shell that greets its user.
// If that were counted into HDR_SIZE, as many bytes of the header's padding would be read as samples. So those bytes show it.
func (r *Recording) passGreeting(in *input) (int64, error) {
	// So many samples in a row may equal the padding by chance.
	const chance = 3
	_, text, err := readDADAHeader(in, 0, r.overrides)
	if err != nil || r.overrides.header()["HDR_SIZE"] != "" {
		return 0, err
	}
	size, pad := int64(len(text)), text[len(text)-1:]
	after, err := in.peek(size, size)
	if err != nil || !bytes.HasSuffix(text, bytes.Repeat(pad, 8)) || in.hasLost(size, size+1) {
		return 0, err
	}
	padding := int64(len(after) - len(bytes.TrimLeft(after, string(pad))))
	start, prose := greetingWithin(text, padding)
	opens := dadaOpening.FindIndex(text[start:])
	begins := prose || opens != nil && opens[0] == 0
	switch exact := padding-start <= chance; {
	case start == 0 || !exact && !prose || !begins && start <= chance:
		return 0, nil
	case exact && begins && start > 2*chance:
		r.notef("the first %d bytes of %s are text that comes before its header, and are passed over", start, in.name)
		return start, nil
	}
	return 0, in.errorf("its first %d bytes may be text that comes before the header, which would shift every sample; if so remove them, or give --header HDR_SIZE=%d, and if not give --header HDR_SIZE=%d",
		start, size+start, size)
}

// greetingWithin returns the last place, up to some byte, at which a header could begin, and whether any line before that is unlike a header's.
func greetingWithin(text []byte, most int64) (start int64, prose bool) {
	var at int64
	var unlike bool
	for line := range bytes.Lines(text) {
		if at > most {
			break
		}
		start, prose = at, unlike
		own := dadaOwnLine.Match(line)
		if opens := dadaOpening.FindIndex(line); !own && opens != nil && at+int64(opens[0]) <= most {
			return at + int64(opens[0]), true
		}
		if words := bytes.Fields(bytes.ToUpper(line)); len(words) > 0 && dadaStructure[string(words[0])] {
			break
		}
		at, unlike = at+int64(len(line)), unlike || !own
	}
	return start, prose
}
