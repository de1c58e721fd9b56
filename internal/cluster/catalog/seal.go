package catalog

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"slices"
)

// etcd checksums its log but not its database, so each stored value ends with a checksum of itself and its key.
const sealBytes = 4

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func checksum(key, value []byte) []byte {
	return binary.LittleEndian.AppendUint32(nil, crc32.Update(crc32.Checksum(key, castagnoli), castagnoli, value))
}

// Seal returns a value as it is stored.
func Seal(key, value []byte) []byte { return slices.Concat(value, checksum(key, value)) }

// Intact reports whether a stored value is as Seal made it.
func Intact(key, stored []byte) bool {
	value := Unseal(stored)
	return bytes.Equal(stored[len(value):], checksum(key, value))
}

// Unseal returns a stored value as it was given. It leaves the checking to the members, which can do something about a failure.
func Unseal(stored []byte) []byte { return slices.Clip(stored[:max(len(stored)-sealBytes, 0)]) }
