package dump

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"reflect"
	"regexp"
	"slices"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

// seal gives each line that starts with eight digits its right checksum, so that the fuzzer gets past them.
func seal(dump []byte) []byte {
	return regexp.MustCompile(`[0-9a-f]{8} \{.*\n`).ReplaceAllFunc(dump, func(line []byte) []byte {
		return fmt.Appendf(nil, "%08x%s", crc32.ChecksumIEEE(line[9:len(line)-1]), line[8:])
	})
}

var sample = seal([]byte(`CHIRPDB DUMP 1
00000000 {"signal":{"name":"x","kind":"voltage","coding":{"bits":8,"complex":true},"samples":4,"nchan":1,"npol":2,"bytes":16,"made_by":{}},"pieces":2}
00000000 {"box":{"stream":0,"streams":2,"from":0,"to":4,"stride":2,"run":1},"size":8,"checksum":"1","gaps":[{"stream":1,"streams":1,"from":0,"to":1}]}
ssssssss00000000 {"box":{"stream":0,"streams":2,"from":0,"to":4,"stride":2,"offset":1,"run":1},"size":8,"checksum":"2"}
ssssssss`))

// parse does with a dump all that a client and a node do, short of storing it.
func parse(dump []byte) (pieces []Piece, _ error) {
	r := NewReader(bytes.NewReader(dump))
	h, _, err := r.Head()
	if err != nil {
		return nil, err
	}
	cover := signal.NewTiling(h.Signal.Range(0, h.Signal.Samples))
	for left := h.Signal.Bytes; left > 0; {
		p, _, err := r.Piece()
		if err == nil {
			err = p.Check(h.Signal)
		}
		if err == nil {
			_, err = io.CopyN(io.Discard, r, p.Size)
		}
		if err != nil {
			return nil, r.cutShort(err)
		}
		_ = cover.Add(p.Box)
		pieces, left = append(pieces, p), left-p.Size
	}
	return pieces, r.End()
}

func TestAnyCutOrChangedLineIsRefused(t *testing.T) {
	if pieces, err := parse(append(slices.Clone(sample), 0, 0)); err != nil || len(pieces) != 2 {
		t.Fatal(pieces, err)
	}
	for at := range sample {
		if _, err := parse(sample[:at]); !errors.Is(err, errs.Invalid) {
			t.Errorf("cut at %d: %v", at, err)
		}
		inSamples := bytes.Contains(sample[max(0, at-7):min(len(sample), at+8)], []byte("ssssssss"))
		for bit := range 8 {
			changed := slices.Clone(sample)
			changed[at] ^= 1 << bit
			if _, err := parse(changed); !inSamples && !errors.Is(err, errs.Invalid) {
				t.Errorf("bit %d of byte %d: %v", bit, at, err)
			}
		}
	}
	if _, err := parse(seal(bytes.Replace(sample, []byte(`"pieces"`), []byte(`"only_for"`), 1))); !errors.Is(err, errs.Invalid) {
		t.Errorf("an unknown field: %v", err)
	}
}

func FuzzReader(f *testing.F) {
	f.Add(sample)
	f.Fuzz(func(t *testing.T, dump []byte) {
		pieces, err := parse(seal(dump))
		if err != nil && !errors.Is(err, errs.Invalid) {
			t.Fatal(err)
		}
		for _, p := range pieces {
			line, _ := p.Encode()
			again, _, err := NewReader(bytes.NewReader(line)).Piece()
			if len(p.Gaps) == 0 {
				p.Gaps = nil
			}
			if err != nil || !reflect.DeepEqual(again, p) || p.Box.Len() < 1 {
				t.Fatalf("%+v is read back as %+v: %v", p, again, err)
			}
		}
	})
}
