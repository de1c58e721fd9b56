package pages

import (
	"fmt"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
)

// A Line is one record in a page: its ID, its user and its JSON, with tabs between. A page is gzipped lines, in order of ID.
// The IDs of one book have one length, and are of digits and small letters.
type Line struct{ ID, User, Record string }

func byID(a, b Line) int { return strings.Compare(a.ID, b.ID) }

func decode[T any](b Book, l Line) (record T, err error) {
	err = catalog.Entry{Key: b.Prefix + pagePrefix + l.ID, Value: []byte(l.Record), Rev: 1}.Decode(&record)
	return record, err
}

// paginate cuts lines into pages of BatchBytes. What is left over joins the last, so that no page is tiny.
func paginate(lines []Line) (pages [][]Line) {
	left := 0
	for _, l := range lines {
		left += len(l.Record)
	}
	first, size := 0, 0
	for i, l := range lines {
		if size, left = size+len(l.Record), left-len(l.Record); size >= BatchBytes && left >= BatchBytes {
			pages, first, size = append(pages, lines[first:i+1]), i+1, 0
		}
	}
	return append(pages, lines[first:])
}

func pack(lines []Line) []byte {
	var text []byte
	for _, l := range lines {
		text = fmt.Appendf(text, "%s\t%s\t%s\n", l.ID, l.User, l.Record)
	}
	return catalog.Compress(text)
}

// unpack gives no lines for a page that is absent.
func unpack(page catalog.Entry) (lines []Line, _ error) {
	text, err := page.Decompress()
	if err != nil {
		return nil, err
	}
	for rest := range strings.Lines(string(text)) {
		var l Line
		l.ID, rest, _ = strings.Cut(strings.TrimSuffix(rest, "\n"), "\t")
		l.User, l.Record, _ = strings.Cut(rest, "\t")
		lines = append(lines, l)
	}
	return lines, nil
}
