package access

import (
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
)

func TestAReaderMustBeLetInByEveryEmbargo(t *testing.T) {
	now := time.Date(2028, time.July, 1, 0, 0, 0, 0, time.UTC)
	ann := Reader{api.Caller{Name: "ann"}, []string{"hers"}, now}
	embargo := func(owner, project string, from time.Time) api.Embargo {
		return api.Embargo{Owner: owner, Access: api.Access{Project: project, PublicFrom: api.Date{Time: from}}}
	}
	letsAnnIn := map[api.Embargo]bool{
		embargo("bob", "", time.Time{}):            true,
		embargo("bob", "hers", time.Time{}):        true,
		embargo("bob", "his", now):                 true,
		embargo("ann", api.OwnerOnly, time.Time{}): true,
		embargo("bob", "his", now.Add(1)):          false,
		embargo("bob", "his", time.Time{}):         false,
		embargo("", api.OwnerOnly, time.Time{}):    false,
	}
	for a, first := range letsAnnIn {
		for b, second := range letsAnnIn {
			if got := ann.MayRead(a, b); got != (first && second) {
				t.Errorf("ann may read under %+v and %+v: %t", a, b, got)
			}
			if (Reader{Caller: ann.Caller}).MayRead(a, b) && !ann.MayRead(a, b) {
				t.Errorf("knowing less of ann lets her read under %+v and %+v", a, b)
			}
			if !(Reader{Caller: api.Caller{Admin: true}}).MayRead(a, b) {
				t.Errorf("%+v and %+v keep out an administrator", a, b)
			}
		}
	}
}
