package format

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/base/spool/intake"
)

// spooledPipe is a spool that deletes what its reader has accounted for, and has lost some other bytes.
type spooledPipe struct {
	content   []byte
	overrides Overrides
	lost      intake.Stretches
	cutOff    bool
	// kills, unless it is nil, draws the batches after which the reader is opened again at its last mark.
	kills *rand.Rand

	// What reading it gave. rows has each stream's bytes.
	meta    signal.Meta
	rows    [][]byte
	gaps    []signal.Gap
	account Account
	stop    int64
	notes   []string
}

func (s *spooledPipe) open(m Mark, head int64) (*Recording, error) {
	gone := slices.Clone(s.lost)
	gone.Add(intake.Stretch{From: m.Head, To: m.From})
	gone.Add(s.account.Barren.Within(intake.Stretch{From: head, To: math.MaxInt64})...)
	return OpenSpool("a pipe", Spool{CutOff: s.cutOff, Read: func(p []byte, at int64) (int, error) {
		wanted := intake.Stretch{From: at, To: min(at+int64(len(p)), at+300_007, s.stop)}
		switch holes := gone.Within(wanted); {
		case wanted.Len() <= 0:
			return 0, io.EOF
		case len(holes) > 0 && holes[0].From == at:
			clear(p[:holes[0].Len()])
			return int(holes[0].Len()), intake.ErrLost
		case len(holes) > 0:
			wanted.To = holes[0].From
		}
		return copy(p, s.content[at:wanted.To]), nil
	}}, s.overrides, m)
}

// read reads the pipe as its command does. A batch that is read again must be the same.
func (s *spooledPipe) read(batch int64) error {
	s.stop = int64(len(s.content))
	var mark Mark
	var head int64
	batches := map[int64]string{}
	for {
		r, err := s.open(mark, head)
		if err == nil {
			head = r.Head()
			err = s.readFrom(r, &mark, batch, batches)
			s.notes = append(s.notes, r.Notes()...)
			r.Close()
		}
		if b, is := errors.AsType[*Break](err); is && b.At < s.stop {
			s.stop = b.At
		} else if !errors.Is(err, errKilled) {
			return err
		}
	}
}

var errKilled = errors.New("killed")

func (s *spooledPipe) readFrom(r *Recording, mark *Mark, batch int64, batches map[int64]string) error {
	if s.meta = r.Meta; s.rows == nil {
		s.rows = make([][]byte, r.Meta.Streams())
	}
	data := make([]byte, int64(r.Meta.Streams())*r.Meta.Coding.Bytes(batch))
	for from := mark.Sample; ; from += batch {
		n, gaps, err := r.Read(data, from, from+batch)
		passed := r.TakeAccount()
		s.account.LeftOut.Add(passed.LeftOut...)
		s.account.Barren.Add(passed.Barren...)
		s.account.OtherThreads = append(s.account.OtherThreads, passed.OtherThreads...)
		if err != nil || n == 0 {
			return err
		}
		if len(gaps) > api.MaxBatchGaps {
			return fmt.Errorf("the batch from sample %d has %d gaps", from, len(gaps))
		}
		size := r.Meta.Coding.Bytes(n)
		got := string(data[:size*int64(len(s.rows))])
		if before, again := batches[from]; again && before != got {
			return fmt.Errorf("the batch from sample %d differs when it is read again", from)
		} else if !again {
			for i := range s.rows {
				s.rows[i] = append(s.rows[i], data[int64(i)*size:][:size]...)
			}
			batches[from], s.gaps = got, append(s.gaps, gaps...)
		}
		if m, ok := r.Mark(from); ok && from > mark.Sample && s.kills != nil && s.kills.IntN(4) == 0 {
			text, _ := json.Marshal(m)
			*mark = Mark{}
			return errors.Join(json.Unmarshal(text, mark), errKilled)
		}
	}
}

func (s *spooledPipe) mustRead(t *testing.T, batch int64) *spooledPipe {
	t.Helper()
	if err := s.read(batch); err != nil {
		t.Fatal(err)
	}
	return s
}

