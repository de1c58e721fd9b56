package polyco

import (
	"fmt"
	"math"
	"math/big"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
)

// This file reads one line of an ephemeris. Every word must have a place in it.

// line is one of a par file, as it was given.
type line struct {
	at   int // from 1
	text string
}

func (l line) refuse(format string, args ...any) error {
	return errs.Invalid.Errorf("line %d of the ephemeris, %+.80q, %s", l.at, l.text, fmt.Sprintf(format, args...))
}

func (l line) misread(remedy string) error { return l.refuse("would be misread: %s", remedy) }

// term is a parameter and its value.
type term struct {
	place
	line
	value  string  // as tempo2 is given it, with every digit
	number float64 // the value, or a series' first, or 0 if it is a word. An angle is in degrees
	// flag and uncertainty are those of a fit, or empty.
	flag, uncertainty string
}

func (t *term) String() string {
	return strings.Join(strings.Fields(t.name+" "+t.value+" "+t.flag+" "+t.uncertainty), " ")
}

// isZero reports whether the term is the number 0.
func (t *term) isZero() bool { return t.kind <= date && t.number == 0 && isNumber(t.value) }

var (
	isNumber = regexp.MustCompile(`^[+-]?(\d+\.?\d*|\.\d+)([DdEe][+-]?\d{1,4})?$`).MatchString
	// tempo2 reads an angle only as far as it can, and takes the rest for 0.
	isHours   = regexp.MustCompile(`^\+?([01]?\d|2[0-3])` + minutesAndSeconds).MatchString
	isDegrees = regexp.MustCompile(`^[+-]?(0?[0-8]?\d|90)` + minutesAndSeconds).MatchString
	// isCitation matches the key of a paper, with which a line of psrcat's database ends.
	isCitation = regexp.MustCompile(`^[a-z]{2,}\+?\d\d[a-z]?$`).MatchString
	// isOverflow matches what programs print for an uncertainty that they lack.
	isOverflow = regexp.MustCompile(`^(?i:\*\*+|-?nan|inf)$`).MatchString
	// isPlanetary matches the name of an ephemeris of the planets, whose file is in capitals.
	isPlanetary = regexp.MustCompile(`^(?i:de)\d+$`).MatchString
)

const minutesAndSeconds = `(:([0-5]?\d|60)){1,2}(\.\d{0,25})?$`

// groupedDigits matches the start of a number such as 59 000.1 or 473.708 218, which would pass for a value and its uncertainty.
// In 473.708 1 the last word is a flag, but not after a thin space.
var groupedDigits = regexp.MustCompile(`^[+-]?(` + strings.Join([]string{
	`\d{1,3} \d{3}\b`,
	`[\d:]*\.\d{3}(\d\d)? ([3-9]($| )|\d[DdEe(]|\d\d($|[^\d.]))`,
	`[\d:]*\.\d+ \d{3,}($|[^\d.])`,
	`\d+:\d+ \d\d`,    // seconds of an angle
	`\d+:[\d:]+ \.\d`, // and their fraction
}, "|") + `)`)

var (
	thinlyGrouped  = regexp.MustCompile(`\d[\x{2006}\x{2009}\x{200a}\x{202f}]\d`)
	otherSpellings = regexp.MustCompile(`=\S+`)
)

const (
	// lineBreaks end a line for an editor, but not for tempo2.
	lineBreaks = "\r\v\f\u0085\u2028\u2029"
	// These are well within what tempo2 reads as one. It takes the rest of a line for more parameters, and a word may overrun its memory.
	longestLine, longestWord, longestPath = 900, 64, 400

	plainNumber = "write a plain number, such as -1.5e-15"
	ownLine     = "give each parameter a line of its own, with no unit, and begin a comment with #"
)

func isComment(word string) bool { return strings.EqualFold(word, "C") || word[0] == '#' }

func isPlain(text string) bool {
	return !strings.ContainsFunc(text, func(r rune) bool { return r > '~' || r < ' ' && r != '\t' })
}

