package catalog

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"io"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
)

// PutPacked is PutJSON for a value that may be long and repetitive. It is compressed, and Entry.Unpack reads it.
func PutPacked(key string, v any) Op {
	text, err := json.Marshal(v)
	var packed bytes.Buffer
	w, _ := gzip.NewWriterLevel(&packed, gzip.BestSpeed) // the level is valid
	_, failure := w.Write(text)
	err = errors.Join(err, failure, w.Close())
	return Op{key: key, value: packed.Bytes(), err: err}
}

// Unpack is Decode for a value that PutPacked wrote.
func (e Entry) Unpack(v any) error {
	if e.Rev == 0 {
		return nil
	}
	r, err := gzip.NewReader(bytes.NewReader(e.Value))
	if err == nil {
		e.Value, err = io.ReadAll(r)
	}
	if err != nil {
		return errs.Corrupt.Errorf("catalog record %q is unreadable: %w", e.Key, err)
	}
	return e.Decode(v)
}
