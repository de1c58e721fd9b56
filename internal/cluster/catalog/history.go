package catalog

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// longestHistory bounds a member's work for one History.
const longestHistory = 2048

// History is what one key has held since some revision.
type History struct {
	// Entries has one for each commit that wrote the key, the latest first. Rev is the revision as of which they were read.
	Page
	// Whole is false if earlier ones are left out, because they are too many or some minutes old.
	Whole bool
}

// History returns the values that a key has been given after a revision, and in the same call the entries of some
// other keys. It goes back no further than a deletion of the key. Its cost to a member grows with those values, and with nothing else.
func (c *Catalog) History(ctx context.Context, key string, after int64, beside ...string) (History, error) {
	page, err := c.fetch(ctx, &pb.RangeRequest{Key: []byte(key), MinModRevision: after + 1, Limit: longestHistory}, beside)
	last := len(page.Entries) - 1
	if last < 0 || page.Entries[last].Rev > after {
		return History{Page: page}, err
	}
	page.Entries = page.Entries[:last]
	return History{Page: page, Whole: true}, nil
}

// AsksHistory reports whether a range is that of a History. Its answer goes back through the key's values, and is whole
// if it ends with one from before MinModRevision, which has revision 0 if the key was absent. etcd's own answer never does.
func AsksHistory(r *pb.RangeRequest) bool {
	return r.GetMinModRevision() > 0 && len(r.GetRangeEnd()) == 0
}
