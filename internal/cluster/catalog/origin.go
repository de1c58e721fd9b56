package catalog

import (
	"context"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/trust"
)

// originStamp names the caller's catalog in each call. It is a credentials.PerRPCCredentials.
type originStamp func() (trust.Origin, bool)

func (origin originStamp) GetRequestMetadata(context.Context, ...string) (headers map[string]string, _ error) {
	if origin != nil {
		if o, known := origin(); known {
			headers = map[string]string{trust.OriginHeader: o.String()}
		}
	}
	return headers, nil
}

func (originStamp) RequireTransportSecurity() bool { return false }
