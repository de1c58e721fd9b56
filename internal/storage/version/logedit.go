package version

import (
	"context"
	"maps"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/user"
)

// logEdit is one transaction's changes to the log of embargoes. Commit them while end is the same.
type logEdit struct {
	log     *embargoLog
	end     catalog.Entry
	last    int64 // the number that end holds
	changed map[string]loggedEmbargo
}

func (s *Store) editLog(ctx context.Context) (*logEdit, error) {
	end, err := s.Catalog.Get(ctx, lastEmbargoKey)
	if err != nil {
		return nil, err
	}
	last, err := s.catchUp(ctx, end)
	return &logEdit{&s.embargoes, end, last, map[string]loggedEmbargo{}}, err
}

// entry returns a lineage's entry, with the changes so far.
func (edit *logEdit) entry(lineage string) loggedEmbargo {
	if e, ok := edit.changed[lineage]; ok {
		return e
	}
	return edit.log.entry(lineage)
}

func (edit *logEdit) put(e loggedEmbargo) { edit.changed[e.Signal] = e }

// full reports whether further changes should wait for another transaction.
func (edit *logEdit) full() bool { return len(edit.changed) >= 500 }

func (edit *logEdit) ops() (ops []catalog.Op) {
	last := edit.last
	for _, lineage := range slices.Sorted(maps.Keys(edit.changed)) {
		last++
		ops = append(ops, catalog.PutJSON(embargoKey(last), edit.changed[lineage]))
		// The node's copy may be ahead of end, and then the transaction will fail.
		if replaced := edit.log.entry(lineage).number; replaced != 0 && replaced <= edit.last {
			ops = append(ops, catalog.Delete(embargoKey(replaced)))
		}
	}
	owners := map[string]bool{}
	for _, e := range edit.changed {
		if e.Project != "" && !owners[e.Owner] {
			ops, owners[e.Owner] = append(ops, user.Entrust(e.Owner)), true
		}
	}
	if last > edit.last {
		ops = append(ops, catalog.PutJSON(lastEmbargoKey, last))
	}
	return ops
}