func (s *spooledPipe) wantNote(t *testing.T, text string) {
	t.Helper()
	if !strings.Contains(strings.Join(s.notes, "\n"), text) {
		t.Errorf("it never says %q: %q", text, s.notes)
	}
}

// A framing puts the samples of one stream, of two bytes each, in numbered units.
type framing struct {
	unitBytes, units int
	overrides        Overrides
	unit             func(number int, samples []byte) []byte
	// garble spoils a unit's header.
	garble func(unit []byte)
	// other returns a unit of another observation.
	other func(number int, samples []byte) []byte
}

func framings() map[string]framing {
	const dadaBytesEach, guppiBytesEach, vdifBytesEach, framesASecond = 700_002, 1 << 19, 1 << 15, 400
	one := codes{channels: 1, pols: 1, dims: 2, bits: 8}
	dada := func(more keys) func(int, []byte) []byte {
		return func(number int, samples []byte) []byte {
			return dadaBytes(one.dadaKeys().with(keys{"ENCODING": "TWOSCOMPLEMENT", "FILE_SIZE": len(samples), "OBS_OFFSET": number * len(samples)}).with(more), samples)
		}
	}
	block := randomCodes(1, guppiBytesEach/2, 1, 1, 2, 8)
	guppi := func(more keys) func(int, []byte) []byte {
		whole := block.guppiBlock(0, block.samples, 0, true, keys{"ENCODING": "'TWOSCOMPLEMENT'", "PKTIDX": 987654}.with(more))
		return func(number int, samples []byte) []byte {
			header := bytes.Replace(whole[:len(whole)-len(samples)], []byte("987654"), fmt.Appendf(nil, "%-6d", 4*number), 1)
			return slices.Concat(header, samples)
		}
	}
	vdif := func(station uint32) func(int, []byte) []byte {
		return func(number int, samples []byte) []byte {
			words := [8]uint32{uint32(100 + number/framesASecond), uint32(40<<24 | number%framesASecond), uint32(len(samples)+32) / 8, 1<<31 | 7<<26 | station}
			header, _ := binary.Append(nil, binary.LittleEndian, words)
			return append(header, samples...)
		}
	}
	const rate = framesASecond * vdifBytesEach / 2
	return map[string]framing{
		"DADA":  {dadaBytesEach, 24, Overrides{}, dada(nil), func(u []byte) { u[bytes.Index(u, []byte("NBIT"))+3]++ }, dada(keys{"FREQ": 1500})},
		"GUPPI": {guppiBytesEach, 32, Overrides{}, guppi(nil), func(u []byte) { u[bytes.Index(u, []byte("58850"))]++ }, guppi(keys{"OBSFREQ": 1500})},
		"VDIF":  {vdifBytesEach, 900, Overrides{FreqMHz: 600, Rate: rate, BWMHz: rate / 1e6}, vdif(1), func(u []byte) { u[6] = 0x55 }, vdif(2)},
	}
}

// laidOut is a pipe's units, and where their samples lie in it.
type laidOut struct {
	framing
	spooledPipe
	samples []byte
	places  map[int]intake.Stretch // by number
}

func (f framing) layOut() *laidOut {
	return &laidOut{f, spooledPipe{overrides: f.overrides}, noiseBytes(1, f.units*f.unitBytes), map[int]intake.Stretch{}}
}

// add appends a unit, whose header claims some number, and returns it.
func (l *laidOut) add(number, claimed int) []byte {
	unit := l.unit(claimed, l.samples[number*l.unitBytes:][:l.unitBytes])
	l.content = append(l.content, unit...)
	l.places[number] = intake.Stretch{From: int64(len(l.content) - l.unitBytes), To: int64(len(l.content))}
	return l.content[len(l.content)-len(unit):]
}

