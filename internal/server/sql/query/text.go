package query

import (
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/kestrel-ridge/chirpdb/internal/server/sql/pg"
)

// maxText bounds one value, in bytes.
const maxText = 1 << 20

func textFunctions() (forms []*overload) {
	const text, integer = pg.Text, pg.Int4
	for name, trimFunc := range map[string]func(string, func(rune) bool) string{
		"btrim": strings.TrimFunc, "ltrim": strings.TrimLeftFunc, "rtrim": strings.TrimRightFunc,
	} {
		trim := func(s, cutset string) string { return trimFunc(s, oneOf(cutset)) }
		forms = append(forms, binary(name, text, text, text, trim), unary(name, text, text, func(s string) string { return trim(s, " ") }))
	}
	for name, flags := range map[string]string{"~": "", "!~": "", "~*": "i", "!~*": "i"} {
		forms = append(forms, binary(name, text, text, pg.Bool, func(s, pattern string) any {
			return matches(compiled(flags, pattern, checkRegexp), s, name[0] != '!')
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

// oneOf returns a test for the characters of a text, which is quick however many they are.
func oneOf(text string) func(rune) bool {
	set := []rune(text)
	slices.Sort(set)
	return func(r rune) bool {
		_, found := slices.BinarySearch(set, r)
		return found
	}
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
