package catalog

import (
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"io"
	"iter"
	"strings"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
)

const (
	// OwnPrefix starts the keys that describe the catalog itself. Backups leave them out.
	OwnPrefix = "catalog/"
	// RestoredKey holds the time of the last restore with loss, in microseconds. Every later revision is greater.
	RestoredKey = OwnPrefix + "restored"
	// ClosedKey has the same time, from that restore until an administrator lets users read each other's signals again.
	ClosedKey = OwnPrefix + "closed"
	// IncarnationKey holds the incarnation. It is absent until the first restore.
	IncarnationKey = OwnPrefix + "incarnation"
)

// Incarnation names the catalog's history: it changes at each restore from a backup.
func (c *Catalog) Incarnation(ctx context.Context) (string, error) {
	e, err := c.Get(ctx, IncarnationKey)
	return string(e.Value), err
}

// Lasts reports whether a key outlasts a restore. Pins and claims are fleeting.
func Lasts(key string, fleeting bool) bool { return !fleeting && !strings.HasPrefix(key, OwnPrefix) }

// backupFormat differs from 1 only in its number, which shuts out the releases that do not look for migrations among the keys.
const backupFormat = 2

// BackupInfo is the first line of a backup. A backup is gzipped JSON lines:
// this, one for each key, and an empty object that shows it to be whole.
type BackupInfo struct {
	Format   int       `json:"chirpdb_catalog_backup"`
	Cluster  string    `json:"cluster"`
	Revision int64     `json:"revision"`
	Taken    time.Time `json:"taken"`
	// Really is the true first line of a backup that 0.4.0.dev1 made for an earlier command. ReadBackup returns that in this one's place.
	Really *BackupInfo `json:"really,omitempty"`
}

// hiddenMigrationPrefix stands for MigrationPrefix in such a backup.
const hiddenMigrationPrefix = OwnPrefix + MigrationPrefix

type backupLine struct {
	Key   []byte `json:"key,omitempty"`
	Value []byte `json:"value,omitempty"`
}

// Backup writes the catalog as of one revision, without pins and claims. It writes
// nothing if the catalog is unavailable.
func (c *Catalog) Backup(ctx context.Context, cluster string, w io.Writer) error {
	_, rev, err := c.List(ctx, IncarnationKey, ListOptions{})
	if err != nil {
		return err
	}
	packed, _ := gzip.NewWriterLevel(w, gzip.BestSpeed) // fails only for a bad level
	out := json.NewEncoder(packed)
	info := &BackupInfo{Format: backupFormat, Cluster: cluster, Revision: rev, Taken: time.Now().UTC()}
	if err := out.Encode(info); err != nil {
		return err
	}
	for e, err := range c.All(ctx, "", ListOptions{Rev: rev}) {
		if err == nil && Lasts(e.Key, e.lease != 0) {
			err = out.Encode(backupLine{[]byte(e.Key), e.Value})
		}
		if err != nil {
			return err
		}
	}
	return errors.Join(out.Encode(backupLine{}), packed.Close())
}

// ReadBackup returns a backup's first line, and its keys, which can be read once.
// Only an iteration that ends without an error shows the backup to be sound.
// The key of an unknown migration comes with errs.Invalid, and is the only error after which the keys go on.
func ReadBackup(r io.Reader) (BackupInfo, iter.Seq2[Entry, error], error) {
	var info BackupInfo
	unpacked, err := gzip.NewReader(r)
	in := json.NewDecoder(unpacked)
	if err != nil || in.Decode(&info) != nil || info.Format < 1 {
		return info, nil, errs.Invalid.Errorf("this is not a catalog backup: name a file written by `chirpdb catalog backup`")
	}
	if info.Really != nil {
		info = *info.Really
	}
	if info.Format > backupFormat {
		return info, nil, errs.Invalid.Errorf("the backup has format %d, and this program reads format %d: use the release that wrote it", info.Format, backupFormat)
	}
	return info, func(yield func(Entry, error) bool) {
		var line backupLine
		err := in.Decode(&line)
		for ; err == nil && line.Key != nil; err = in.Decode(&line) {
			key := string(line.Key)
			if name, ok := strings.CutPrefix(key, hiddenMigrationPrefix); ok {
				key = MigrationPrefix + name
			}
			if !yield(Entry{Key: key, Value: line.Value}, checkMigration("the backup", key)) {
				return
			}
			line = backupLine{}
		}
		if err == nil {
			_, err = io.Copy(io.Discard, unpacked) // gzip checks its sum at the end
		}
		if err != nil {
			yield(Entry{}, errs.Corrupt.Errorf("the backup is damaged or cut short (%w): use another", err))
		}
	}, nil
}
