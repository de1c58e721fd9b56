package table

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/member"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

// One health report reads at most maxWalked records, and surveys at most
// maxAssessed versions.
const (
	maxWalked   = 20_000
	maxAssessed = 500
)

// Health says which versions have rows with one copy within reach, or none. With
// every node up and audited it reads no version at all.
func (s *Store) Health(ctx context.Context) (api.StorageHealth, error) {
	roster := s.roster()
	health := api.StorageHealth{
		AtRisk: []api.AtRisk{}, FailedSegments: slices.Sorted(maps.Keys(roster.failed)), FullSegments: slices.Sorted(maps.Keys(roster.full)),
	}
	asked, _, err1 := s.catalog.List(ctx, auditPrefix, catalog.ListOptions{KeysOnly: true})
	hurt, _, err2 := s.catalog.List(ctx, hurtPrefix, catalog.ListOptions{KeysOnly: true, Limit: maxAssessed + 1})
	if err := cmp.Or(err1, err2); err != nil {
		return health, err
	}
	for _, e := range asked {
		health.Auditing = append(health.Auditing, numberIn(e.Key))
	}
	slices.Sort(health.Auditing)
	doubtful := slices.Clone(health.Auditing)
	for node, n := range roster.nodes {
		// A removed node's versions were mended, or marked hurt, by its audit.
		if n.State != member.Removed && (!roster.isLive(node) || len(n.Failed) > 0) {
			doubtful = append(doubtful, node)
		}
	}
	var refs []signal.Ref
	for _, e := range hurt {
		refs = append(refs, refIn(e.Key))
	}
	refs, partial, err := s.addVersionsOn(ctx, refs, doubtful)
	if err != nil {
		return health, err
	}
	health.Partial = partial || len(refs) > maxAssessed
	risks := make([]api.AtRisk, min(len(refs), maxAssessed))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(readWidth)
	for i := range risks {
		group.Go(func() (err error) {
			risks[i], err = s.riskOf(ctx, refs[i])
			return err
		})
	}
	err = group.Wait()
	health.AtRisk = append(health.AtRisk, slices.DeleteFunc(risks, func(r api.AtRisk) bool { return len(r.Nodes) == 0 })...)
	return health, err
}

// addVersionsOn adds to refs the versions that may have a copy on some nodes.
// Partial says that it stopped at one of a report's limits.
func (s *Store) addVersionsOn(ctx context.Context, refs []signal.Ref, nodes []int) (_ []signal.Ref, partial bool, _ error) {
	if len(nodes) == 0 {
		return refs, false, nil
	}
	walked := 0
	for v, err := range s.versions(ctx) {
		if err != nil {
			return nil, false, err
		}
		if walked++; walked > maxWalked || len(refs) > maxAssessed {
			return refs, true, nil
		}
		if !v.Dropped && slices.ContainsFunc(nodes, v.mayUse) && !slices.Contains(refs, v.Ref()) {
			refs = append(refs, v.Ref())
		}
	}
	return refs, false, nil
}

// riskOf surveys a version. Its rows are only as safe as its manifest.
func (s *Store) riskOf(ctx context.Context, ref signal.Ref) (api.AtRisk, error) {
	l, err := s.record(ctx, ref)
	if errors.Is(err, errs.NotFound) || err == nil && l.Dropped {
		return api.AtRisk{}, nil
	} else if err != nil {
		return api.AtRisk{}, err
	}
	var ofManifest api.AtRisk
	if l.Manifest.Size > 0 {
		found, err := s.survey(ctx, []Piece{l.Manifest}, byName, everyNode)
		if err != nil {
			return api.AtRisk{}, err
		}
		ofManifest = assess(ref, []Piece{l.Manifest}, found)
		var m *manifest
		if ofManifest.UnavailableRows == 0 {
			m, _ = s.readManifest(ctx, segment.Background, l.Manifest) // its absence is the finding
		}
		if m == nil {
			return api.AtRisk{Ref: ref, UnavailableRows: l.Rows, Nodes: ofManifest.Nodes}, nil
		}
		l.listed = m.Pieces
	}
	pieces := l.all()
	found, err := s.survey(ctx, pieces, byName, everyNode)
	if err != nil {
		return api.AtRisk{}, err
	}
	risk := assess(ref, pieces, found)
	if len(risk.Nodes) == 0 && len(ofManifest.Nodes) > 0 {
		risk.SingleRows, risk.Nodes = l.Rows, ofManifest.Nodes
	}
	return risk, nil
}
