package trust

import (
	"fmt"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
)

// Origin tells a catalog from another that was founded with the same certificates, as happens if most
// of a cluster's first nodes are set up afresh. Every caller that knows one names it, in OriginHeader.
//
// Invariant: whoever has known one catalog is answered by no other, unless an administrator has since restored that one.
type Origin struct {
	// Founding is a random number from the catalog's first start, or 0.
	Founding uint64
	// Restored is the incarnation of the last restore with loss, or 0.
	Restored uint64
}

// OriginHeader has the caller's Origin in a request, and the node's in a reply.
const OriginHeader = "Chirpdb-Origin"

// ErrTwoCatalogs refuses a caller of another Origin. Another node may have the caller's own.
var ErrTwoCatalogs = errs.Unavailable.Errorf("this node belongs to another catalog than the caller has known, since some nodes were set up afresh " +
	`while the rest were out of reach: see "Two catalogs" in docs/catalog.md`)

func (o Origin) String() string { return fmt.Sprintf("%d-%d", o.Founding, o.Restored) }

// ParseOrigin undoes String.
func ParseOrigin(text string) (o Origin, ok bool) {
	_, err := fmt.Sscanf(text, "%d-%d", &o.Founding, &o.Restored)
	return o, err == nil
}

// Serves reports whether this catalog may answer a caller that has known another, or the same.
func (o Origin) Serves(caller Origin) bool {
	return o.Founding == caller.Founding || o.Restored > caller.Restored
}

// Admit is Serves for an OriginHeader, which is empty if the caller knows no catalog yet.
func (o Origin) Admit(header string) error {
	if caller, known := ParseOrigin(header); known && !o.Serves(caller) {
		return ErrTwoCatalogs
	}
	return nil
}

// SetOrigin records which catalog this party belongs to.
func (id *Identity) SetOrigin(o Origin) { id.origin.Store(&o) }

// Origin returns the catalog that this party belongs to, if it knows one.
func (id *Identity) Origin() (_ Origin, known bool) {
	if o := id.origin.Load(); o != nil {
		return *o, true
	}
	return Origin{}, false
}
