package pg

import (
	"strconv"
	"strings"
	"unicode/utf8"
	"unsafe"
)

// Tokens is one statement, and a parser's place in it.
type Tokens struct {
	// At is the index of the next token. A parser may set it.
	At int

	source string
	list   []Token // the last is End
}

// Size returns about how much memory the statement's tokens keep.
func (t *Tokens) Size() int64 { return int64(cap(t.list)) * int64(unsafe.Sizeof(Token{})) }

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
