package pg

import (
	"regexp"
	"strconv"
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

// Tokens is one statement, and a parser's place in it.
type Tokens struct {
	// At is the index of the next token. A parser may set it.
	At int

	source string
	list   []Token // the last is End
}

// Peek returns a token without taking it: the next one for 0.
func (t *Tokens) Peek(ahead int) Token { return t.list[max(0, min(t.At+ahead, len(t.list)-1))] }

// Next takes a token.
func (t *Tokens) Next() Token {
	t.At++
	return t.Peek(-1)
}

// Sees reports whether these keywords or symbols come next.
func (t *Tokens) Sees(texts ...string) bool {
	for i, text := range texts {
		if !t.Peek(i).Is(text) {
			return false
		}
	}
	return true
}

// Accept takes these keywords or symbols, if they all come next.
func (t *Tokens) Accept(texts ...string) bool {
	seen := t.Sees(texts...)
	if seen {
		t.At += len(texts)
	}
	return seen
}

// OneOf takes and returns any one of these keywords or symbols, or returns "".
func (t *Tokens) OneOf(texts ...string) string {
	for _, text := range texts {
		if t.Accept(text) {
			return text
		}
	}
	return ""
}

// Expect takes these keywords or symbols, which must come next.
func (t *Tokens) Expect(texts ...string) {
	for _, text := range texts {
		if !t.Accept(text) {
			t.Unexpected(strings.ToUpper(text))
		}
	}
}

// ExpectEnd insists that the statement is over.
func (t *Tokens) ExpectEnd() {
	if t.Peek(0).Kind != End {
		t.Unexpected("the end of the statement")
	}
}

// Name takes a name, quoted or not.
func (t *Tokens) Name() string {
	if kind := t.Peek(0).Kind; kind != Word && kind != Quoted {
		t.Unexpected("a name")
	}
	return t.Next().Text
}

// List calls item for each of one or more items with commas between them.
func (t *Tokens) List(item func()) {
	for item(); t.Accept(","); {
		item()
	}
}

// maxParameters is well within what the protocol and the engine allow.
const maxParameters = 10_000

// Parameter takes a parameter, and returns its index from 0. It lengthens types
// with Unknown to hold it.
func (t *Tokens) Parameter(types *[]Type) int {
	n, err := strconv.Atoi(t.Peek(0).Text)
	if err != nil || n < 1 || n > maxParameters {
		t.Fail(NoParameter, "parameters go from $1 to $%d", maxParameters)
	}
	t.At++
	*types = append(*types, make([]Type, max(0, n-len(*types)))...)
	return n - 1
}

// Unexpected raises a syntax error at the next token.
func (t *Tokens) Unexpected(wanted string) {
	token := t.Peek(0)
	if token.Kind == End {
		t.Fail(Syntax, "syntax error at end of input: expected %s", wanted)
	}
	t.Fail(Syntax, "syntax error at or near %.40q: expected %s", t.source[token.from:token.to], wanted)
}

// Fail raises an error at the next token.
func (t *Tokens) Fail(code Code, format string, args ...any) {
	t.failAt(t.Peek(0).from, code, format, args...)
}

func (t *Tokens) failAt(at int, code Code, format string, args ...any) {
	err := ErrorOf(code.Errorf(format, args...))
	err.Position = utf8.RuneCountInString(t.source[:at]) + 1
	panic(err)
}