// readTerm reads the words that follow a parameter's name.
func readTerm(p place, l line, words []string) (*term, error) {
	t := &term{place: p, line: l}
	words = slices.DeleteFunc(words, func(word string) bool { return word == "+/-" || word == "±" })
	if n := len(words); n > 1 && p.kind != phrase && isCitation(words[n-1]) && !isParameter(words[n-1]) && n <= 3 && p.kind != series {
		words = words[:1] // its uncertainty is in units of the last digit
	}
	longest := longestWord
	if strings.HasSuffix(p.name, "_FILE") {
		longest = longestPath
	}
	switch all := strings.Join(words, " "); {
	case len(all) > longestLine-longestWord || slices.ContainsFunc(words, func(word string) bool { return len(word) > longest }):
		return nil, l.misread("make it shorter")
	case thinlyGrouped.MatchString(l.text), !isPlain(all) && (!strings.HasPrefix(p.name, "PSR") || strings.ContainsFunc(all, unicode.IsControl)):
		return nil, l.misread("type it again in plain ASCII")
	case p.kind == toggle && (all == "" || all == "1" || all == "Y"):
		return t, nil
	case p.kind == toggle:
		return nil, l.misread("write the name alone, or take out the line")
	case all == "":
		return nil, l.misread("write a name, a space and a value")
	case p.kind == phrase:
		t.value = all
		return t, nil
	case p.kind == series:
		return t, t.readSeries(words)
	case p.kind <= degrees && groupedDigits.MatchString(all) && (p.kind <= date || strings.Contains(words[0], ":")):
		return nil, l.misread("write the number with no spaces, and any uncertainty with a decimal point")
	}
	if err := t.readValue(words[0]); err != nil {
		return nil, err
	}
	return t, t.readFit(words[1:])
}

// inCapitalsOnly matches the names that tempo2 knows only so.
var inCapitalsOnly = anyOf(`ECC FB\d* (GL|NUDOT|EXP|GAUS|WAV|ORBIFUNC|IFUNC)\w+`)

// oddlyWritten reports whether tempo2 would read the term's line otherwise than we have. body is the line up to any #, and words are its.
func (t *term) oddlyWritten(body string, words []string) bool {
	name := strings.ToUpper(words[0])
	switch {
	case len(t.text) > longestLine, words[0] != name && inCapitalsOnly.MatchString(name):
		return true
	case t.kind > degrees && body != t.text && strings.HasSuffix(body, words[len(words)-1]): // the # would be part of the word
		return true
	case t.name == "BINARY" && t.value != "T2" && t.value != words[1], t.kind == choice && t.value == "Y" && !strings.ContainsAny(words[1][:1], "Yy1"):
		return true
	}
	return !strings.HasPrefix(name, "PSR") && !isPlain(strings.Replace(body, "±", "", 1))
}

func isParameter(word string) bool { _, known := placeOf(word); return known }

func (t *term) readValue(word string) error {
	switch {
	case t.spelt(word) != "":
		t.value = t.spelt(word)
	case t.kind == choice:
		return t.refuse("has a value that tempo2 lacks: use one of %s, %s", otherSpellings.ReplaceAllString(t.words, ""), orByPolyco)
	case t.name == "EPHEM" && isPlanetary(word):
		t.value = strings.ToUpper(word)
	case t.kind == label:
		t.value = word
	case t.kind == hours && !isHours(word):
		return t.misread("write hours, minutes and seconds with colons, as in 00:23:50.35")
	case t.kind == degrees && (!isDegrees(word) || math.Abs(sexagesimal(word)) > 90):
		return t.misread("write degrees, minutes and seconds with colons and a plain sign, as in -72:04:31.5")
	case t.kind == hours:
		t.value, t.number = strings.TrimPrefix(word, "+"), 15*sexagesimal(word)
	case t.kind == degrees:
		t.value, t.number = strings.TrimPrefix(word, "+"), sexagesimal(word)
	case !isNumber(word):
		return t.misread(plainNumber)
	default:
		t.setNumber(word)
	}
	return nil
}

func (t *term) setNumber(text string) {
	t.value, t.number = plainDigits(text), floatOf(text)
}

