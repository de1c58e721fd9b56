// Package segment keeps immutable, checksummed files on one disk. It knows
// nothing of signals or of other nodes.
//
// A segment whose disk refuses a write is failed until Probe finds it working
// again. It takes no writes meanwhile, but still tries every read.
//
// No method waits for a disk that is found hung, but for a read or write of a file's data that was
// already under way. That has its caller's memory, so it is the caller who must give it up: see Awake.
//
// # The directory
//
//	segment-N.formatK    the segment's number, and how many migrations its last release knew
//	OWNER-SERIAL         a piece, or a page of a manifest
//	OWNER-SERIAL-WRITER  a hard link to one, for another owner
//	index                an SQLite table of the files, which is made again if it is damaged
//	rotten-*, ruined-*   marks of damaged files
//	probe-*              the mark of the last start
//	migrated-*           the mark of each migration
//	sorted-*             the mark of a search after a restore
//
// Each part of a file's name is 16 hexadecimal digits. The owner is the job, ingest or move that wrote it.
// Files on their way to lost+found have the owner ffffffffffffffff.
//
// # A file
//
// Numbers are little-endian. A file has, in order:
//
//  1. Its data. A piece's are its rows in order of stream, each starting on a byte.
//  2. An XXH3 of each 16 KiB page, in 8 bytes, seeded with the file's first name and the page's number.
//  3. The data's size in 8 bytes, then "chirpdb" and the byte 1.
//  4. 4,096 zeros.
//  5. Two pages of Reed-Solomon parity over GF(256) for each set of 128 pages: their sum, and their sum
//     weighted by 1, 2, 3 and so on. Each is as long as the set's first page.
//  6. The checksums again.
//  7. The size again, then "chirpdb" and the byte 2.
//
// An old file may end after its third part, and the scrubber adds the rest.
package segment
