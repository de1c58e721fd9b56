package format

import (
	"path/filepath"
	"reflect"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/base/memory"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

// weightsPath returns where the weights of an exported array go.
func weightsPath(path string) string {
	return strings.TrimSuffix(path, filepath.Ext(path)) + ".weights" + filepath.Ext(path)
}

// openWeights opens the weights that were exported beside an array of some length, and sets ReadWeights.
// Meta must still be as the array's file describes it.
func (r *Recording) openWeights(length int64) error {
	array := r.inputs[0]
	if r.Pipe {
		return array.errorf("the array's weights are in a file beside it, which a pipe lacks; name the file")
	}
	in, err := openInput(weightsPath(array.name))
	if err != nil {
		return array.errorf("the array was exported with weights, which can't be read (%v); keep the two files together, and name them alike", err)
	}
	r.inputs = append(r.inputs, in)
	weights := &npyReader{input: in, meta: new(signal.Meta), notef: r.notef}
	found, err := isNPY(in)
	if found {
		err = weights.parse()
	}
	if err != nil {
		return err
	}
	if weights.length != length || !reflect.DeepEqual(*weights.meta, r.Meta) || !reflect.DeepEqual(weights.coding, signal.Float32) {
		return in.errorf("these are not the weights of %s; export the signal again", array.name)
	}
	m := weights.meta
	m.Coding = weights.coding
	r.ReadWeights = func(dst []byte, from, to int64) error {
		rows := memory.Get(int(m.Coding.BoxBytes(m.Range(from, to))))
		defer rows.Release()
		b := newBatch(rows.Bytes, m, from, to)
		err := weights.fill(b)
		for channel := range m.NChan { // its products share a weight
			copy(dst[int64(channel)*b.rowBytes:][:b.rowBytes], b.at(channel*m.NPol, from))
		}
		return err
	}
	_, err = weights.reach(length)
	return err
}
