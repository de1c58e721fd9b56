// Package httperr carries an error and its kind in an HTTP response. It is apart
// from errs so that the numerical packages are built without net/http.
package httperr

import (
	"encoding/json"
	"io"
	"math"
	"net/http"
	"strconv"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
)

var statuses = map[errs.Kind]int{
	errs.Invalid:     http.StatusBadRequest,
	errs.NotFound:    http.StatusNotFound,
	errs.Exists:      http.StatusConflict,
	errs.Denied:      http.StatusForbidden,
	errs.Conflict:    http.StatusConflict,
	errs.Unavailable: http.StatusServiceUnavailable,
	errs.Overloaded:  http.StatusTooManyRequests,
	errs.Cancelled:   http.StatusGone,
}

// Write answers an HTTP request with err.
func Write(w http.ResponseWriter, err error) {
	e := errs.From(err)
	status, ok := statuses[e.Kind]
	if !ok {
		status = http.StatusInternalServerError
	}
	if e.RetryAfter > 0 {
		w.Header().Set("Retry-After", strconv.Itoa(int(math.Ceil(e.RetryAfter))))
	}
	w.Header().Del("Content-Length")
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(e) // the caller has gone if this fails
}

// Read returns the error that Write put in a response, or nil for a success.
func Read(r *http.Response) error {
	if r.StatusCode < http.StatusMultipleChoices {
		return nil
	}
	var e errs.Error
	if json.NewDecoder(io.LimitReader(r.Body, 1<<20)).Decode(&e) != nil || e.Kind == "" {
		return errs.Unavailable.Errorf("%s answered %s", r.Request.URL.Host, r.Status)
	}
	return &e
}
