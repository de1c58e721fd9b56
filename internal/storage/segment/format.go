package segment

import (
	"crypto/subtle"
	"encoding/binary"
	"slices"
	"sort"
	"sync"

	"github.com/klauspost/reedsolomon"
	"github.com/zeebo/xxh3"
)

// A file of version 2 is, in order:
//
//	data
//	sums    a checksum for each page of the data
//	footer  the data's length and magic1
//	gap     a sector of zeros, so that no sector holds both a thing and what would restore it
//	parity  two Reed-Solomon pages for each stripe of 128 pages
//	sums    again
//	footer  the data's length and magic2
//
// A file of version 1 ends with the first footer, so appending makes it one of version 2.
// Checksums are seeded with the file's name and the page's number, so a page
// that is intact but in the wrong place or the wrong file fails too.
const (
	// PageSize is how many bytes one checksum covers, and so the least that damage can cost.
	PageSize   = 16 << 10
	sectorSize = 4096
	sumSize    = 8
	magic1     = "chirpdb\x01"
	magic2     = "chirpdb\x02"
	footerSize = 8 + int64(len(magic1))

	stripePages = 128
	stripeSize  = stripePages * PageSize
	parityPages = 2
	// A run of pages is encoded in one pass, with the sums in registers. It is no part of the format.
	runPages = 8
	runSize  = runPages * PageSize
)

// code makes the first parity page the sum of a stripe's pages in GF(256), and
// the second their sum weighted by 1, 2, 3 and so on. The weights are part of the format.
var code = sync.OnceValue(func() reedsolomon.Encoder { return codeFor(stripePages) })

// codeFor returns the code of a stripe of so many pages. It gives the same parity as code does with zeros for the rest.
func codeFor(count int) reedsolomon.Encoder { return codeFrom(0, count) }

// runCodes give the terms that each run of a stripe adds to its parity, and runTerms has room for those.
var (
	runCodes = sync.OnceValue(func() (codes []reedsolomon.Encoder) {
		for first := 0; first < stripePages; first += runPages {
			codes = append(codes, codeFrom(first, runPages))
		}
		return codes
	})
	runTerms = sync.Pool{New: func() any { return new([parityPages * PageSize]byte) }}
)

// codeFrom returns the code of so many pages of a stripe, from number first on.
func codeFrom(first, count int) reedsolomon.Encoder {
	weights := [][]byte{make([]byte, count), make([]byte, count)}
	for i := range count {
		weights[0][i], weights[1][i] = 1, byte(first+i+1)
	}
	encoder, err := reedsolomon.New(count, parityPages,
		reedsolomon.WithCustomMatrix(weights), reedsolomon.WithMaxGoroutines(1), reedsolomon.WithInversionCache(false))
	if err != nil {
		panic(err) // it takes any count that a stripe can have
	}
	return encoder
}

// layout is the length of a file's data, from which the places of its other parts follow.
type layout int64

func pages(size int64) int64 { return (size + PageSize - 1) / PageSize }

func (l layout) sumsSize() int64     { return pages(int64(l)) * sumSize }
func (l layout) version1Size() int64 { return int64(l) + l.sumsSize() + footerSize }
func (l layout) storedSize() int64   { return l.secondSums() + l.sumsSize() + footerSize }

// parity returns where the parity of the stripe that starts at an offset is, and the
// length of each of its pages, which is that of the stripe's first.
func (l layout) parity(stripe int64) (at, length int64) {
	return l.version1Size() + sectorSize + stripe/stripeSize*parityPages*PageSize, min(int64(l)-stripe, PageSize)
}

func (l layout) secondSums() int64 {
	at, length := l.parity(int64(l) - int64(l)%stripeSize)
	return at + parityPages*length
}

func (l layout) footer(magic string) []byte {
	return append(binary.LittleEndian.AppendUint64(nil, uint64(l)), magic...)
}

// layoutOf finds the length of a file's data from the file's own, and from either of its footers.
func layoutOf(f File, stored int64) layout {
	inverse := func(size func(layout) int64) layout {
		return layout(sort.Search(int(stored), func(n int) bool { return size(layout(n)) >= stored }))
	}
	l := inverse(layout.storedSize)
	ends := func(at int64, magic string) bool {
		found := make([]byte, footerSize)
		_, err := f.ReadAt(found, at-footerSize)
		return err == nil && slices.Equal(found, l.footer(magic))
	}
	if l.storedSize() == stored && (ends(stored, magic2) || ends(l.version1Size(), magic1)) {
		return l
	}
	return inverse(layout.version1Size)
}

// sum returns the checksum of the page at an offset.
func (n Name) sum(page []byte, at int64) uint64 {
	return xxh3.HashSeed(page, n.writer()^(n.Serial+uint64(at/PageSize)*0x9e3779b97f4a7c15))
}

// trailer builds all that follows a file's data.
type trailer struct {
	Bytes  []byte
	name   Name
	layout layout
}

func (l layout) trailerSize() int { return int(l.storedSize() - int64(l)) }

// newTrailer builds one in room, which has trailerSize bytes.
func newTrailer(name Name, l layout, room []byte) trailer {
	clear(room)
	return trailer{room, name, l}
}

// from returns the trailer from an offset in the file.
func (t trailer) from(at int64) []byte { return t.Bytes[at-int64(t.layout):] }

// add takes in whole pages of the data, each once. A page is summed and encoded while it is in cache.
func (t trailer) add(data []byte, at int64) {
	for len(data) > 0 {
		n := min(len(data), PageSize)
		if at%runSize == 0 && len(data) >= runSize {
			n = runSize
		}
		t.addSums(data[:n], at)
		t.addParity(data[:n], at)
		data, at = data[n:], at+int64(n)
	}
}

func (t trailer) addSums(data []byte, at int64) {
	for page := range slices.Chunk(data, PageSize) {
		binary.LittleEndian.PutUint64(t.Bytes[at/PageSize*sumSize:], t.name.sum(page, at))
		at += PageSize
	}
}

// addParity takes one page, or one run. The encoders fail only for pages whose lengths differ.
func (t trailer) addParity(data []byte, at int64) {
	var parity [parityPages][]byte
	start, length := t.layout.parity(at - at%stripeSize)
	for i := range parity {
		parity[i] = t.from(start + int64(i)*length)[:min(len(data), PageSize)]
	}
	if len(data) < runSize {
		_ = code().EncodeIdx(data, int(at%stripeSize/PageSize), parity[:])
		return
	}
	terms := runTerms.Get().(*[parityPages * PageSize]byte)
	defer runTerms.Put(terms)
	shards := slices.AppendSeq(make([][]byte, 0, runPages+parityPages), slices.Chunk(data, PageSize))
	shards = slices.AppendSeq(shards, slices.Chunk(terms[:], PageSize))
	_ = runCodes()[at%stripeSize/runSize].Encode(shards)
	for i, term := range shards[runPages:] {
		subtle.XORBytes(parity[i], parity[i], term)
	}
}

// finish returns the trailer, once all the data has been added.
func (t trailer) finish() []byte {
	l := t.layout
	copy(t.from(l.version1Size()-footerSize), l.footer(magic1))
	copy(t.from(l.secondSums()), t.Bytes[:l.sumsSize()])
	copy(t.from(l.storedSize()-footerSize), l.footer(magic2))
	return t.Bytes
}
