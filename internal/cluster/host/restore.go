package host

import (
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"

	"github.com/kestrel-ridge/chirpdb/internal/base/disk"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/member"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/recovery"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/trust"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/user"
)

// What a restore leaves in the node's directory.
const (
	backupFile  = "backup.gz"
	restoreFile = "restore.json"
)

// RestoreRequest is what an administrator asks of a restore.
type RestoreRequest struct {
	// Backup may be nil. One that an earlier request left is then used, if there is one.
	Backup io.Reader
	// Users names the accounts to keep.
	Users []string
	// AcceptLoss lets the catalog start without commits that no surviving log or backup holds.
	AcceptLoss bool
	// Without lists the nodes not to wait for. Their certificates are withdrawn.
	Without []int
}

// Restore leaves a backup on a stopped node, and with AcceptLoss the leave to use it. That is
// used only if the catalog cannot recover from its logs. Nothing changes unless the whole request is sound.
func Restore(cfg Config, cluster string, req RestoreRequest) (info catalog.BackupInfo, err error) {
	order := recovery.Restore{Users: req.Users, Without: map[int]int{}}
	known, withdrawn := cfg.known(), cfg.readRoster().Withdrawn
	for _, node := range req.Without {
		if node < 0 || node >= len(known) || node == cfg.Node {
			return info, errs.Invalid.Errorf("--without takes nodes from 0 to %d, other than node %d, on which this runs", len(known)-1, cfg.Node)
		}
		order.Without[node] = min(max(known[node].Generation, withdrawn[node])+1, trust.Forever)
	}
	if err := disk.MkdirAll(cfg.Dir, 0o700); err != nil {
		return info, err
	}
	if req.Backup == nil {
		left, err := os.Open(filepath.Join(cfg.Dir, backupFile))
		if err == nil {
			defer left.Close()
			req.Backup = left
		} else if !errors.Is(err, fs.ErrNotExist) {
			return info, err
		}
	}
	if req.Backup != nil {
		info, err = keepBackup(cfg, cluster, req, &order)
	} else if len(req.Users) == 0 {
		err = errs.Invalid.Errorf("name with --users those whose credentials are still good, or give --users '%s' for all", user.Everyone)
	}
	if err != nil {
		return info, err
	}
	if !req.AcceptLoss {
		return info, dropRestore(cfg.Dir)
	}
	order.Revision = info.Revision
	text, err := json.Marshal(order)
	if err != nil {
		return info, err
	}
	return info, disk.WriteFile(filepath.Join(cfg.Dir, restoreFile), text)
}

// keepBackup copies the backup into the node's directory, if a restore could use all of it.
// The order gives up the nodes that have been removed, which an old roster may still list.
func keepBackup(cfg Config, cluster string, req RestoreRequest, order *recovery.Restore) (catalog.BackupInfo, error) {
	file, err := renameio.NewPendingFile(filepath.Join(cfg.Dir, backupFile), renameio.WithStaticPermissions(0o600))
	if err != nil {
		return catalog.BackupInfo{}, err
	}
	defer file.Cleanup() //nolint:errcheck // it only removes a temporary file
	info, entries, err := catalog.ReadBackup(io.TeeReader(req.Backup, file))
	if err != nil {
		return info, err
	}
	if info.Cluster != cluster {
		return info, errs.Invalid.Errorf("the backup is of cluster %s, and this node belongs to cluster %s", info.Cluster, cluster)
	}
	for e, err := range member.Amend(user.Sift(entries, req.Users, false), cfg.known(), cfg.Node) {
		if err != nil {
			return info, err
		}
		if n, ok := member.RemovedIn(e); ok {
			order.Without[n.ID] = max(order.Without[n.ID], n.Generation+1)
		}
	}
	return info, errors.Join(file.CloseAtomicallyReplace(), disk.SyncDir(cfg.Dir))
}

// readRestore returns the leave that Restore left, or nil.
func readRestore(dir string) (order *recovery.Restore, err error) {
	text, err := os.ReadFile(filepath.Join(dir, restoreFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err == nil {
		err = json.Unmarshal(text, &order)
	}
	if err != nil {
		return nil, errs.Corrupt.Errorf("%s in %s is unreadable (%w): run `chirpdb catalog restore` again", restoreFile, dir, err)
	}
	return order, nil
}

func dropRestore(dir string) error {
	return errors.Join(os.RemoveAll(filepath.Join(dir, restoreFile)), disk.SyncDir(dir))
}
