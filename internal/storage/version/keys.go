package version

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/storage/holding"
)

// The catalog's keys. REF is a name, a space and a zero-padded version, so that keys sort by name
// and then by version. OWNER is 16 hexadecimal digits, and HOLDING is OWNER/INDEX. Package holding has two more.
const (
	headPrefix     = "table/name/"        // NAME: a Head, kept for ever
	RecordPrefix   = "table/version/"     // REF: a Record
	commonPrefix   = "table/common/"      // HOLDING: what the records of a job's results repeat
	tailPrefix     = "table/tail/"        // OWNER/INDEX: the pieces of a batch that is in no leaf yet
	loadPrefix     = "table/load/"        // OWNER/about: what a load is to make
	notePrefix     = "table/note/"        // OWNER/SERIAL: the file of one of an open ingest's notes
	namelessPrefix = "table/nameless/"    // REF: the HoldingID of a nameless holding
	pinPrefix      = "table/pin/"         // REF/WHO: a reader or a job needs this version
	joinedPrefix   = "table/joined/"      // REF/REF: the second is a join that reads the first, whose number it holds
	sourcePrefix   = "table/source/"      // NAME SOURCE/VERSION: that version added a file with no start time
	dropPrefix     = "table/drop/"        // REF: dropped, and to be purged once unpinned
	freedPrefix    = "table/freed/"       // BUCKET: the last owners, of those that end so, to have had a holding deleted
	expiryPrefix   = "table/expiry/"      // TIME/REF: to be dropped then, if its record still says so
	UsedPrefix     = "table/used/"        // REF: when it was last read, or given to a job
	trashPrefix    = "table/trash/"       // TIME/REF: a dropped recording, to be purged then
	trashedPrefix  = "table/trashed/"     // REF: the same recordings in order of name, and any that a large drop meant to put there
	stagingPrefix  = "table/staging/"     // DROP: a large drop's claim, until it is decided
	stagedPrefix   = "table/staged/"      // REF, or NAME ~ for a head: what a large drop changes
	decidedKey     = "table/decided"      // the large drop that has been made, and is not yet settled
	livePrefix     = "table/live/"        // OWNER: a writer that may yet publish files
	unusedPrefix   = "table/unused/"      // TIME/RANDOM: owners some of whose files are now unused
	SweepPrefix    = "table/sweep/"       // TIME/RANDOM: those of one tick together, which every node follows
	DegradedPrefix = "table/hurt/"        // REF: known to lack a copy
	BehindPrefix   = "table/behind/"      // REF: it or a later one may have missed a move of the version that it continues
	UnsealedPrefix = "table/unsealed/"    // REF: an Unsealed, for a recording that is to be sealed, proven or given narrower stripes
	SparePrefix    = "table/spare/"       // TIME/REF: a proven version, whose spare is to be freed then
	excessPrefix   = "table/excess/"      // HOLDING: the bytes that its stripes take beyond two copies
	sealingPrefix  = "table/sealing/"     // NAME RANDOM: some node is sealing versions of that name
	movingPrefix   = "table/moving/"      // NAME RANDOM: some node is moving versions of that name
	groupPrefix    = "table/group/"       // GROUP, with only the start of any range: a placement.Place. None is ever deleted
	movedKey       = "table/moved"        // the GROUPs whose places last changed. Its history has the earlier changes
	quotaPrefix    = "table/quota/"       // USER: the most bytes that their results may take
	spentPrefix    = "table/spent/"       // USER/RANDOM: bytes that their results have taken, or given back
	extentPrefix   = "table/extent/"      // NAME ID: the bytes of a recording's versions together
	waitingPrefix  = "table/waiting/"     // RANDOM: a transaction keeps losing to new epochs
	turnPrefix     = "table/turn/"        // USER/RANDOM: a commit waits for others of that user
	EpochKey       = "table/epoch"        // rewritten with any place, and when a disk may have lost files
	PlacesKey      = EpochKey + "-places" // rewritten with any place, and so seen by a follower of the epoch
)

// RefKey returns a version's key under a prefix.
func RefKey(prefix string, r signal.Ref) string {
	return fmt.Sprintf("%s%s %012d", prefix, r.Name, r.Version)
}

// RefIn returns the REF that ends a key.
func RefIn(key string) signal.Ref {
	name, number, _ := strings.Cut(key[strings.LastIndexByte(key, '/')+1:], " ")
	version, _ := strconv.ParseInt(number, 10, 64) // RefKey wrote it
	return signal.Ref{Name: name, Version: version}
}

// NumberIn returns the number that ends a key.
func NumberIn(key string) int {
	n, _ := strconv.Atoi(key[strings.LastIndexByte(key, '/')+1:]) // we wrote it
	return n
}

func versionsOf(name string) string { return RecordPrefix + name + " " }

func pinsOf(r signal.Ref) string { return RefKey(pinPrefix, r) + "/" }

// timeKey starts keys that sort by time.
func timeKey(prefix string, t time.Time) string {
	return fmt.Sprintf("%s%016d/", prefix, t.UnixMilli())
}

func expiryKey(v *Record) string { return RefKey(timeKey(expiryPrefix, v.Expires), v.Ref()) }

func trashKey(v *Record) string { return RefKey(timeKey(trashPrefix, v.Expires), v.Ref()) }

// SweepNotice has every node look again at its files of some owners.
func SweepNotice(owners []uint64) catalog.Op { return notice(unusedPrefix, time.Now().UTC(), owners) }

func notice(prefix string, at time.Time, owners []uint64) catalog.Op {
	return catalog.PutJSON(timeKey(prefix, at)+strconv.FormatUint(rand.Uint64(), 16), owners)
}

// LiveKey exists while an owner may publish files.
func LiveKey(owner uint64) string { return fmt.Sprintf("%s%016x", livePrefix, owner) }

func holdingsOf(owner uint64) string { return fmt.Sprintf("%s%016x/", holding.Prefix, owner) }

// TailOf is the prefix of an open ingest's batches.
func TailOf(owner uint64) string { return fmt.Sprintf("%s%016x/", tailPrefix, owner) }

func notesOf(owner uint64) string { return fmt.Sprintf("%s%016x/", notePrefix, owner) }

// BatchKey is the key of one of the batches under TailOf.
func BatchKey(owner uint64, index int64) string { return fmt.Sprintf("%s%016d", TailOf(owner), index) }
