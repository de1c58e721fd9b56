package host

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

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
	backupFile = "backup.gz"
	// reachedFile has the backup's revision, and restoreFile the leave to lose commits. Both go once the catalog runs.
	reachedFile = "reached.json"
	restoreFile = "restore.json"
)

// givenUpGenerations is how many generations of a node's certificates a restore withdraws, from the latest that it knows of.
// It matters only if that is ahead of the nodes' clocks, by which the restore withdraws the rest as it runs.
const givenUpGenerations = 16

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
	// Issued has the generation of each node's newest certificate, if the cluster's directory is at hand.
	Issued map[int]int
	// Removed has the nodes that the cluster's directory knows to be removed, each with the time if it has that.
	Removed map[int]time.Time
	// LastNode is the highest number that a node has had, or 0 if the administrator has not said.
	LastNode int
	// Joined says that the node has run with its present settings, and so has noted the nodes added since.
	Joined bool
}

// reached is what reachedFile holds.
type reached struct {
	Revision int64 `json:"revision"`
}

// Restore leaves a backup on a stopped node, and with AcceptLoss the leave to use it. That is used only
// if the catalog cannot recover from logs as late as the backup. Nothing changes unless the whole request is sound.
func Restore(cfg Config, cluster string, req RestoreRequest) (info catalog.BackupInfo, err error) {
	order := recovery.Restore{Users: req.Users, Without: map[int]int{}, Removed: req.Removed}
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
	switch {
	case req.Backup != nil:
		info, err = keepBackup(cfg, cluster, req, &order)
	case len(req.Users) == 0:
		err = errs.Invalid.Errorf("name with --users those whose credentials are still good, or give --users '%s' for all", user.Everyone)
	default:
		err = chooseAwaited(cfg, cfg.known(), req, &order)
	}
	if err != nil {
		return info, err
	}
	order.Revision = info.Revision
	if err := errors.Join(dropRestore(cfg.Dir), writeChecked(cfg.Dir, reachedFile, reached{info.Revision})); err != nil || !req.AcceptLoss {
		return info, err
	}
	return info, writeChecked(cfg.Dir, restoreFile, order)
}

func writeChecked(dir, name string, v any) error {
	text, err := checkedJSON(v)
	if err != nil {
		return err
	}
	return disk.WriteFile(filepath.Join(dir, name), text)
}

// chooseAwaited has an order wait for some nodes and any later ones, but for those that the request gives up.
func chooseAwaited(cfg Config, nodes []member.Node, req RestoreRequest, order *recovery.Restore) error {
	roster := cfg.readRoster()
	if remembers := req.Joined || roster.Version > 0 || len(cfg.known()) > len(cfg.Nodes); req.AcceptLoss && !remembers && req.LastNode == 0 {
		return errs.Invalid.Errorf("node %d has lost its records, and knows only of nodes 0 to %d. Any that were added later may have logs that would lose nothing: "+
			"name the cluster's directory with --cluster, or give the highest number that a node has had with --last-node", cfg.Node, len(nodes)-1)
	}
	for id := len(nodes); id <= req.LastNode; id++ {
		nodes = append(nodes, member.Node{ID: id, State: member.Active}) // it gives its address when it calls
	}
	for _, node := range req.Without {
		if node < 0 || node >= len(nodes) || node == cfg.Node {
			return errs.Invalid.Errorf("--without takes nodes from 0 to %d, other than node %d, on which this runs", len(nodes)-1, cfg.Node)
		}
		latest := max(nodes[node].Generation, roster.Withdrawn[node], req.Issued[node])
		order.Without[node] = min(latest, trust.Forever-givenUpGenerations) + givenUpGenerations
	}
	for _, n := range nodes {
		if n.State != member.Removed {
			order.Seats = append(order.Seats, seatOf(n))
		}
	}
	return nil
}

// keepBackup copies the backup into the node's directory, if a restore could use all of it. It fills in what the order takes from the backup.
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
	var nodes []member.Node
	order.Admins = map[string][]byte{}
	known := cfg.known()
	for e, err := range member.Amend(user.Sift(entries, req.Users, false), known, cfg.Node) {
		if err != nil {
			return info, err
		}
		if n, ok := member.NodeIn(e); ok {
			if n.ID < len(known) && known[n.ID].State == member.Removed {
				n.State = member.Removed // the catalog only drains it, but it is not waited for
			}
			if nodes = append(nodes, n); n.State == member.Removed { // an old roster may still list it
				order.Without[n.ID] = n.Generation + 1
			}
		} else if user.IsAdmin(e) && !slices.Contains(req.Users, user.Everyone) {
			order.Admins[e.Key] = e.Value
		}
	}
	if err := chooseAwaited(cfg, nodes, req, order); err != nil {
		return info, err
	}
	return info, errors.Join(file.CloseAtomicallyReplace(), disk.SyncDir(cfg.Dir))
}

// readRestore returns what Restore left: the backup's revision or 0, and the leave to lose commits or nil.
func readRestore(dir string) (backup int64, order *recovery.Restore, _ error) {
	var left reached
	for name, v := range map[string]any{reachedFile: &left, restoreFile: &order} {
		if err := readChecked(filepath.Join(dir, name), v); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return 0, nil, errs.Corrupt.Errorf("%s in %s is unreadable (%w): run `chirpdb catalog restore` again", name, dir, err)
		}
	}
	if order != nil {
		return order.Revision, order, nil
	}
	return left.Revision, nil, nil
}

func dropRestore(dir string) error {
	return errors.Join(os.RemoveAll(filepath.Join(dir, restoreFile)), os.RemoveAll(filepath.Join(dir, reachedFile)), disk.SyncDir(dir))
}
