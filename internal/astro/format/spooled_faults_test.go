package format

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/knownbug"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/base/spool/intake"
)

func TestASpooledPipeBreaksWhereAnotherObservationBegins(t *testing.T) {
	eachFraming(t, func(t *testing.T, f framing) {
		l := f.layOut()
		for number := range f.units / 2 {
			l.add(number, number)
		}
		end := int64(len(l.content))
		for number := f.units / 2; number < f.units; number++ {
			l.content = append(l.content, f.other(number, noiseBytes(2, f.unitBytes))...)
		}
		if lacking := l.mustRead(t, 1<<19); len(l.check(t)) > 0 || lacking.stop != end {
			t.Errorf("it lacks %v, and breaks at byte %d, want %d", l.check(t), l.stop, end)
		}
	})
}

func TestASpooledVDIFPipeBreaksAtAPauseThatNoGapMayFill(t *testing.T) {
	l := framings()["VDIF"].layOut()
	var end int
	for number := range l.units {
		if number < 500 {
			l.add(number, number)
			end = len(l.content)
		} else {
			l.content = append(l.content, l.unit(number+400*3600, noiseBytes(2, l.unitBytes))...)
		}
	}
	if l.mustRead(t, 1<<19); len(l.check(t)) > 0 || l.stop != int64(end) {
		t.Errorf("it lacks %v, and breaks at byte %d, want %d", l.check(t), l.stop, end)
	}
}

// The clock steps back by more than the reader's slack. What then comes too late is kept.
func TestASpooledPipeKeepsWhatComesAfterItsClockStepsBack(t *testing.T) {
	eachFraming(t, func(t *testing.T, f framing) {
		l := f.layOut()
		for number := range f.units - 1 {
			l.add(number, number)
		}
		from := int64(len(l.content))
		for number := range f.units / 3 {
			l.content = append(l.content, f.unit(number+1, noiseBytes(2, f.unitBytes))...)
		}
		kept := &l.mustRead(t, 1<<19).account.LeftOut
		if kept.Add(intake.Stretch{From: l.stop, To: math.MaxInt64}); len(l.check(t)) > 0 || !kept.Covers(intake.Stretch{From: from, To: int64(len(l.content))}) {
			t.Errorf("it lacks %v, and keeps %v of the bytes from %d on", l.check(t), kept, from)
		}
	})
}

func TestAShortRunThatIsDatedAheadDisplacesNothing(t *testing.T) {
	for name, run := range map[string]int{"GUPPI": 3, "VDIF": 70} {
		l := framings()[name].layOut()
		first := l.units / 3
		for number := range l.units {
			l.add(number, number+map[bool]int{true: 2 * l.units / 3}[first <= number && number < first+run])
		}
		if lacking := l.mustRead(t, 1<<19); len(l.check(t)) != run || lacking.stop != int64(len(l.content)) {
			t.Errorf("%s lacks %v, and breaks at byte %d", name, l.check(t), l.stop)
		}
	}
}

// Each spoils the fourth file or the second block, and no other may be lacking.
func TestAFaultIsBlamedOnItsOwnFileOrBlock(t *testing.T) {
	for name, spoil := range map[string]func(l *laidOut, unit []byte){
		"DADA with a blank header": func(_ *laidOut, unit []byte) { clear(unit[:4096]) },
		"DADA with noise for one":  func(_ *laidOut, unit []byte) { copy(unit, noiseBytes(3, 4096)) },
		"DADA with a stray byte":   func(l *laidOut, _ []byte) { l.content = append(l.content, '\n') },
		"DADA with a wrong digit":  func(_ *laidOut, unit []byte) { unit[bytes.Index(unit, []byte("2100006"))+2] = '4' },
		"DADA cut in its text":     func(l *laidOut, unit []byte) { l.cut(3, len(unit)-40) },
		"DADA cut in its padding":  func(l *laidOut, unit []byte) { l.cut(3, len(unit)-2000) },
		"GUPPI with another size":  func(_ *laidOut, unit []byte) { copy(unit[bytes.Index(unit, []byte("5.242880")):], "5.160960") },
	} {
		l, bad := framings()[strings.Fields(name)[0]].layOut(), map[bool]int{true: 3, false: 1}[strings.HasPrefix(name, "DADA")]
		for number := range 8 {
			if unit := l.add(number, number); number == bad {
				spoil(l, unit)
			}
		}
		l.mustRead(t, 1<<19)
		if lacking := slices.DeleteFunc(l.check(t), func(n int) bool { return n == bad }); len(lacking) > 0 || l.stop != int64(len(l.content)) {
			t.Errorf("%s lacks %v, and breaks at byte %d: %q", name, lacking, l.stop, l.notes)
		}
	}
}

