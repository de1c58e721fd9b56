// Package list reads the lists that users write as text, in a command's options, in SQL and in requests.
package list

import (
	"regexp"
	"strings"
	"unicode"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
)

var (
	quoted = regexp.MustCompile(`^"(?:[^"]|"")*"`)
	// runTogether matches two paths, or two settings, with only a space or a semicolon between them.
	runTogether = regexp.MustCompile(`^/.*[\s;]/|=.*[\s;]\w+\s*=`)
)

// Split returns a list's items. Commas or line ends part them, and spaces around them and blank lines mean
// nothing. An item in double quotes is taken as it stands, with "" for a quote. An empty item, as a
// shell's unset variable leaves, is refused.
func Split(text string) ([]string, error) {
	items := []string{}
	for text = trim(text); text != ""; {
		inQuotes := quoted.FindString(text)
		end := len(text)
		if i := strings.IndexAny(text[len(inQuotes):], ",\r\n"); i >= 0 {
			end = len(inQuotes) + i
		}
		item := trim(text[:end])
		rest, comma := strings.CutPrefix(trim(text[end:]), ",")
		switch {
		case item == "" || comma && rest == "":
			return nil, errs.Invalid.Errorf("the list has an empty item: fill it in, or take out its comma")
		case item == inQuotes:
			item = strings.ReplaceAll(item[1:len(item)-1], `""`, `"`)
		case item[0] == '"':
			return nil, errs.Invalid.Errorf("the quotes in %.60s must enclose a whole item", item)
		case runTogether.MatchString(item):
			return nil, errs.Invalid.Errorf("%.60q looks like several items: put commas between them, or double quotes around it if it is one", item)
		}
		items, text = append(items, item), trim(rest)
	}
	return items, nil
}

// SplitSettings is Split for items of the form KEY=VALUE. The value of a lone one may have commas without quotes.
func SplitSettings(text string) ([]string, error) {
	text = trim(text)
	key, value, isSetting := strings.Cut(text, "=")
	if isSetting && !strings.ContainsAny(key, "\",\r\n") && !strings.ContainsAny(value, "=\r\n") {
		return []string{text}, nil
	}
	return Split(text)
}

// AddSettings puts items of the form KEY=VALUE in a header.
func AddSettings(header map[string]string, items []string) error {
	for _, item := range items {
		key, value, ok := strings.Cut(item, "=")
		if !ok || len(strings.Fields(key)) != 1 {
			return errs.Invalid.Errorf("write %.60q as KEY=VALUE", item)
		} else if err := Set(header, strings.TrimSpace(key), strings.TrimSpace(value)); err != nil {
			return err
		}
	}
	return nil
}

// Set gives a header a key, in upper case. It refuses a second value for one.
func Set(header map[string]string, key, value string) error {
	key = strings.ToUpper(key)
	if earlier, ok := header[key]; ok && earlier != value {
		return errs.Invalid.Errorf("%.40s can't be both %.60q and %.60q", key, earlier, value)
	}
	header[key] = value
	return nil
}

// trim also removes the byte-order mark with which some editors begin a file.
func trim(text string) string {
	return strings.TrimFunc(text, func(r rune) bool { return unicode.IsSpace(r) || r == '\ufeff' })
}
