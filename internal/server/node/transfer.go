package node

import (
	"context"
	"io"
	"net/http"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
)

// stallLimit is how long a client may send or take nothing, in the middle of a request or of its reply.
// A transfer that moves has no limit.
const stallLimit = 2 * time.Minute

// body returns the request's body. A failure to read it is the network's, and
// so is worth another attempt.
func (c *call) body() io.Reader { return &patientReader{call: c} }

type patientReader struct {
	*call
	ended error // after which a deadline would end the request itself
}

func (r *patientReader) Read(p []byte) (n int, _ error) {
	if r.ended != nil {
		return 0, r.ended
	}
	control := http.NewResponseController(r.w)
	_ = control.SetReadDeadline(monotonic.Now().Add(stallLimit)) // fails only on a closed connection
	n, r.ended = r.r.Body.Read(p)
	if r.ended == io.EOF { //nolint:errorlint // io.Reader returns it bare
		_ = control.SetReadDeadline(time.Time{})
	} else if r.ended != nil {
		r.ended = errs.Unavailable.Errorf("receiving the request: %s", r.ended.Error())
	}
	return n, r.ended
}

// reply returns the writer of a long reply, which fails as soon as the caller's credential is withdrawn.
func (c *call) reply() io.Writer { return patientWriter{c} }

type patientWriter struct{ *call }

func (w patientWriter) Write(p []byte) (int, error) {
	if w.ctx.Err() != nil {
		return 0, context.Cause(w.ctx)
	}
	control, cut := http.NewResponseController(w.w), make(chan struct{})
	_ = control.SetWriteDeadline(monotonic.Now().Add(stallLimit)) // fails only on a closed connection
	stop := context.AfterFunc(w.ctx, func() {
		defer close(cut)
		_ = control.SetWriteDeadline(monotonic.Now())
	})
	n, err := w.w.Write(p)
	if !stop() {
		<-cut // the connection is the handler's only until it returns
	}
	return n, err
}
