package query

import (
	"context"
	"errors"
	"io"
	"regexp"
	"regexp/syntax"
	"strings"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/kestrel-ridge/chirpdb/internal/server/sql/pg"
)

// A match takes up to one step for each character of the text and instruction of the pattern's program.
const (
	maxPattern = 1000 // bytes
	// maxProgram bounds the instructions, which counts such as {1,200} multiply.
	maxProgram = 20_000
	// shortText is the longest that is matched without a look at the context.
	shortText = 256
)

// lengthy is what a function returns in place of its result, if finding that could take long.
// It gives up when ctx ends, and its result then means nothing.
type lengthy func(ctx context.Context) any

// matches gives whether a text matches a pattern, or with want false whether it does not.
func matches(re *regexp.Regexp, text string, want bool) any {
	if len(text) <= shortText {
		return re.MatchString(text) == want
	}
	return lengthy(func(ctx context.Context) any {
		return re.MatchReader(runesUntil{ctx, strings.NewReader(text)}) == want
	})
}

// runesUntil reads a text, which ends early if ctx does.
type runesUntil struct {
	ctx  context.Context
	text *strings.Reader
}

func (r runesUntil) ReadRune() (rune, int, error) {
	if r.ctx.Err() != nil {
		return 0, 0, io.EOF
	}
	return r.text.ReadRune()
}

// like has its pattern first, as the engine calls it.
var like = binary("like", pg.Text, pg.Text, pg.Bool, func(pattern, s string) any {
	return matches(compiled(likeFlag, pattern, likeRegexp), s, true)
})

type patternKey struct{ flags, pattern string }

var patterns = sync.OnceValue(func() *lru.Cache[patternKey, *regexp.Regexp] {
	cache, _ := lru.New[patternKey, *regexp.Regexp](32) // fails only for a size below 1
	return cache
})

func compiled(flags, pattern string, translate func(string) string) *regexp.Regexp {
	key := patternKey{flags, pattern}
	if re, ok := patterns().Get(key); ok {
		return re
	}
	if len(pattern) > maxPattern {
		pg.LimitExceeded.Raise("a pattern has at most %d bytes", maxPattern)
	}
	re, err := compileSmall("(?s" + strings.TrimPrefix(flags, likeFlag) + ")" + translate(pattern))
	if err != nil {
		pg.BadRegexp.Raise("invalid regular expression: %v", err)
	}
	patterns().Add(key, re)
	return re
}

// compileSmall is regexp.Compile, but refuses a program of over maxProgram instructions.
func compileSmall(pattern string) (*regexp.Regexp, error) {
	tree, err := syntax.Parse(pattern, syntax.Perl)
	if err != nil {
		return nil, err
	}
	program, err := syntax.Compile(tree.Simplify())
	if err != nil {
		return nil, err
	} else if len(program.Inst) > maxProgram {
		return nil, errors.New("it is too complex: use smaller counts, or * and +")
	}
	return regexp.Compile(pattern)
}

// likeFlag tells LIKE's patterns from regular expressions in the cache.
const likeFlag = "like"

func likeRegexp(pattern string) string {
	var re strings.Builder
	escaped := false
	for _, r := range pattern {
		switch {
		case escaped || r != '\\' && r != '%' && r != '_':
			re.WriteString(regexp.QuoteMeta(string(r)))
		case r == '%':
			re.WriteString(".*")
		case r == '_':
			re.WriteString(".")
		}
		escaped = !escaped && r == '\\'
	}
	if escaped {
		pg.BadEscape.Raise("LIKE pattern must not end with escape character")
	}
	return "^" + re.String() + "$"
}

// likeEscape rewrites a pattern so that its escape character is the backslash.
func likeEscape(pattern, escape string) string {
	switch {
	case length(escape) > 1:
		pg.BadEscape.Raise("the escape string must be empty or one character")
	case escape == `\`:
		return pattern
	case escape == "":
		return strings.ReplaceAll(pattern, `\`, `\\`)
	}
	return strings.NewReplacer(escape+escape, `\`+escape, escape+`\`, `\\`, escape, `\`, `\`, `\\`).Replace(pattern)
}

// foreignSyntax is what Go and PostgreSQL read differently, or as different
// sets of characters.
var foreignSyntax = regexp.MustCompile(`\\[0-9A-CE-Za-ce-z]|\(\?[^:]|\[[:.=]|\{([0-9]+,)?0[0-9]`)

func checkRegexp(pattern string) string {
	if found := foreignSyntax.FindString(pattern); found != "" {
		pg.Unsupported.Raise("%s is not supported in a regular expression: list the characters in brackets, and write counts without leading zeros", found)
	}
	return pattern
}
