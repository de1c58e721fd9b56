// Package migration names the changes that releases have made to what is stored. Package upgrade has their steps.
//
// The names are all that the lower layers need to shut out a build which lacks one. Such a build would take what it does
// not understand for garbage. So adding a name here is enough to keep every earlier build out of:
//
//   - a running cluster, since the nodes' protocol includes the Digest;
//   - the catalog, its backups and a node's directory, which list their migrations, for Check;
//   - a segment, whose marker counts them.
package migration

import (
	"fmt"
	"hash/crc32"
	"slices"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
)

// Known is the migrations of this build, in the order of the table in package upgrade. None is ever removed or renamed.
var Known = []string{
	"old-manifests",
	"provenance",
	Holdings,
	"access-records",
	"split-groups",
	"narrow-voltages",
	"searches",
	"further-copies",
	"drained-disks",
	"joins",
	"stripes",
	"whole-stripes",
	"archived-terms",
	"suspects",
	"charges",
	"alternate-gaps",
	"extracts",
	"hidden-responses",
	"last-uses",
	"given-expiries",
	"amended-extracts",
	"pages",
}

// Holdings is the migration until which a segment may have files that its index lacks.
const Holdings = "holdings"

// Digest differs between builds that know different migrations.
func Digest() string {
	return fmt.Sprintf("%08x", crc32.ChecksumIEEE([]byte(strings.Join(Known, " "))))
}

// Check refuses something, such as "the catalog", that has been through a migration which this build lacks.
func Check(what string, names ...string) error {
	for _, name := range names {
		if !slices.Contains(Known, name) {
			return errs.Invalid.Errorf("%s has been through the migration %.60q, which this program does not know: use the later release that made it", what, name)
		}
	}
	return nil
}
