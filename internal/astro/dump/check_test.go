package dump

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/zeebo/xxh3"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

func TestASkimFindsEveryCut(t *testing.T) {
	for size := range int64(len(sample)) {
		if _, err := Skim(bytes.NewReader(sample), size); !errors.Is(err, errs.Invalid) {
			t.Errorf("%d of %d bytes gave %v", size, len(sample), err)
		}
	}
	if head, err := Skim(bytes.NewReader(sample), int64(len(sample))); err != nil || head.Signal.Name != "x" {
		t.Errorf("the whole gave %+v: %v", head, err)
	}
}

func TestVerifyFindsEveryChangedByte(t *testing.T) {
	box := signal.Box{Streams: 2, To: 4}
	sum := Checksum(box.RowChecksum(0, xxh3.HashString("firstrow")) + box.RowChecksum(1, xxh3.HashString("otherrow")))
	meta := signal.Meta{Kind: signal.Voltage, Coding: signal.Coding{Bits: 8, Complex: true}, Samples: 4, NChan: 1, NPol: 2}
	head, _ := Head{Signal: api.Signal{Meta: meta, Bytes: 16, Checksum: sum}}.Encode()
	line, _ := Piece{Box: box, Size: 16, Checksum: sum}.Encode()
	whole := slices.Concat(head, line, []byte("firstrowotherrow"))
	if _, err := Verify(bytes.NewReader(whole), int64(len(whole))); err != nil {
		t.Fatal(err)
	}
	for at := range whole {
		changed := slices.Clone(whole)
		changed[at] ^= 1
		if _, err := Verify(bytes.NewReader(changed), int64(len(changed))); !errors.Is(err, errs.Invalid) {
			t.Errorf("a change of byte %d gave %v", at, err)
		}
	}
}
