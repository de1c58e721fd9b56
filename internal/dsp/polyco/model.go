package polyco

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"math/big"
	"slices"
	"strings"
	"unicode"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
)

// Model is a pulsar's timing model, from a par file of which every line has been understood.
//
// tempo2 reads a file a word at a time, guesses at what it doesn't know, and lets a line change the meaning of later ones. So it is
// never given a user's file. It gets the Model's String, which has one spelling and one order, and only terms that it computes.
//
// Invariant: a Model has one position and any motion in the same frame, its spin as F0 and derivatives at a PEPOCH,
// every number within its range, and every term that another term or the orbit's model needs.
type Model struct {
	terms    map[string]*term // by name, and for one that repeats by its whole text
	comments []string         // the file's own, and the lines that give no phase
	// edits says how to mend the lines that tempo2 would take to mean something else, if it were given the file as it stands.
	edits []string
	// markedTDB says that the file bears a mark of TEMPO or PINT, and impliedTDB that UNITS was added for that reason.
	markedTDB, impliedTDB bool
	byPINT                bool // it has DMDATA
}

const orByPolyco = "or fold by a --polyco from the program that wrote it"

// Understand reads a par file of TEMPO, tempo2, PINT or psrcat. It refuses one that is incomplete, contradicts itself,
// or has a part of the phase that tempo2 would not compute.
func Understand(par string) (*Model, error) {
	p, err := newParser(par, "ephemeris", "")
	if err != nil {
		return nil, err
	}
	m := &Model{terms: map[string]*term{}}
	for i, text := range p.lines {
		if err := m.read(line{i + 1, strings.TrimSpace(text)}); err != nil {
			return nil, err
		}
	}
	for _, settle := range []func() error{m.settleSpin, m.settleOrbit, m.settlePosition, m.settleNeeds, m.settlePhaseZero} {
		if err := settle(); err != nil {
			return nil, err
		}
	}
	m.settleTimeScale()
	return m, nil
}

// String returns the par file for tempo2. Understanding that gives the same file again, and no edits.
func (m *Model) String() string {
	var text strings.Builder
	for _, t := range m.inOrder() {
		text.WriteString(t.String() + "\n")
	}
	for _, comment := range m.comments {
		text.WriteString(comment + "\n")
	}
	return text.String()
}

// SameModel reports whether two par files are understood, and have the same terms.
func SameModel(a, b string) bool {
	m, errA := Understand(a)
	n, errB := Understand(b)
	return errA == nil && errB == nil && maps.EqualFunc(m.terms, n.terms, func(s, t *term) bool { return s.String() == t.String() })
}

// Edits says how to change the file so that tempo2 reads it as it was meant, or is empty if there is no need.
func (m *Model) Edits() string {
	if m.impliedTDB {
		return strings.Join(append(slices.Clip(m.edits), `add "UNITS TDB"`), ", ")
	}
	return strings.Join(m.edits, ", ")
}

// CheckAsWritten is Check for a predictor that someone else has made from the file as it stands.
func (m *Model) CheckAsWritten(scan Scan) error {
	if m.edits != nil {
		return errs.Invalid.Errorf("tempo2 would misread the ephemeris as it stands: %.600s, and make the predictor again", m.Edits())
	}
	if m.impliedTDB {
		stated := Model{terms: maps.Clone(m.terms), byPINT: m.byPINT}
		delete(stated.terms, "UNITS")
		return stated.Check(scan)
	}
	return m.Check(scan)
}

func (m *Model) inOrder() []*term {
	return slices.SortedFunc(maps.Values(m.terms), func(a, b *term) int {
		return cmp.Or(a.rank-b.rank, a.index-b.index, cmp.Compare(a.number, b.number), cmp.Compare(a.value, b.value))
	})
}

// has reports whether the model has any of some terms.
func (m *Model) has(names ...string) bool {
	return slices.ContainsFunc(names, func(name string) bool { return m.terms[name] != nil })
}

// value returns a term's text, or "".
func (m *Model) value(name string) string {
	if t := m.terms[name]; t != nil {
		return t.value
	}
	return ""
}

// number returns a term's number, or 0.
func (m *Model) number(name string) float64 {
	if t := m.terms[name]; t != nil {
		return t.number
	}
	return 0
}

