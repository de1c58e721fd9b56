package catalog

import (
	"bytes"
	"compress/gzip"
	"io"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
)

// Compress gzips a value.
func Compress(value []byte) []byte {
	var packed bytes.Buffer
	w := gzip.NewWriter(&packed)
	_, _ = w.Write(value) // the writer is memory
	_ = w.Close()
	return packed.Bytes()
}

// Decompress returns the value that Compress was given, or nil if the entry is absent.
func (e Entry) Decompress() (value []byte, _ error) {
	if e.Rev == 0 {
		return nil, nil
	}
	r, err := gzip.NewReader(bytes.NewReader(e.Value))
	if err == nil {
		value, err = io.ReadAll(r)
	}
	if err != nil {
		return nil, errs.Corrupt.Errorf("catalog record %q is unreadable: %w", e.Key, err)
	}
	return value, nil
}

// PutPacked is PutJSON for a value that may be long and repetitive. It is compressed, and Entry.Unpack reads it.
func PutPacked(key string, v any) Op {
	op := PutJSON(key, v)
	op.value = Compress(op.value)
	return op
}

// Unpack is Decode for a value that PutPacked wrote.
func (e Entry) Unpack(v any) (err error) {
	if e.Value, err = e.Decompress(); err != nil {
		return err
	}
	return e.Decode(v)
}
