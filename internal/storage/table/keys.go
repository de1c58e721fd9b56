package table

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
)

// The catalog's keys. REF is a name, a space and a zero-padded version, so that
// keys sort by name and then by version. OWNER is 16 hexadecimal digits.
const (
	headPrefix    = "table/name/"    // NAME: a head, kept for ever
	versionPrefix = "table/version/" // REF: a version
	batchPrefix   = "table/batch/"   // REF/INDEX: the pieces of a batch of an open ingest
	pinPrefix     = "table/pin/"     // REF/WHO: a reader or a job needs this version
	dropPrefix    = "table/drop/"    // REF: dropped, and to be purged once unpinned
	expiryPrefix  = "table/expiry/"  // TIME/REF: to be dropped then
	trashPrefix   = "table/trash/"   // TIME/REF: a dropped recording, to be purged then
	freeingKey    = "table/freeing"  // the trash has just given up space, which is not yet free
	livePrefix    = "table/live/"    // OWNER: a writer that may yet publish files
	usePrefix     = "table/use/"     // OWNER/REF: this version has files of that owner, so many on each node
	unusedPrefix  = "table/unused/"  // TIME/RANDOM: owners some of whose files are now unused
	sweepPrefix   = "table/sweep/"   // TIME/RANDOM: those of one tick together, which every node follows
	hurtPrefix    = "table/hurt/"    // REF: known to lack a copy
	auditPrefix   = "table/audit/"   // NODE: its files must be compared with the catalog
	fullPrefix    = "table/full/"    // SEGMENT: its disk is full
	epochKey      = "table/epoch"    // rewritten before each audit
)

func refKey(prefix string, r signal.Ref) string {
	return fmt.Sprintf("%s%s %012d", prefix, r.Name, r.Version)
}

// refIn returns the REF that ends a key.
func refIn(key string) signal.Ref {
	name, number, _ := strings.Cut(key[strings.LastIndexByte(key, '/')+1:], " ")
	version, _ := strconv.ParseInt(number, 10, 64) // refKey wrote it
	return signal.Ref{Name: name, Version: version}
}

// numberIn returns the number that ends a key.
func numberIn(key string) int {
	n, _ := strconv.Atoi(key[strings.LastIndexByte(key, '/')+1:]) // we wrote it
	return n
}

func versionsOf(name string) string { return versionPrefix + name + " " }
func batchesOf(r signal.Ref) string { return refKey(batchPrefix, r) + "/" }
func pinsOf(r signal.Ref) string    { return refKey(pinPrefix, r) + "/" }
func usesOf(owner uint64) string    { return fmt.Sprintf("%s%016x/", usePrefix, owner) }
func liveKey(owner uint64) string   { return fmt.Sprintf("%s%016x", livePrefix, owner) }

func batchKey(r signal.Ref, index int64) string { return fmt.Sprintf("%s%012d", batchesOf(r), index) }

// timeKey starts keys that sort by time.
func timeKey(prefix string, t time.Time) string {
	return fmt.Sprintf("%s%016d/", prefix, t.UnixMilli())
}

func expiryKey(v *version) string { return refKey(timeKey(expiryPrefix, v.Expires), v.Ref()) }

func trashKey(v *version) string { return refKey(timeKey(trashPrefix, v.Expires), v.Ref()) }

// sweepNotice has every node look again at its files of some owners.
func sweepNotice(owners []uint64) catalog.Op { return notice(unusedPrefix, time.Now(), owners) }

func notice(prefix string, at time.Time, owners []uint64) catalog.Op {
	return catalog.PutJSON(timeKey(prefix, at)+strconv.FormatUint(rand.Uint64(), 16), owners)
}
