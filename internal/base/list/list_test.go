package list

import (
	"slices"
	"strings"
	"testing"
)

func TestListsAsUsersWriteThem(t *testing.T) {
	for _, text := range []string{
		"a,b c,d", "a, b c ,\td", "a\nb c\nd\n", "\ufeffa\r\nb c\r\n\r\nd\r\n", "a\rb c\rd", "a,\n  b c,\n  d",
		"a\n, b c\n, d", "a,\u00a0b c\nd", `"a", "b c","d"`,
	} {
		if got, err := Split(text); err != nil || !slices.Equal(got, []string{"a", "b c", "d"}) {
			t.Errorf("%q gave %q and %v", text, got, err)
		}
	}
}

func TestSettingsKeepTheirCommas(t *testing.T) {
	for text, want := range map[string][]string{
		" \n":                   {},
		"OBSERVER=Bell, J":      {"OBSERVER=Bell, J"},
		`"A=1,2", "B=""x"" C="`: {"A=1,2", `B="x" C=`},
		"A=1\nB":                {"A=1", "B"},
		"B, A=1":                {"B", "A=1"},
		"A=, B=2":               {"A=", "B=2"},
	} {
		if got, err := SplitSettings(text); err != nil || !slices.Equal(got, want) {
			t.Errorf("%q gave %q and %v, want %q", text, got, err, want)
		}
	}
}

func TestDoubtfulListsAreRefused(t *testing.T) {
	for text, cause := range map[string]string{
		"a,,b": "empty", "a, ": "empty", ",a": "empty", `"a,b`: "quotes", `"a" "b"`: "quotes",
		"/a /b": "several", "A=1 B=2": "several", "A=1;B=2": "several",
	} {
		if got, err := SplitSettings(text); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%q gave %q and %v, want a refusal with %q", text, got, err, cause)
		}
	}
}
