package table

import (
	"encoding/binary"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
)

// tallies is the value of a use key: for each node, 16 bits that count its files.
// It lets a node see that it holds nothing spare without fetching the manifest.
type tallies []byte

// sharedBit marks a count of files that other versions may have too, as appends do.
const sharedBit = 1 << 15

func (t tallies) of(node int) (files int, shared bool) {
	if len(t) < 2*node+2 {
		return 0, false
	}
	n := binary.LittleEndian.Uint16(t[2*node:])
	return int(n &^ sharedBit), n&sharedBit != 0
}

// add counts a file. A count that stops short only makes its node fetch the manifest.
func (t tallies) add(node int, shared bool) tallies {
	files, _ := t.of(node)
	n := uint16(min(files+1, sharedBit-1))
	if shared {
		n |= sharedBit
	}
	t = extend(t, 2*node+2)
	binary.LittleEndian.PutUint16(t[2*node:], n)
	return t
}

// accountedFor reports whether a node has just as many files as are in use: by one version,
// or by all together. A lost file can hide a spare one, until its repair changes the count.
func accountedFor(held []Copy, uses []catalog.Entry) bool {
	together := 0
	for _, use := range uses {
		files, shared := tallies(use.Value).of(held[0].Node)
		if files == len(held) {
			return true
		}
		if !shared {
			together += files
		}
	}
	return together == len(held)
}
