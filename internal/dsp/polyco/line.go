package polyco

import (
	"regexp"
	"slices"
	"strings"
	"unicode"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
)

// This file checks that tempo2 will read each line of an ephemeris as a person does.

// splitExponent matches the second word of a number such as 1.5 e-15, or 1.5 x 10-15.
var splitExponent = regexp.MustCompile(`^([DdEe][+-]?\d+|[x*](10.*)?)$`)

// groupedDigits matches the start of a number such as 59 000.1 or 473.708 218. In 473.708 1 the last word is a flag, but not after a thin space.
var groupedDigits = regexp.MustCompile(`^[+-]?(` + strings.Join([]string{
	`\d{1,3} \d{3}\b`,
	`[\d:]*\.\d{3}(\d\d)? ([3-9]($| )|\d[DdEe(]|\d\d($|[^\d.]))`,
	`[\d:]*\.\d+ \d{3,}($|[^\d.])`,
	`\d+:\d+ \d\d`,    // seconds of an angle
	`\d+:[\d:]+ \.\d`, // and their fraction
}, "|") + `)`)

// smallComment matches a line that begins with the word c. tempo2 takes only a capital for a comment.
var smallComment = regexp.MustCompile(`^\s*c\s`)

// lineBreaks end a line for an editor, but not for tempo2.
const lineBreaks = "\r\v\f\u0085\u2028\u2029"

// longestLine is well within the 1,000 bytes that tempo2 reads as one. It takes the rest for more parameters.
const longestLine = 900

// shortComment cuts a long line's comment to that length.
func shortComment(line string) string {
	if len(line) <= longestLine {
		return line
	}
	kept := line[:longestLine-1]
	if words := strings.Fields(kept); strings.Contains(kept, "#") || len(words) > 0 && isComment(words[0]) {
		return strings.ToValidUTF8(kept, "") + "\n"
	}
	return line
}

func checkLine(line string) error {
	if remedy := remedyFor(line); remedy != "" {
		return errs.Invalid.Errorf("the ephemeris has the line %+.80q, which would be misread: %s", strings.TrimSpace(line), remedy)
	}
	return nil
}

// remedyFor says how to mend a line, or is empty if it is sound.
func remedyFor(line string) string {
	if strings.ContainsAny(strings.TrimSpace(line), lineBreaks) {
		return "end each line with a newline"
	}
	if len(line) > longestLine {
		return "make it shorter"
	}
	if smallComment.MatchString(line) {
		return "begin a comment with #"
	}
	line, _, _ = strings.Cut(line, "#")
	fields := strings.Fields(line)
	if len(fields) == 0 || isComment(fields[0]) {
		return ""
	}
	switch name := parameterName(fields[0]); {
	case hidesParameter(name, fields[1:]):
		return "give each parameter a line of its own, and begin a comment with #"
	case inert.MatchString(name) && name != "RM", strings.HasPrefix(name, "PSR"):
		return ""
	case strings.ContainsFunc(uncertainty.ReplaceAllString(line, ""), func(r rune) bool { return r > unicode.MaxASCII }):
		return "type it again in plain ASCII"
	case len(fields) == 1 && !switches.MatchString(name):
		return "write a name, a space and a value"
	case len(fields) > 2 && isNumber(fields[1]) && splitExponent.MatchString(fields[2]):
		return "write a plain number, such as -1.5e-15"
	case groupedDigits.MatchString(strings.Join(fields[1:], " ")):
		return "write the number with no spaces, and any uncertainty with a decimal point"
	}
	return ""
}

// hidesParameter reports whether tempo2 would take a word after a setting's value for another parameter. Lines that select arrivals have words of their own.
func hidesParameter(name string, words []string) bool {
	if !settings.MatchString(name) || len(words) < 2 || strings.Contains(name, "JUMP") || words[0][0] == '-' && !isNumber(words[0]) {
		return false
	}
	return slices.ContainsFunc(words[1:], func(word string) bool { return tempo2Reads(parameterName(word)) })
}

// uncertainty matches one that follows a value as papers print it.
var uncertainty = regexp.MustCompile(` ±[\d. ]*\s*$`)

var thinlyGrouped = regexp.MustCompile(`\d[\x{2006}\x{2009}\x{200a}\x{202f}]\d`)

// plainSpaces replaces the spaces that tempo2 would take for part of a word. A line with thin ones inside a number is left to be refused.
func plainSpaces(line string) string {
	if thinlyGrouped.MatchString(line) {
		return line
	}
	return strings.Map(func(r rune) rune {
		if r > unicode.MaxASCII && unicode.IsSpace(r) && !strings.ContainsRune(lineBreaks, r) {
			return ' '
		}
		return r
	}, line)
}
