package replica

import (
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"sync"

	"github.com/klauspost/compress/huff0"
)

// Recorded 8-bit samples are noise that fills only some of their range, so Huffman coding takes about 30% off.
// That pays where a holder's link is the limit: see journal/stored-bytes.md.
//
// A coded reply is a series of blocks, each with its plain and its coded length in front. If they are equal it is not coded.
const (
	codedBlock  = 128 << 10
	blockHeader = 8
	// slowLink, in bytes a second for one transfer, is well under what one core can code.
	slowLink = 100e6
)

// coder is the working memory of one end of a coded reply.
type coder struct {
	scratch huff0.Scratch
	coded   [blockHeader + codedBlock]byte
	plain   [codedBlock]byte
}

var (
	encoders = sync.Pool{New: func() any { return new(coder) }}
	decoders = sync.Pool{New: func() any { return new(coder) }}
)

// encoder codes what is written to it. Each Write ends a block.
type encoder struct {
	*coder
	w io.Writer
}

func (e encoder) Write(data []byte) (n int, err error) {
	e.scratch.Reuse = huff0.ReusePolicyNone
	for plain := range slices.Chunk(data, codedBlock) {
		coded, _, err := huff0.Compress4X(plain, &e.scratch)
		if err != nil || len(coded) >= len(plain) { // it is all one value, or has no pattern
			coded = plain
		}
		block := binary.LittleEndian.AppendUint32(e.coded[:0], uint32(len(plain)))
		block = binary.LittleEndian.AppendUint32(block, uint32(len(coded)))
		if _, err := e.w.Write(append(block, coded...)); err != nil {
			return n, err
		}
		n += len(plain)
	}
	return n, nil
}

// decoder reads what an encoder wrote.
type decoder struct {
	*coder
	r      io.Reader
	unread []byte
}

var errBadBlock = errors.New("a coded block is malformed")

func (d *decoder) Read(p []byte) (n int, err error) {
	if len(d.unread) == 0 {
		d.unread, err = d.next()
	}
	n = copy(p, d.unread)
	d.unread = d.unread[n:]
	return n, err
}

func (d *decoder) next() ([]byte, error) {
	if _, err := io.ReadFull(d.r, d.coded[:blockHeader]); err != nil {
		return nil, err
	}
	size, codedSize := binary.LittleEndian.Uint32(d.coded[:]), binary.LittleEndian.Uint32(d.coded[4:])
	if size > codedBlock || codedSize > size || codedSize == 0 {
		return nil, errBadBlock
	}
	coded := d.coded[:codedSize]
	if _, err := io.ReadFull(d.r, coded); err != nil {
		return nil, err
	}
	if codedSize == size {
		return coded, nil
	}
	table, rest, err := huff0.ReadTable(coded, &d.scratch)
	if err != nil {
		return nil, err
	}
	plain, err := table.Decoder().Decompress4X(d.plain[:0:size], rest)
	if err != nil || len(plain) != int(size) {
		return nil, errBadBlock
	}
	return plain, nil
}
