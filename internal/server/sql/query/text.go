package query

import (
	"regexp"
	"strings"
	"sync"
	"unicode/utf8"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/kestrel-ridge/chirpdb/internal/server/sql/pg"
)

const (
	// maxText bounds one value, in bytes.
	maxText = 1 << 20
	// maxPattern bounds a pattern, and so the time that one match can take.
	maxPattern = 1000
)

func textFunctions() (forms []*overload) {
	const text, integer = pg.Text, pg.Int4
	for name, trim := range map[string]func(s, cutset string) string{
		"btrim": strings.Trim, "ltrim": strings.TrimLeft, "rtrim": strings.TrimRight,
	} {
		forms = append(forms, binary(name, text, text, text, trim), unary(name, text, text, func(s string) string { return trim(s, " ") }))
	}
	for name, flags := range map[string]string{"~": "", "!~": "", "~*": "i", "!~*": "i"} {
		forms = append(forms, binary(name, text, text, pg.Bool, func(s, pattern string) bool {
			return compiled(flags, pattern, checkRegexp).MatchString(s) != (name[0] == '!')
		}))
	}
	for _, name := range []string{"substr", "substring"} {
		forms = append(forms, ternary(name, text, integer, integer, text, substring),
			binary(name, text, integer, text, func(s string, from int64) string { return characters(s, from-1, maxText) }))
	}
	return append(forms,
		unary("length", text, integer, length), unary("char_length", text, integer, length),
		unary("lower", text, text, strings.ToLower), unary("upper", text, text, strings.ToUpper),
		binary("strpos", text, text, integer, position), binary("position", text, text, integer, position),
		binary("starts_with", text, text, pg.Bool, strings.HasPrefix),
		binary("left", text, integer, text, func(s string, n int64) string {
			if n < 0 {
				n += length(s)
			}
			return characters(s, 0, n)
		}),
		binary("right", text, integer, text, func(s string, n int64) string {
			if n < 0 {
				n += length(s)
			}
			return characters(s, length(s)-n, maxText)
		}),
		binary("repeat", text, integer, text, func(s string, n int64) string {
			checkLength(int64(len(s)) * n)
			return strings.Repeat(s, int(max(n, 0)))
		}),
		ternary("replace", text, text, text, text, func(s, old, with string) string {
			if old == "" {
				return s
			}
			checkLength(int64(strings.Count(s, old)) * int64(len(with)))
			return strings.ReplaceAll(s, old, with)
		}),
		ternary("split_part", text, text, integer, text, splitPart),
		binary("like_escape", text, text, text, likeEscape),
	)
}

func checkLength(bytes int64) {
	if bytes > maxText {
		pg.LimitExceeded.Raise("a value has at most %d bytes", maxText)
	}
}

func length(s string) int64 { return int64(utf8.RuneCountInString(s)) }

// characters returns as much of [from, to) as s has.
func characters(s string, from, to int64) string {
	runes := []rune(s)
	to = max(0, min(to, int64(len(runes))))
	return string(runes[max(0, min(from, to)):to])
}

func substring(s string, from, count int64) string {
	if count < 0 {
		pg.BadSubstring.Raise("negative substring length not allowed")
	}
	return characters(s, from-1, from-1+count)
}

func position(s, part string) int64 {
	if before, _, found := strings.Cut(s, part); found {
		return length(before) + 1
	}
	return 0
}

func splitPart(s, separator string, n int64) string {
	parts := []string{s}
	if separator != "" {
		parts = strings.Split(s, separator)
	}
	if n == 0 {
		pg.BadParameter.Raise("field position must not be zero")
	} else if n < 0 {
		n += int64(len(parts)) + 1
	}
	if n < 1 || n > int64(len(parts)) {
		return ""
	}
	return parts[n-1]
}

// like has its pattern first, as the engine calls it.
var like = binary("like", pg.Text, pg.Text, pg.Bool, func(pattern, s string) bool {
	return compiled(likeFlag, pattern, likeRegexp).MatchString(s)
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
	re, err := regexp.Compile("(?s" + strings.TrimPrefix(flags, likeFlag) + ")" + translate(pattern))
	if err != nil {
		pg.BadRegexp.Raise("invalid regular expression: %v", err)
	}
	patterns().Add(key, re)
	return re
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