// read takes in one line.
func (m *Model) read(l line) error {
	body, remark, remarked := strings.Cut(l.text, "#")
	words := strings.Fields(body)
	switch {
	case strings.ContainsAny(l.text, lineBreaks):
		return l.misread("end each line with a newline")
	case l.text == "":
		return nil
	case len(words) == 0 || isComment(words[0]):
		if m.comment(l.text); l.text[0] == 'c' || len(l.text) > longestLine {
			m.edits = append(m.edits, fmt.Sprintf("take out line %d", l.at))
		}
		return nil
	case remarked:
		m.comment("#" + remark)
	}
	if isDefault(strings.Join(words, " ")) {
		m.comment(body)
		return nil
	}
	p, known := placeOf(words[0])
	name := strings.ToUpper(words[0])
	m.markedTDB, m.byPINT = m.markedTDB || marksTDB(name, words[1:]), m.byPINT || name == "DMDATA"
	if !known || name == "EDOT" && len(words) > 1 && math.Abs(floatOf(words[1])) > 1e20 { // psrcat's is the spin-down power, in erg/s
		return m.readOther(l, name, words[1:])
	}
	t, err := readTerm(p, l, slices.Clone(words[1:]))
	if err != nil {
		return err
	}
	odd := t.oddlyWritten(body, words)
	if julian := big.NewRat(4800001, 2); t.kind == date && t.number > 2400000.5 && t.number < 3e6 {
		t.setNumber(digitsOf(julian.Sub(t.exact(), julian)))
		odd = true
	}
	if t.kind <= date && isNumber(t.value) && (t.number < t.low || t.number > t.high) {
		if t.number != 0 {
			return t.outOfRange()
		}
		m.comment(l.text) // programs write 0 for what is not set
		if t.kind == date {
			m.edits = append(m.edits, fmt.Sprintf("take out line %d", l.at))
		}
		return nil
	}
	if odd {
		m.edit(l, t)
	}
	return m.add(t)
}

func (t *term) outOfRange() error {
	if t.kind == date {
		return t.refuse("is no likely date: give an MJD from %g to %g", t.low, t.high)
	}
	return t.refuse("is out of range: give %s from %g to %s", t.name, t.low, strings.TrimSpace(fmt.Sprint(t.high, " ", t.unit)))
}

// readOther takes in a line that has no place in the table. It must give no phase.
func (m *Model) readOther(l line, name string, words []string) error {
	foreign := ofOtherPrograms.MatchString(name) || name == "EDOT"
	// A line that selects arrivals, by a flag or a telescope, has words of its own.
	selects := len(words) > 2 && !isNumber(words[0])
	switch zero := len(words) > 0 && isNumber(words[0]) && floatOf(words[0]) == 0; {
	case !foreign && !ofTempo2sFit.MatchString(name) && !isPlain(name):
		return l.misread("type it again in plain ASCII")
	case foreign, ofTempo2sFit.MatchString(name):
	case len(words) == 0:
		return l.misread("write a name, a space and a value")
	case !zero || slices.ContainsFunc(words[1:min(2, len(words))], func(word string) bool { return word != "1" && floatOf(word) != 0 }):
		return l.refuse("has a parameter that tempo2 would ignore, and so give other phases: mend a misspelt name, put # before a line that does not matter, %s", orByPolyco)
	}
	if len(words) > 0 && !selects && slices.ContainsFunc(words[1:], isParameter) {
		return l.misread(ownLine)
	}
	// tempo2 would try each word of a line that it does not know as a name.
	if name == "EDOT" || foreign && slices.ContainsFunc(words, isParameter) || !ofTempo2sFit.MatchString(name) && passesForASeries(name) {
		m.edits = append(m.edits, fmt.Sprintf("put # before line %d", l.at))
	}
	m.comment(strings.Join(append([]string{name}, words...), " "))
	return nil
}

// comment keeps some text where tempo2 will pass over it.
func (m *Model) comment(text string) {
	if !strings.HasPrefix(text, "#") {
		text = "# " + text
	}
	text = strings.Join(strings.FieldsFunc(strings.ToValidUTF8(text, "?"), func(r rune) bool { return unicode.IsSpace(r) || unicode.IsControl(r) }), " ")
	m.comments = append(m.comments, strings.TrimSpace(strings.ToValidUTF8(text[:min(len(text), longestLine)], "")))
}

