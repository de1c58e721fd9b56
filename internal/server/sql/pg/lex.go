package pg

import (
	"regexp"
	"strings"
	"unicode/utf8"
)

// TokenKind is a class of tokens.
type TokenKind int

// The kinds of token.
const (
	End       TokenKind = iota
	Word                // a keyword or a name, folded to lower case
	Quoted              // a name in double quotes
	String              // without its quotes and escapes
	Number              // without a sign
	Parameter           // its number, without the $
	Symbol
)

// Token is one word or mark of a statement.
type Token struct {
	Kind     TokenKind
	Text     string
	from, to int // in the source
}

// Is reports whether the token is this keyword or symbol.
func (t Token) Is(text string) bool { return t.Text == text && (t.Kind == Word || t.Kind == Symbol) }

const (
	letter = `A-Za-z_\x{80}-\x{10FFFF}`
	spaces = " \t\r\n\f\v"
)

var (
	wordPattern      = regexp.MustCompile(`^[` + letter + `][` + letter + `0-9$]*`)
	numberPattern    = regexp.MustCompile(`^(?:\d+\.?\d*|\.\d+)(?:[eE][-+]?\d+)?`)
	parameterPattern = regexp.MustCompile(`^\$\d+`)
	dollarPattern    = regexp.MustCompile(`^\$[` + letter + `0-9]*\$`)
	symbolPattern    = regexp.MustCompile(`^(?:::|<=|>=|<>|!=|\|\||=>|!?~~?\*?|<<|>>|[-+*/%^<>=(),;.@&|\[\]])`)
)

// Split cuts text into statements, leaving out empty ones.
func Split(text string) (statements []*Tokens, err error) {
	defer Catch(&err)
	CheckText(text)
	current := &Tokens{source: text}
	for at := 0; ; {
		token := current.scan(at)
		at = token.to
		if token.Kind != End && !token.Is(";") {
			current.list = append(current.list, token)
			continue
		}
		if len(current.list) > 0 {
			current.list = append(current.list, Token{from: token.from, to: token.from})
			statements, current = append(statements, current), &Tokens{source: text}
		}
		if token.Kind == End {
			return statements, nil
		}
	}
}

// CheckText raises an error for what PostgreSQL's text cannot hold.
func CheckText(text string) {
	if !utf8.ValidString(text) || strings.Contains(text, "\x00") {
		BadEncoding.Raise("text must be UTF-8, without zero bytes")
	}
}

func (t *Tokens) scan(at int) Token {
	at = t.skipSpace(at)
	rest := t.source[at:]
	token := func(kind TokenKind, text string, size int) Token { return Token{kind, text, at, at + size} }
	switch {
	case rest == "":
		return token(End, "", 0)
	case rest[0] == '"':
		text, size := t.quoted(at, false)
		if text == "" {
			t.failAt(at, Syntax, "a quoted name cannot be empty")
		}
		return token(Quoted, text, size)
	case rest[0] == '\'':
		text, size := t.quoted(at, false)
		return token(String, text, size)
	case strings.HasPrefix(rest, "E'") || strings.HasPrefix(rest, "e'"):
		text, size := t.quoted(at+1, true)
		return token(String, text, size+1)
	}
	if word := wordPattern.FindString(rest); word != "" {
		return token(Word, foldASCII(word), len(word))
	}
	if number := numberPattern.FindString(rest); number != "" {
		if wordPattern.MatchString(rest[len(number):]) {
			t.failAt(at, Syntax, "trailing junk after the number %.40s", number)
		}
		return token(Number, number, len(number))
	}
	if parameter := parameterPattern.FindString(rest); parameter != "" {
		return token(Parameter, parameter[1:], len(parameter))
	}
	if tag := dollarPattern.FindString(rest); tag != "" {
		text, _, closed := strings.Cut(rest[len(tag):], tag)
		if !closed {
			t.failAt(at, Syntax, "unterminated dollar-quoted string")
		}
		return token(String, text, len(text)+2*len(tag))
	}
	symbol := symbolPattern.FindString(rest)
	if symbol == "" {
		t.failAt(at, Syntax, "syntax error at or near %.1q", rest)
	}
	return token(Symbol, symbol, len(symbol))
}

func foldASCII(word string) string {
	return strings.Map(func(r rune) rune {
		if 'A' <= r && r <= 'Z' {
			return r + 'a' - 'A'
		}
		return r
	}, word)
}

// skipSpace passes over white space and comments, which nest.
func (t *Tokens) skipSpace(at int) int {
	depth := 0
	for at < len(t.source) {
		switch rest := t.source[at:]; {
		case strings.HasPrefix(rest, "/*"):
			depth, at = depth+1, at+2
		case depth > 0 && strings.HasPrefix(rest, "*/"):
			depth, at = depth-1, at+2
		case depth > 0 || strings.IndexByte(spaces, rest[0]) >= 0:
			at++
		case strings.HasPrefix(rest, "--"):
			end := strings.IndexAny(rest, "\r\n")
			if end < 0 {
				end = len(rest)
			}
			at += end
		default:
			return at
		}
	}
	if depth > 0 {
		t.failAt(at, Syntax, "unterminated /* comment")
	}
	return at
}

// quoted reads from an opening quote, and returns the text and the bytes read.
func (t *Tokens) quoted(at int, escapes bool) (string, int) {
	var text strings.Builder
	for quote, i := t.source[at], at+1; i < len(t.source); i++ {
		c, last := t.source[i], i+1 == len(t.source)
		switch {
		case c == quote && (last || t.source[i+1] != quote):
			return text.String(), i + 1 - at
		case c == quote:
			i++
		case c == '\\' && escapes && !last:
			i++
			known := strings.IndexByte(`\'"bfnrt`, t.source[i])
			if known < 0 {
				t.failAt(i, Unsupported, `the only escapes are \\ \' \" \b \f \n \r and \t: write the character itself`)
			}
			c = "\\'\"\b\f\n\r\t"[known]
		}
		text.WriteByte(c)
	}
	t.failAt(at, Syntax, "unterminated quoted string or name")
	return "", 0
}
