package api

import (
	"strings"
	"testing"
	"time"
)

func TestAnExportComesBackUnderTheEmbargoThatStillBinds(t *testing.T) {
	now := time.Date(2028, time.July, 1, 0, 0, 0, 0, time.UTC)
	binding, ended := Access{"P2", Date{now.AddDate(1, 0, 0)}}, Access{"P1", Date{now.AddDate(-1, 0, 0)}}
	sig := Signal{Access: binding, Embargoes: []Embargo{{Access: binding}, {Access: ended}, {Access: Access{"P2", ended.PublicFrom}}}}
	sig.Header = map[string]string{"chirpdb_public_from": "2020-01-01", " Chirpdb public\tfrom": "2020-01-01", "CHIRPDB_PROJECT#": "", "SOURCE": "crab"}
	var r IngestRequest
	if r.Meta.Header = sig.ExportedHeader("here"); len(r.Meta.Header) != 4 {
		t.Errorf("the header is %q", r.Meta.Header)
	}
	early := r
	if err := r.TakeAccess(now); err != nil || r.Access() != binding {
		t.Errorf("it comes back %s: %v", r.Access(), err)
	}
	if err := early.TakeAccess(now.AddDate(-2, 0, 0)); err == nil || !strings.Contains(err.Error(), "P1,P2") {
		t.Errorf("while both bind, it comes back %s: %v", early.Access(), err)
	}
}