// add takes in a term. A second line for it must say the same.
func (m *Model) add(t *term) error {
	key := t.name
	if t.repeats {
		key = t.String()
	}
	switch old := m.terms[key]; {
	case old == nil:
	case t.name == "NE_SW" && math.Abs(t.number-old.number) <= 5e-4 && len(t.value) != len(old.value): // tempo2 writes it again, with three decimals
		if len(t.value) < len(old.value) {
			return nil
		}
	case old.value != t.value && (t.kind > date || !isNumber(t.value) || old.exact().Cmp(t.exact()) != 0):
		return t.contradicts(old)
	case old.String() > t.String(): // whichever came first
		return nil
	}
	m.terms[key] = t
	return nil
}

func (t *term) contradicts(other *term) error {
	return t.refuse("contradicts line %d, %+.80q, and both can't hold: take out the one that is untrue", other.at, other.text)
}

// edit notes that tempo2 would misread a line, which means what a term says.
func (m *Model) edit(l line, meant *term) {
	m.edits = append(m.edits, fmt.Sprintf("write %q for line %d", meant, l.at))
}

// derive adds a term that was worked out from a line, in place of any of that name.
func (m *Model) derive(name, value string, from line) *term {
	p, _ := placeOf(name)
	t := &term{place: p, line: from, value: value, number: floatOf(value)}
	m.terms[name] = t
	return t
}

// setAside turns some terms into comments.
func (m *Model) setAside(names ...string) {
	for _, name := range names {
		if t := m.terms[name]; t != nil {
			m.comment(t.String())
			delete(m.terms, name)
		}
	}
}

// overrule sets aside some terms that tempo2 would have read, to the harm of the others.
func (m *Model) overrule(names ...string) {
	for _, name := range names {
		if t := m.terms[name]; t != nil {
			m.edits = append(m.edits, fmt.Sprintf("put # before line %d", t.at))
		}
	}
	m.setAside(names...)
}

// settleNeeds refuses a term that means nothing without another.
func (m *Model) settleNeeds() error {
	for _, t := range m.inOrder() {
		needs := strings.Fields(t.needs)
		if t.kind == quantity && isParameter(t.value) { // as in SINI KIN
			needs = append(needs, t.value)
		}
		if strings.Contains(t.name, "IFUNC") && t.index > 1 {
			needs = append(needs, fmt.Sprint(strings.TrimRight(t.name, "0123456789"), t.index-1))
		}
		for _, need := range needs {
			if need = withIndex(need, t.index); !t.isZero() && !m.has(strings.Split(need, "|")...) {
				return t.refuse("needs %s: add that, or put # before this line", strings.ReplaceAll(need, "|", " or "))
			}
		}
	}
	switch {
	case m.has("WAVE_OM") && m.has("WAVE_FREQ"):
		return m.terms["WAVE_FREQ"].contradicts(m.terms["WAVE_OM"])
	case m.has("SWP") && m.value("SWM") == "1":
		return m.terms["SWP"].refuse("is of PINT's model of the solar wind, which tempo2 lacks: write SWM 0, %s", orByPolyco)
	case !m.has("PSRJ", "PSR", "PSRB"):
		return errs.Invalid.Errorf("the ephemeris names no pulsar: add a line such as PSRJ J0437-4715")
	}
	m.setAside("SWP")
	return nil
}

// settlePhaseZero puts the arrival that marks phase 0 in tempo2's terms.
func (m *Model) settlePhaseZero() error {
	if site := m.terms["TZRSITE"]; site != nil && (len(site.value) > 1 || !m.has("EPHVER")) { // in tempo2's own files, its codes stand
		if name := Tempo2Site(site.value); name != site.value {
			m.edit(site.line, m.derive("TZRSITE", name, site.line))
		}
	}
	// PINT's pulse comes PHOFF turns after TZRMJD.
	if zero, turns := m.terms["TZRMJD"], math.Remainder(m.number("PHOFF"), 1); zero != nil && turns != 0 {
		days := new(big.Rat).SetFloat64(turns / m.SpinHz() / 86400)
		m.edit(zero.line, m.derive("TZRMJD", days.Add(days, zero.exact()).FloatString(18), zero.line))
		m.overrule("PHOFF")
	}
	m.setAside("PHOFF")
	return nil
}