// check fails if a sample outside the gaps is wrong, or if a byte of samples is neither stored, lost nor kept. It returns the units that are not stored whole.
func (l *laidOut) check(t *testing.T) (lacking []int) {
	t.Helper()
	var inGaps intake.Stretches
	for _, g := range l.gaps {
		inGaps.Add(intake.Stretch{From: 2 * g.From, To: 2 * g.To})
	}
	row := l.rows[0]
	stored := intake.Stretches{{To: int64(len(row))}}.Without(inGaps)
	for _, s := range stored {
		if s.To > int64(len(l.samples)) || !bytes.Equal(row[s.From:s.To], l.samples[s.From:s.To]) {
			t.Fatalf("bytes %v of the signal are wrong: %q", s, l.notes)
		}
	}
	for _, s := range inGaps {
		if bytes.Count(row[s.From:s.To], []byte{0}) != int(s.Len()) {
			t.Fatalf("the gap %v is not clear", s)
		}
	}
	excused := slices.Clone(l.account.LeftOut)
	excused.Add(intake.Stretch{From: l.stop, To: math.MaxInt64})
	for _, lost := range l.lost { // with the rest of its samples
		excused.Add(intake.Stretch{From: lost.From - 1, To: lost.To + 1})
	}
	for number, place := range l.places {
		first := int64(number * l.unitBytes)
		unstored := intake.Stretches{{From: first, To: first + place.Len()}}.Without(stored)
		if len(unstored) > 0 {
			lacking = append(lacking, number)
		}
		for _, s := range unstored {
			if !excused.Covers(intake.Stretch{From: s.From - first + place.From, To: s.To - first + place.From}) {
				t.Fatalf("bytes %v of unit %d, which lies at %v, are neither stored nor kept: %q", s, number, place, l.notes)
			}
		}
	}
	slices.Sort(lacking)
	return lacking
}

func eachFraming(t *testing.T, test func(*testing.T, framing)) {
	for name, f := range framings() {
		t.Run(name, func(t *testing.T) { t.Parallel(); test(t, f) })
	}
}

// Faults lie some units apart, and the reader is killed and resumed among them. Only the units that a fault touches may be lacking.
func TestASpooledPipeStoresAllThatIsSoundAndKeepsTheRest(t *testing.T) {
	eachFraming(t, func(t *testing.T, f framing) {
		for seed := range uint64(8) {
			r, l := rand.New(rand.NewPCG(seed, 1)), f.layOut()
			l.kills = r
			var touched, faults []int
			next := 3 + r.IntN(f.units/4)
			for number := range f.units {
				if number != next || number > f.units-4 {
					l.add(number, number)
					continue
				}
				fault := r.IntN(6)
				next, touched, faults = number+4+r.IntN(f.units/4), append(touched, number), append(faults, fault)
				switch at := int64(len(l.content)); fault {
				case 0:
					f.garble(l.add(number, number))
				case 1: // it is dated ahead, within the pipe or far beyond its end
					l.add(number, number+2+r.IntN(f.units-number-2)+2*f.units*r.IntN(2))
				case 2: // the recorder lost it
				case 3: // the spool lost some of its samples
					l.add(number, number)
					from := l.places[number].From + r.Int64N(int64(f.unitBytes)-5000)
					l.lost.Add(intake.Stretch{From: from, To: from + 1 + r.Int64N(4096)})
				case 4: // or its header, and the end of the one before
					l.add(number, number)
					l.lost.Add(intake.Stretch{From: at - 100, To: l.places[number].From + 100})
					touched = append(touched, number-1)
				case 5: // an earlier one comes again
					l.content = append(l.content, f.unit(number-2, l.samples[(number-2)*f.unitBytes:][:f.unitBytes])...)
					l.add(number, number)
					touched = touched[:len(touched)-1]
				}
			}
			if err := l.read(1 << 19); err != nil {
				t.Fatalf("seed %d, with the faults %v: %v", seed, faults, err)
			}
			for _, number := range l.check(t) {
				if !slices.Contains(touched, number) {
					t.Errorf("seed %d, with the faults %v at %v: unit %d is not stored: %q", seed, faults, touched, number, l.notes)
				}
			}
			if len(l.rows[0]) != len(l.samples) {
				t.Errorf("seed %d, with the faults %v: it has %d bytes of %d", seed, faults, len(l.rows[0]), len(l.samples))
			}
		}
	})
}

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