// cut takes the last bytes from the unit that has just been added, and with them all its samples.
func (l *laidOut) cut(number, n int) {
	l.content = l.content[:len(l.content)-n]
	delete(l.places, number)
}

func TestASpooledVDIFPipeBreaksWhereItsFramesChangeTheirLength(t *testing.T) {
	l := framings()["VDIF"].layOut()
	for number := range 400 {
		l.add(number, number)
	}
	end := len(l.content)
	for number := range 1200 {
		l.content = append(l.content, l.unit(400+number, l.samples[number:][:8000])...)
	}
	if l.mustRead(t, 1<<19); len(l.check(t)) > 0 || l.stop != int64(end) {
		t.Errorf("it lacks %v, and breaks at byte %d, want %d", l.check(t), l.stop, end)
	}
}

func TestAVDIFPipeKeepsItsStartThoughItsFirstFramesAreLost(t *testing.T) {
	l := framings()["VDIF"].layOut()
	for number := range l.units {
		l.add(number, number)
	}
	l.stop = int64(len(l.content))
	sound, err := l.open(Mark{}, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer sound.Close()
	l.lost = intake.Stretches{{From: 4096, To: 3 << 20}}
	damaged, err := l.open(sound.FirstMark(), 0)
	if err != nil || damaged.Meta.Start != sound.Meta.Start {
		t.Fatalf("it starts at another time, or fails: %v", err)
	}
	damaged.Close()
}

func TestASpooledArrayGoesOnAfterAnIntegerThatNoFloatHolds(t *testing.T) {
	values := make([]int32, 3000)
	values[1500], values[1501] = 1<<30+1, 7
	data, _ := binary.Append(nil, binary.LittleEndian, values)
	s := (&spooledPipe{content: npyBytes("<i4", "3000,", false, data)}).mustRead(t, 1024)
	if signal.As[float32](s.rows[0])[1501] != 7 || !slices.Equal(s.gaps, []signal.Gap{{Streams: 1, From: 1500, To: 1501}}) || s.account.LeftOut.Len() < 4096 {
		t.Errorf("it has the gaps %v, and keeps %v", s.gaps, s.account.LeftOut)
	}
}

func TestMisnumberedFramesAreLeftOutUnlessTheyShowAWrongRate(t *testing.T) {
	l := framings()["VDIF"].layOut()
	for number := range l.units {
		if unit := l.add(number, number); number >= 600 && number < 620 {
			unit[5] |= 2
		}
	}
	if l.mustRead(t, 1<<19); len(l.check(t)) != 20 || len(l.rows[0]) != len(l.samples) {
		t.Errorf("it lacks %v", l.check(t))
	}
	for _, share := range []float64{0.5, 399.0 / 400} {
		slow := spooledPipe{content: l.content, overrides: l.framing.overrides}
		slow.overrides.Rate, slow.overrides.BWMHz = share*slow.overrides.Rate, share*slow.overrides.BWMHz
		if err := slow.read(1 << 19); err == nil || !strings.Contains(err.Error(), "--sample-rate") {
			t.Errorf("at %g of its rate: %v", share, err)
		}
	}
}

func TestGUPPIBlocksThatComeLateCostNoOthers(t *testing.T) {
	l := framings()["GUPPI"].layOut()
	for _, number := range []int{0, 1, 2, 3, 6, 7, 8, 9, 10, 4, 5, 11, 12, 13} {
		l.add(number, number)
	}
	if l.mustRead(t, 1<<19); !slices.Equal(l.check(t), []int{4, 5}) {
		t.Errorf("it lacks %v", l.check(t))
	}
}

func TestAPipedDADAFileMayBeLongerThanItsFileSize(t *testing.T) {
	const unit = 300_000
	one := codes{channels: 1, pols: 1, dims: 2, bits: 8}
	samples := noiseBytes(1, 5*unit)
	clear(samples[unit:][:4096]) // a lost packet, just where a header might be
	for _, ends := range [][]int{{1, 4, 5}, {1, 5}, {5}} {
		var content []byte
		from := 0
		for _, end := range ends {
			k := one.dadaKeys().with(keys{"ENCODING": "TWOSCOMPLEMENT", "FILE_SIZE": unit, "OBS_OFFSET": from})
			content, from = append(content, dadaBytes(k, samples[from:end*unit])...), end*unit
		}
		if s := (&spooledPipe{content: content}).mustRead(t, 1<<16); !bytes.Equal(s.rows[0], samples) || len(s.gaps) > 0 {
			t.Errorf("files that end at %v give %d bytes, with the gaps %v", ends, len(s.rows[0]), s.gaps)
		}
	}
}

func TestARunThatIsMisdatedForLongerThanTheSlack(t *testing.T) {
	l := framings()["VDIF"].layOut()
	for number := range l.units {
		l.add(number, number+map[bool]int{true: 800}[100 <= number && number < 500])
	}
	var broken error
	if beyond := len(l.mustRead(t, 1<<19).rows[0]) - len(l.samples); beyond > 0 {
		broken = fmt.Errorf("%d bytes are stored after the scan's true end", beyond)
	}
	knownbug.Expect(t, "A long stretch of a pipe that is misdated is stored at its false time", broken)
}

func TestWhatALostDADAHeaderStillCosts(t *testing.T) {
	one := codes{channels: 1, pols: 1, dims: 2, bits: 8}
	samples := noiseBytes(1, 200_000)
	file := func(at int) []byte {
		k := one.dadaKeys().with(keys{"ENCODING": "TWOSCOMPLEMENT", "OBS_OFFSET": at})
		delete(k, "FILE_SIZE")
		return dadaBytes(k, samples[at:][:100_000])
	}
	content := slices.Concat(file(0), file(100_000))
	t.Run("the last", func(t *testing.T) {
		s := (&spooledPipe{content: content, lost: intake.Stretches{{From: 104_096, To: 108_192}}}).mustRead(t, 1<<16)
		var broken error
		if late := len(s.rows[0]) - len(samples); late > 0 {
			broken = fmt.Errorf("the second file is stored %d bytes late", late)
		}
		knownbug.Expect(t, "A DADA header that a spool has lost may go unnoticed", broken)
	})
	t.Run("the first", func(t *testing.T) {
		err := (&spooledPipe{content: content, lost: intake.Stretches{{To: 4096}}}).read(1 << 16)
		knownbug.Expect(t, "A spool that has lost its first header can't be read", err)
	})
}

func TestLostBytesAtTheEndOfADADAFileHideNoHeader(t *testing.T) {
	l := framings()["DADA"].layOut()
	for number := range 3 {
		l.add(number, number)
		l.lost.Add(intake.Stretch{From: l.places[number].To - 5000, To: l.places[number].To - 1000})
	}
	if l.mustRead(t, 1<<19).stop != int64(len(l.content)) || len(l.check(t)) != 3 || len(l.account.LeftOut) > 0 {
		t.Errorf("it breaks at byte %d, and leaves out %v", l.stop, l.account.LeftOut)
	}
}

func TestInvalidVDIFFramesNeedNoRoomInASpool(t *testing.T) {
	l := framings()["VDIF"].layOut()
	l.kills = rand.New(rand.NewPCG(1, 1))
	var invalid intake.Stretches
	for number := range l.units {
		if unit := l.add(number, number); number >= 400 && number < 800 {
			unit[3] |= 0x80
			invalid.Add(intake.Stretch{From: l.places[number].From - 32, To: l.places[number].To})
			delete(l.places, number)
		}
	}
	barren := &l.mustRead(t, 1<<19).account.Barren
	if len(l.check(t)) > 0 || len(barren.Without(invalid)) > 0 || barren.Len() < invalid.Len()-5<<20 || len(l.account.LeftOut) > 0 {
		t.Errorf("of the invalid bytes %v it frees %v, keeps %v, and lacks %v", invalid, barren, l.account.LeftOut, l.check(t))
	}
}

func TestAGUPPIBlockThatJumpsAloneIsLeftOutOfAFileToo(t *testing.T) {
	for _, early := range []int{0, 1, 5} {
		l := framings()["GUPPI"].layOut()
		for number := range 10 {
			l.add(number, map[bool]int{false: number, true: 8}[number == early])
		}
		got := readAll(t, save(t, l.content), Overrides{}, 1<<18)
		if wantNote(t, got, "misdated"); len(got.streams[0])-gapSamples(got) != 9*l.unitBytes/2 {
			t.Errorf("with block %d ahead it has %d samples, and the gaps %v", early, len(got.streams[0]), got.gaps)
		}
	}
}

func TestABatchOfGUPPIHasNoMoreGapsThanCanBeStored(t *testing.T) {
	const channels, length = 512, 2048
	for name, shift := range map[string]int{"at the same times": 0, "at others in each channel": 1} {
		c := randomCodes(1, length, channels, 2, 2, 8)
		block := c.guppiBlock(0, length, 0, true, keys{"ENCODING": "'TWOSCOMPLEMENT'", "NDROP": 1})
		data := block[len(block)-4*channels*length:]
		for i := range data {
			data[i] |= 1
		}
		for channel := range channels {
			for run := range 40 {
				clear(data[4*(channel*length+40*run+channel%2*shift):][:64])
			}
		}
		s := (&spooledPipe{content: block}).mustRead(t, length)
		var inGaps int64
		for _, g := range s.gaps {
			inGaps += int64(g.Streams) * (g.To - g.From)
		}
		zeros := int64(bytes.Count(slices.Concat(s.rows...), []byte{0})) / 2
		if lost := int64(2 * channels * 40 * 16); inGaps != zeros || inGaps < lost || (inGaps > lost) != (shift > 0) || (len(s.account.LeftOut) > 0) != (shift > 0) {
			t.Errorf("with gaps %s, %d samples are in them, %d are zero, and %v is kept", name, inGaps, zeros, s.account.LeftOut)
		}
	}
}

func TestASpooledArray(t *testing.T) {
	samples := noiseBytes(1, 6000)
	array := npyBytes("<i2", "3000,", false, samples)
	head := int64(len(array) - len(samples))
	if s := (&spooledPipe{content: slices.Concat(array, array)}).mustRead(t, 1024); s.stop != int64(len(array)) || !bytes.Equal(s.rows[0], samples) {
		t.Errorf("two arrays break at byte %d", s.stop)
	}
	if err := (&spooledPipe{content: array[:head+4001]}).read(1024); !errors.Is(err, errs.Invalid) {
		t.Errorf("a pipe that ends short: %v", err)
	}
	if s := (&spooledPipe{content: array[:head+4001], cutOff: true}).mustRead(t, 1024); !bytes.Equal(s.rows[0], samples[:4000]) {
		t.Errorf("one that was cut off has %d bytes", len(s.rows[0]))
	}
	s := (&spooledPipe{content: array, lost: intake.Stretches{{From: head + 11, To: head + 15}}}).mustRead(t, 1024)
	if clear(samples[10:16]); !bytes.Equal(s.rows[0], samples) || !slices.Equal(s.gaps, []signal.Gap{{Streams: 1, From: 5, To: 8}}) {
		t.Errorf("one with lost bytes has the gaps %v", s.gaps)
	}
	if err := (&spooledPipe{content: array, lost: intake.Stretches{{From: head - 2, To: head}}}).read(1024); !errors.Is(err, errs.Invalid) {
		t.Errorf("one with a damaged header: %v", err)
	}
	floats, _ := binary.Append(nil, binary.LittleEndian, []float32{1, float32(math.NaN()), float32(math.Inf(1)), 2})
	s = (&spooledPipe{content: npyBytes("<f4", "4,", false, floats)}).mustRead(t, 1024)
	if !slices.Equal(signal.As[float32](s.rows[0]), []float32{1, 0, 0, 2}) || !slices.Equal(s.gaps, []signal.Gap{{Streams: 1, From: 1, To: 3}}) {
		t.Errorf("one with NaN has the gaps %v", s.gaps)
	}
	s.wantNote(t, "NaN")
}

// Interference fills the outer levels of 2-bit samples, which then look like another coding.
func TestAResumedPipeRemembersWhatItsCodingLookedLike(t *testing.T) {
	c := codes{channels: 1, pols: 2, dims: 2, bits: 2}
	quiet, loud := noiseBytes(1, 1<<20), noiseBytes(2, 1<<20)
	for i := range quiet {
		quiet[i], loud[i] = quiet[i]&0xaa|^quiet[i]&0xaa>>1, loud[i]&0xaa|loud[i]&0xaa>>1
	}
	content := dadaBytes(c.dadaKeys(), slices.Concat(bytes.Repeat(quiet, 12), bytes.Repeat(loud, 4), quiet))
	_, marks := readFrom(t, content, Overrides{}, Mark{}, 1<<20)
	for _, m := range marks {
		readFrom(t, content, Overrides{}, m, 1<<20)
		m.Survey = nil // as release 0.5.0 wrote it
		readFrom(t, content, Overrides{}, m, 1<<20)
	}
	if len(marks) < 10 {
		t.Errorf("it has %d marks", len(marks))
	}
}

func TestTextBeforeADADAHeaderShiftsNoSample(t *testing.T) {
	c := randomCodes(1, 5000, 1, 2, 2, 8)
	samples := pack(c.values, 8, false)
	samples[0] |= 1
	text := dadaText(c.dadaKeys().with(keys{"ENCODING": "TWOSCOMPLEMENT"}))
	plain, opened := padded(text, 4096, samples), padded("HEADER DADA\n"+text, 4096, samples)
	want := readAll(t, save(t, plain), Overrides{}, 1024).streams
	for _, content := range [][]byte{
		slices.Concat([]byte("Loading site profile.\n"), plain), slices.Concat([]byte("Welcome!\r\n\r\nLast login: today\n"), opened),
		slices.Concat([]byte("WARNING no tty\n"), opened), slices.Concat([]byte("no end of line: "), opened),
		padded("A header may have its own remarks.\n"+text, 4096, samples), padded("# and comments\n\n"+text, 4096, samples),
	} {
		for _, paths := range fileAndPipe(t, content) {
			wantStreams(t, readAll(t, paths, Overrides{}, 1024), want)
		}
	}
	for _, greeting := range []string{"### lab 3 ###\n", "WARNING no tty\n"} {
		paths := save(t, slices.Concat([]byte(greeting), plain))
		wantRefusal(t, paths, Overrides{}, "may be text that comes before the header")
		wantStreams(t, readAll(t, paths, Overrides{Header: map[string]string{"HDR_SIZE": fmt.Sprint(4096 + len(greeting))}}, 1024), want)
	}
}
