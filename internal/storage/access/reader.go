package access

import (
	"slices"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
)

// Reader is what is known of someone who asks for samples. Knowing less never lets them read more.
type Reader struct {
	api.Caller
	// Projects are some that they are in.
	Projects []string
	// Reached is a time that has surely come.
	Reached time.Time
}

// MayRead reports whether every one of some embargoes lets the reader in.
func (r Reader) MayRead(embargoes ...api.Embargo) bool {
	for _, e := range embargoes {
		if !e.PublicAt(r.Reached) && !r.Owns(e.Owner) && !slices.Contains(r.Projects, e.Project) {
			return false
		}
	}
	return true
}

// Longest returns the access of the embargo that lasts longest.
func Longest(embargoes []api.Embargo) (longest api.Access) {
	for _, e := range embargoes {
		if e.Outlasts(longest) {
			longest = e.Access
		}
	}
	return longest
}

// Closure is the time, in microseconds, of a restore with loss after which the cluster has not been reopened, or else 0.
// That may have forgotten that a signal was made private, or that a user left a project, and nothing shows which.
type Closure int64

// Spares reports whether embargoes alone decide if a caller may read a version. In a closed cluster that is so only
// for their own recordings, and for the results, extracts and joins that they have made since.
func (c Closure) Spares(caller api.Caller, sig api.Signal) bool {
	if c == 0 || caller.Admin {
		return true
	}
	recording := !sig.IsFinding() && sig.IsJoin() == sig.IsAmendment()
	madeSince := sig.Created.UnixMicro() > int64(c) && sig.RunBy == "" && (sig.Made == nil || sig.Maker == caller.Name)
	return caller.Name == sig.Owner && (recording || madeSince)
}
