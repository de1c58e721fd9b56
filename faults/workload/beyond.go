package workload

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/faults/history"
	"github.com/kestrel-ridge/chirpdb/internal/api"
)

// ExpectRowsUnavailable is called while two nodes are down. If any version has
// rows on just those, checking it must fail with an error that names it and them.
func (w *Workload) ExpectRowsUnavailable(down []int) {
	w.Await(history.Clear, func() error {
		health, err := w.admin.Health(w.life)
		if err != nil {
			return err
		}
		if slices.ContainsFunc(down, func(node int) bool { return health.Nodes[node].Up }) {
			return fmt.Errorf("nodes %v are not all shown as down", down)
		}
		i := slices.IndexFunc(health.AtRisk, func(r api.AtRisk) bool { return r.UnavailableRows > 0 })
		if i < 0 {
			return nil
		}
		ref := health.AtRisk[i].Ref
		_, err = w.admin.Check(w.life, ref.String())
		return expect(err, ref.String(), fmt.Sprint("node ", down[0]), fmt.Sprint("node ", down[1]))
	})
}

// ExpectCatalogUnavailable is called while most of the catalog's members are
// down. A read must then fail, with an error that names the catalog.
func (w *Workload) ExpectCatalogUnavailable() {
	_, err := w.admin.Info(w.life, w.prefix)
	if err := expect(err, "catalog"); err != nil && !w.Aborted() {
		w.log.Miss(history.Clear, "with no majority of the catalog, %v", err)
	}
}

func expect(err error, names ...string) error {
	if !errors.Is(err, client.ErrUnavailable) || slices.ContainsFunc(names, func(name string) bool { return !strings.Contains(err.Error(), name) }) {
		return fmt.Errorf("the answer should say that %q is unavailable, and is: %w", names, err)
	}
	return nil
}
