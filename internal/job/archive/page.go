package archive

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"fmt"
	"io"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
)

// A line is one job in a page: its ID, its user and its JSON, with tabs between. A page is gzipped lines, in order of ID.
type line struct{ id, user, record string }

func byID(a, b line) int { return strings.Compare(a.id, b.id) }

func linesFor(jobs []api.Job) ([]line, error) {
	lines := make([]line, len(jobs))
	for i, job := range jobs {
		record, err := json.Marshal(job)
		if err != nil {
			return nil, err
		}
		lines[i] = line{job.ID, job.User, string(record)}
	}
	return lines, nil
}

func (l line) job() (job api.Job, err error) {
	err = catalog.Entry{Key: pagePrefix + l.id, Value: []byte(l.record), Rev: 1}.Decode(&job)
	return job, err
}

// paginate cuts lines into pages of BatchBytes. What is left over joins the last, so that no page is tiny.
func paginate(lines []line) (pages [][]line) {
	left := 0
	for _, l := range lines {
		left += len(l.record)
	}
	first, size := 0, 0
	for i, l := range lines {
		if size, left = size+len(l.record), left-len(l.record); size >= BatchBytes && left >= BatchBytes {
			pages, first, size = append(pages, lines[first:i+1]), i+1, 0
		}
	}
	return append(pages, lines[first:])
}

func pack(lines []line) []byte {
	var packed bytes.Buffer
	w := gzip.NewWriter(&packed)
	for _, l := range lines {
		fmt.Fprintf(w, "%s\t%s\t%s\n", l.id, l.user, l.record)
	}
	_ = w.Close() // the writer is memory
	return packed.Bytes()
}

// unpack gives no lines for a page that is absent.
func unpack(page catalog.Entry) (lines []line, err error) {
	if page.Rev == 0 {
		return nil, nil
	}
	var text []byte
	r, err := gzip.NewReader(bytes.NewReader(page.Value))
	if err == nil {
		text, err = io.ReadAll(r)
	}
	if err != nil {
		return nil, errs.Corrupt.Errorf("catalog record %q is unreadable: %w", page.Key, err)
	}
	for rest := range strings.Lines(string(text)) {
		var l line
		l.id, rest, _ = strings.Cut(strings.TrimSuffix(rest, "\n"), "\t")
		l.user, l.record, _ = strings.Cut(rest, "\t")
		lines = append(lines, l)
	}
	return lines, nil
}
