package rpc

import (
	"context"
	"net/http"
	"strconv"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/priority"
)

// dueHeader carries priority.Due from a caller to the handler, in microseconds since 1970.
const dueHeader = "Chirp-Due"

func stampDue(ctx context.Context, header http.Header) {
	if due := priority.Due(ctx); !due.IsZero() {
		header[dueHeader] = []string{strconv.FormatInt(due.UnixMicro(), 10)}
	}
}

func withDue(r *http.Request) *http.Request {
	micros, err := strconv.ParseInt(r.Header.Get(dueHeader), 10, 64)
	if err != nil {
		return r
	}
	return r.WithContext(priority.WithDue(r.Context(), time.UnixMicro(micros)))
}