// readFit reads a fit flag, an uncertainty, or both. It passes over any further uncertainties, as tempo2 does.
func (t *term) readFit(words []string) error {
	if len(words) > 0 {
		if t.flag = map[string]string{"0": "0", "1": "1", "2": "2", "N": "0", "Y": "1"}[words[0]]; t.flag != "" {
			words = words[1:]
		}
	}
	spare := !slices.ContainsFunc(words, func(word string) bool { return !isUncertainty(word) })
	switch {
	case t.kind > degrees && len(words) == 0, t.kind == choice && spare:
		t.flag = "" // tempo2 would take it for a name
	case len(words) == 0, len(words) == 1 && isOverflow(words[0]):
	case t.kind <= degrees && (spare || len(words) == 1 && isNumber(words[0]) && floatOf(words[0]) >= 0):
		t.uncertainty = plainDigits(words[0])
	case t.kind <= degrees && !slices.ContainsFunc(words, isParameter):
		return t.misread(plainNumber + ", in tempo2's unit, and after it only a fit flag and an uncertainty")
	default:
		return t.misread(ownLine)
	}
	return nil
}

// isUncertainty reports whether a word is a number that can be nothing else. A whole one could be a part of the value.
func isUncertainty(word string) bool {
	return isNumber(word) && floatOf(word) >= 0 && strings.ContainsAny(word, ".DdEe")
}

// readSeries reads several numbers. Any beyond those that tempo2 takes are flags or uncertainties.
func (t *term) readSeries(words []string) error {
	if len(words) < int(t.low) || len(words) > int(t.high)+2 || slices.ContainsFunc(words, func(word string) bool { return !isNumber(word) }) {
		return t.misread(fmt.Sprintf("write %g plain numbers after the name", t.low))
	}
	if t.high == 3 { // a time, a value and its uncertainty
		words = append(words, "0")
	}
	for i := range words {
		words[i] = plainDigits(words[i])
	}
	t.value, t.number = strings.Join(words[:min(len(words), int(t.high))], " "), floatOf(words[0])
	return nil
}

// plainDigits respells a number's sign and exponent as C reads them.
func plainDigits(number string) string {
	return strings.ToLower(fortranExponent.Replace(strings.TrimPrefix(number, "+")))
}

// floatOf returns a number's value, which may be infinite, or 0 for other text.
func floatOf(number string) float64 {
	if !isNumber(number) {
		return 0
	}
	v, _ := strconv.ParseFloat(plainDigits(number), 64) // its only error is one of range
	return v
}

// exact returns the term's number with all its digits.
func (t *term) exact() *big.Rat {
	v, ok := new(big.Rat).SetString(t.value)
	if !ok {
		return new(big.Rat)
	}
	return v
}

// digitsOf writes a number that was worked out, with more digits than tempo2 keeps.
func digitsOf(v *big.Rat) string { return new(big.Float).SetPrec(128).SetRat(v).Text('g', 30) }

// sexagesimal returns the hours or degrees of an angle with colons.
func sexagesimal(angle string) (v float64) {
	for i, part := range strings.Split(angle, ":") {
		v += math.Abs(floatOf(part)) / math.Pow(60, float64(i))
	}
	if angle[0] == '-' {
		return -v
	}
	return v
}

// slack returns by how much the term's number may be out: a unit of its last digit, or its uncertainty if that is more.
func (t *term) slack() float64 {
	mantissa, exponent, _ := strings.Cut(t.value, "e")
	_, decimals, _ := strings.Cut(mantissa, ".")
	slack := max(math.Pow(10, floatOf(exponent)-float64(len(decimals))), floatOf(t.uncertainty))
	if t.kind == hours {
		slack *= 15
	}
	return slack / math.Pow(60, float64(strings.Count(t.value, ":")))
}

// agrees reports whether a value that other terms imply is the term's own, as far as its digits tell.
func (t *term) agrees(implied float64) bool {
	return math.Abs(implied-t.number) <= min(t.slack(), math.Abs(t.number))+1e-15*math.Abs(implied)
}
