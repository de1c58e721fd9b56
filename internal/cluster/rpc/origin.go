package rpc

import (
	"net/http"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs/httperr"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/trust"
)

// SameOrigin keeps from a handler the callers that belong to another catalog. A node that knows none yet refuses nobody.
func SameOrigin(id *trust.Identity, handler http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if own, known := id.Origin(); known {
			if err := own.Admit(r.Header.Get(trust.OriginHeader)); err != nil {
				httperr.Write(w, err)
				return
			}
		}
		stampOrigin(id, w.Header())
		handler.ServeHTTP(w, r)
	}
}

func stampOrigin(id *trust.Identity, header http.Header) {
	if own, known := id.Origin(); known {
		header.Set(trust.OriginHeader, own.String())
	}
}
