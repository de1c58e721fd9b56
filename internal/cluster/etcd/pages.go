package etcd

import (
	"bytes"
	"encoding/binary"

	"go.etcd.io/bbolt"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
)

// A page of bbolt's is a header, then an element for each key, then each key followed by its value.
//
//	header:           number (8 bytes), kind (2), count of elements (2), count of further pages that it covers (4)
//	branch's element: distance to its key (4), key's length (4), child's number (8)
//	leaf's element:   flags (4), distance to its key (4), key's length (4), value's length (4)
//	bucket's value:   root's number (8), sequence (8), and the root itself if its number is 0
const (
	headerBytes, elementBytes, bucketBytes = 16, 16, 16

	branchPage, leafPage = 1, 2
	bucketFlag           = 1
)

// checkPages fails if the structure of a database's file is not as bbolt writes it. Such a file may read
// well where it is in use, but a member that is sent a copy could not open it.
//
// It takes time in proportion to the file, where bbolt's own check takes minutes and gigabytes for some rot, and can't run beside a writer.
func checkPages(tx *bbolt.Tx) error {
	w := pageWalk{file: mappedFile(tx), pageBytes: uint64(tx.DB().Info().PageSize)}
	w.used = make([]bool, uint64(len(w.file))/w.pageBytes)
	return w.visit(uint64(tx.Cursor().Bucket().Root()), &keyOrder{})
}

type pageWalk struct {
	file      []byte
	pageBytes uint64
	used      []bool // by page
}

// visit checks a page and all that are under it.
func (w *pageWalk) visit(number uint64, order *keyOrder) error {
	if number >= uint64(len(w.used)) {
		return errs.Corrupt.Errorf("it has no page %d", number)
	}
	page := w.file[number*w.pageBytes:]
	end := number + 1 + uint64(binary.NativeEndian.Uint32(page[12:]))
	if binary.NativeEndian.Uint64(page) != number || end > uint64(len(w.used)) {
		return errs.Corrupt.Errorf("page %d has a corrupt header", number)
	}
	for i := number; i < end; i++ {
		if w.used[i] {
			return errs.Corrupt.Errorf("page %d is used twice", i)
		}
		w.used[i] = true
	}
	spare, err := w.visitElements(page[:(end-number)*w.pageBytes], order)
	if err == nil && spare >= w.pageBytes {
		return errs.Corrupt.Errorf("page %d is longer than its contents", number)
	}
	return err
}

// visitElements returns how many bytes at the end of the page are unused.
func (w *pageWalk) visitElements(page []byte, order *keyOrder) (spare uint64, err error) {
	if len(page) < headerBytes {
		return 0, errs.Corrupt.Errorf("a bucket is cut short")
	}
	word := func(at uint64) uint64 { return uint64(binary.NativeEndian.Uint32(page[at:])) }
	kind, count, size := binary.NativeEndian.Uint16(page[8:]), uint64(binary.NativeEndian.Uint16(page[10:])), uint64(len(page))
	next := headerBytes + count*elementBytes // where the next key must begin
	if kind != branchPage && kind != leafPage || next > size {
		return 0, errs.Corrupt.Errorf("a page has a corrupt header")
	}
	for i := range count {
		at := headerBytes + i*elementBytes
		flags, distance, keyBytes, valueBytes := word(at), word(at+4), word(at+8), word(at+12)
		if kind == branchPage {
			flags, distance, keyBytes, valueBytes = 0, word(at), word(at+4), 0
		}
		key, value := next, next+keyBytes
		if next = value + valueBytes; at+distance != key || next > size || !order.admits(page[key:value], kind) {
			return 0, errs.Corrupt.Errorf("a page has a key out of place")
		}
		if kind == branchPage {
			err = w.visit(binary.NativeEndian.Uint64(page[at+8:]), order)
		} else if flags&bucketFlag != 0 {
			err = w.visitBucket(page[value:next])
		}
		if err != nil {
			return 0, err
		}
	}
	return size - next, nil
}

func (w *pageWalk) visitBucket(value []byte) error {
	if len(value) < bucketBytes {
		return errs.Corrupt.Errorf("a bucket is cut short")
	}
	if root := binary.NativeEndian.Uint64(value); root != 0 {
		return w.visit(root, &keyOrder{})
	}
	spare, err := w.visitElements(value[bucketBytes:], &keyOrder{})
	if err == nil && spare > 0 {
		return errs.Corrupt.Errorf("a bucket is longer than its contents")
	}
	return err
}

// keyOrder follows a bucket's keys in the order of a walk. They rise, but a branch's key may be repeated by the first under it.
type keyOrder struct {
	last      []byte
	mayRepeat bool
}

func (o *keyOrder) admits(key []byte, kind uint16) bool {
	step := bytes.Compare(key, o.last)
	ok := step > 0 || step == 0 && o.mayRepeat
	o.last, o.mayRepeat = key, kind == branchPage
	return ok
}
