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
