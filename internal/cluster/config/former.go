package config

import (
	"maps"
	"path/filepath"
	"slices"
)

// A former data directory may have the node's latest catalog, if the node's options have changed. It may as well
// be the original's, if the node is a copy. They differ in whether it was this directory of the node that used it.

// unknownUser stands for the node's directory in a record of an earlier release, which may have been copied.
const unknownUser = "?"

// noteDataDir brings the record's DataDirs up to date. It must be called before data's mount is recorded.
func (ds *Disks) noteDataDir(data *survey) (err error) {
	if ds.user, err = filepath.EvalSymlinks(ds.node.Dir); err != nil {
		return err
	}
	if ds.user, err = filepath.Abs(ds.user); err != nil {
		return err
	}
	_, used := ds.record.Mounts[data.path]
	brought := data.path != "" && !used && data.hasLog // so it was copied or moved there
	if ds.record.DataDirs == nil {
		ds.record.DataDirs = map[string]string{}
		for path := range ds.record.Mounts {
			if ds.record.DataDirs[path] = ds.user; brought {
				ds.record.DataDirs[path] = unknownUser
			}
		}
		delete(ds.record.DataDirs, "")
	}
	if brought { // along with the node's directory, if that is elsewhere too
		maps.DeleteFunc(ds.record.DataDirs, func(_, user string) bool { return user != ds.user && user != unknownUser })
	}
	if ds.dataDir = data.path; data.path != "" {
		ds.record.DataDirs[data.path] = ds.user
	}
	return nil
}

// LeftOut returns the node's directories on disks that its options do not name, and that may have its latest catalog.
// The doubtful ones were used before the node's directory was copied or moved. Nothing in either may be changed.
func (ds *Disks) LeftOut() (own, doubtful []string) {
	ds.recording.Lock()
	defer ds.recording.Unlock()
	for _, path := range slices.Sorted(maps.Keys(ds.record.DataDirs)) {
		switch {
		case slices.Contains(ds.given, path):
		case ds.record.DataDirs[path] == ds.user:
			own = append(own, ds.node.Under(path))
		default:
			doubtful = append(doubtful, ds.node.Under(path))
		}
	}
	return own, doubtful
}

// ForgetLeftOut records that no former data directory is needed, so that later starts do not look there.
func (ds *Disks) ForgetLeftOut() error {
	ds.recording.Lock()
	defer ds.recording.Unlock()
	maps.DeleteFunc(ds.record.DataDirs, func(path, _ string) bool { return path != ds.dataDir })
	return ds.save()
}
