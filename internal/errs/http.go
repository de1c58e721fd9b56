package errs

import (
	"encoding/json"
	"io"
	"math"
	"net/http"
	"strconv"
)

var statuses = map[Kind]int{
	Invalid:     http.StatusBadRequest,
	NotFound:    http.StatusNotFound,
	Exists:      http.StatusConflict,
	Denied:      http.StatusForbidden,
	Conflict:    http.StatusConflict,
	Unavailable: http.StatusServiceUnavailable,
	Overloaded:  http.StatusTooManyRequests,
	Cancelled:   http.StatusGone,
}

// Write answers an HTTP request with err.
func Write(w http.ResponseWriter, err error) {
	e := From(err)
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
	var e Error
	if json.NewDecoder(io.LimitReader(r.Body, 1<<20)).Decode(&e) != nil || e.Kind == "" {
		return Unavailable.Errorf("%s answered %s", r.Request.URL.Host, r.Status)
	}
	return &e
}
