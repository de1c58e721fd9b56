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
