// Package upgrade brings what earlier releases stored up to date. It is the only package that knows their formats.
//
// The table lists the migrations. One elected node runs those that the catalog lacks, while every node keeps its gate shut: it serves
// only administration, and runs no job, repair or collection. So a migration has the catalog to itself, and no other code sees a record
// that has not been migrated. A restored catalog goes through the same gate.
package upgrade

import (
	"context"

	"github.com/kestrel-ridge/chirpdb/internal/base/migration"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

// Migration is one change to what is stored. Its steps are optional: the name alone shuts out earlier builds.
// A step may be cut short anywhere, and is then run again from its start, so it must skip what it has done.
type Migration struct {
	// Name must also be in migration.Known.
	Name string
	// Catalog runs on one node, behind the gate. It writes through commit or rewrite. It must not depend on any
	// one node or disk, since the gate stays shut until it succeeds.
	Catalog func(*Upgrader, context.Context) error
	// Disk runs on each segment, after every Catalog step and before its node's gate opens.
	// If the disk is away or the step fails, the gate opens all the same, and the step is run when it can be.
	Disk func(*Upgrader, context.Context, *segment.Segment) error
}

// table is every migration, in the order in which they run.
var table = []Migration{
	{Name: "old-manifests", Catalog: (*Upgrader).listUnconverted},
	{Name: "provenance", Catalog: (*Upgrader).completeAll},
	{Name: migration.Holdings, Catalog: (*Upgrader).holdEverything, Disk: (*Upgrader).emptyLostDirectory},
	{Name: "access-records", Catalog: (*Upgrader).giveAccessRecords},
	// An earlier build would take the place of a part for that of its whole group. The records from before are of whole groups, and serve as they are.
	{Name: "split-groups"},
	// An earlier build would misread voltages that are stored at 16 or 8 bits.
	{Name: "narrow-voltages"},
	// An earlier build could not run a queued search, and would take a table of pulses for samples.
	{Name: "searches"},
	// An earlier build could not read the pages that name further homes, and would delete those copies. The files from before gain theirs in the background.
	{Name: "further-copies"},
	// An earlier build would fill a disk that is being drained.
	{Name: "drained-disks"},
	// An earlier build would find no rows in a join, and would purge its members. It would run a queued job without its other pulsars, --turns, --so-far or --rm.
	{Name: "joins"},
	// An earlier build could not read the pages that list stripes, and would take a stripe's files for copies of each other.
	{Name: "stripes"},
	// An earlier build would forget the proofs of holdings, and could again list part of a stripe.
	{Name: "whole-stripes", Catalog: (*Upgrader).doubtStripes},
	{Name: "archived-terms", Catalog: (*Upgrader).restoreArchivedTerms},
	{Name: "suspects", Catalog: (*Upgrader).settleSources},
	{Name: "charges", Catalog: (*Upgrader).chargeOwners},
	// An earlier build would take a gap in one polarisation for a gap in both.
	{Name: "alternate-gaps"},
	// An earlier build would show everyone a private extract's start, and would free an append to it from its source's embargo.
	// It would also expire a version by a timer that has been called off.
	{Name: "extracts"},
	// An earlier build would also show everyone a private start, and would drop a result with the first of its labels.
	{Name: "hidden-responses", Catalog: (*Upgrader).withholdHiddenResponses},
	{Name: "last-uses", Catalog: (*Upgrader).countUpgradeAsUse},
	{Name: "given-expiries", Catalog: (*Upgrader).clearUnaskedExpiries},
	{Name: "amended-extracts", Catalog: (*Upgrader).placeAmendedExtracts},
	// This stays last. Its top pages repeat the records, which must be in today's form by then.
	{Name: "pages", Catalog: (*Upgrader).convertWithinReach},
}
