package format

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

// tester is what *testing.T and *rapid.T have in common.
type tester interface {
	Helper()
	Fatalf(format string, args ...any)
}

// contents is a whole recording, decoded, with zeros in its gaps.
type contents struct {
	signal.Meta
	derived api.Derivation
	streams [][]complex64
	gaps    []signal.Gap
	notes   []string
}

func read(paths []string, o Overrides, batch int64) (contents, error) {
	r, err := Open(paths, o)
	if err != nil {
		return contents{}, err
	}
	defer r.Close()
	c := contents{Meta: r.Meta, derived: r.Derived, streams: make([][]complex64, r.Meta.Streams())}
	for from := int64(0); ; from += batch {
		data := bytes.Repeat([]byte{0xa5}, c.Streams()*int(c.Coding.Bytes(batch)))
		n, gaps, err := r.Read(data, from, from+batch)
		if err != nil {
			return c, err
		}
		values := make([]float32, n*c.Coding.Values())
		for s := range c.streams {
			c.Coding.Decode(values, data[int64(s)*c.Coding.Bytes(n):], 0)
			if c.Coding.Complex {
				c.streams[s] = append(c.streams[s], signal.As[complex64](values)...)
				continue
			}
			for _, v := range values {
				c.streams[s] = append(c.streams[s], complex(v, 0))
			}
		}
		for gap := range signal.Spread(gaps) {
			for _, stream := range c.streams[gap.Stream:][:gap.Streams] {
				clear(stream[from:][gap.From-from : gap.To-from])
			}
		}
		if c.gaps = slices.AppendSeq(c.gaps, signal.Spread(gaps)); n < batch {
			c.notes = r.Notes()
			return c, nil
		}
	}
}

func readAll(t tester, paths []string, o Overrides, batch int64) contents {
	t.Helper()
	c, err := read(paths, o, batch)
	if err != nil {
		t.Fatalf("reading: %v", err)
	}
	return c
}

func wantRefusal(t *testing.T, paths []string, o Overrides, cause string) {
	t.Helper()
	if _, err := read(paths, o, 64); !errors.Is(err, errs.Invalid) || !strings.Contains(err.Error(), cause) {
		t.Errorf("got %v, want a refusal that says %q", err, cause)
	}
}
