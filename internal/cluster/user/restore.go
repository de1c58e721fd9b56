package user

import (
	"encoding/json"
	"iter"
	"maps"
	"slices"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
)

// Everyone stands for all the users in a backup. It is not a possible name.
const Everyone = "*"

// Sift leaves out of a backup the accounts that are not named. A backup cannot know whose
// credential has been withdrawn since, so somebody must say. A name that it lacks is refused as misspelt, unless
// the names have been checked against another backup: that user has then been removed since.
func Sift(backup iter.Seq2[catalog.Entry, error], keep []string, checked bool) iter.Seq2[catalog.Entry, error] {
	return func(yield func(catalog.Entry, error) bool) {
		var names []string
		admin, everyone := false, slices.Contains(keep, Everyone)
		for e, err := range backup {
			if err == nil && strings.HasPrefix(e.Key, prefix) {
				var a api.Account
				err = json.Unmarshal(e.Value, &a)
				names = append(names, a.Name)
				if err == nil && !slices.Contains(keep, a.Name) && !everyone {
					continue
				}
				admin = admin || a.Admin
			} else if err == nil && strings.HasPrefix(e.Key, projectPrefix) && !everyone {
				e.Value, err = siftMembers(e.Value, keep)
			}
			if !yield(e, err) || err != nil {
				return
			}
		}
		unknown := slices.ContainsFunc(keep, func(name string) bool { return name != Everyone && !slices.Contains(names, name) })
		if !admin || unknown && !checked {
			yield(catalog.Entry{}, errs.Invalid.Errorf("the backup's users are %s: name with --users those whose credentials have not been "+
				"withdrawn since, an administrator among them, or give --users '%s' for all", strings.Join(names, ","), Everyone))
		}
	}
}

// IsAdmin reports whether an entry is an administrator's account.
func IsAdmin(e catalog.Entry) bool {
	var a api.Account
	return strings.HasPrefix(e.Key, prefix) && json.Unmarshal(e.Value, &a) == nil && a.Admin
}

// WithAdmin adds some administrators' records from a backup to those of a later log, if that has none of them.
// Only the backup's can be named to Sift, and somebody must be left to run the cluster. The log shows that
// their credentials have been withdrawn, so they have none until Renew.
func WithAdmin(log iter.Seq2[catalog.Entry, error], admins map[string][]byte) iter.Seq2[catalog.Entry, error] {
	return func(yield func(catalog.Entry, error) bool) {
		found := false
		for e, err := range log {
			if found = found || admins[e.Key] != nil && IsAdmin(e); !yield(e, err) {
				return
			}
		}
		for _, key := range slices.Sorted(maps.Keys(admins)) {
			if found || !yield(withoutCredential(key, admins[key])) {
				return
			}
		}
	}
}

// withoutCredential returns an account that no certificate or password opens.
func withoutCredential(key string, account []byte) (e catalog.Entry, err error) {
	var a api.Account
	if err := json.Unmarshal(account, &a); err != nil {
		return e, err
	}
	a.Serial = ""
	clear(a.Verifier.StoredKey) // it is a hash, and nothing hashes to zeros
	e.Key = key
	e.Value, err = json.Marshal(a)
	return e, err
}

// siftMembers takes the others out of a project, so that whoever is later given one of their names is not a member.
func siftMembers(project []byte, keep []string) ([]byte, error) {
	var p api.Project
	if err := json.Unmarshal(project, &p); err != nil {
		return nil, err
	}
	p.Members = slices.DeleteFunc(p.Members, func(name string) bool { return !slices.Contains(keep, name) })
	return json.Marshal(p)
}
