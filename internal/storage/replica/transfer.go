package replica

import (
	"bufio"
	"cmp"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs/httperr"
	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
	"github.com/kestrel-ridge/chirpdb/internal/base/priority"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/packed"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

// This file moves the bytes of one copy, on this node or another.

const (
	putPath  = "/node/replica/put"
	putQuery = "segment=%d&class=%d&replace=%t&defer=%t&image=%d&crc=%d&file=%s"
	getPath  = "/node/replica/get"
)

// loan is the caller's memory, lent to a read of a local disk. A stalled
// disk can't be interrupted, so the caller takes the memory back instead.
type loan struct {
	mu    sync.Mutex
	parts [][]byte // what is left to fill
}

func (l *loan) Write(p []byte) (n int, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for n < len(p) && len(l.parts) > 0 {
		moved := copy(l.parts[0], p[n:])
		n += moved
		if l.parts[0] = l.parts[0][moved:]; len(l.parts[0]) == 0 {
			l.parts = l.parts[1:]
		}
	}
	if n < len(p) {
		err = io.ErrClosedPipe
	}
	return n, err
}

// unlessEnded returns what op does, or an error once ctx has ended. op may then outlive the call.
func unlessEnded(ctx context.Context, op func() error) error {
	done := make(chan error, 1)
	go func() { done <- op() }()
	select {
	case err := <-done:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// lend runs op on parts until it or ctx ends, and returns what op did not
// reach. It alters the elements of parts.
func lend(ctx context.Context, parts [][]byte, op func(*loan) error) (left [][]byte, err error) {
	l := &loan{parts: parts}
	err = unlessEnded(ctx, func() error { return op(l) })
	l.mu.Lock()
	defer l.mu.Unlock()
	left, l.parts = l.parts, nil
	return left, err
}

func (s *Store) local(id int) (*segment.Segment, error) {
	if seg := s.segments[id]; seg != nil {
		return seg, nil
	}
	return nil, errs.NotFound.Errorf("node %d has no segment %d", s.self, id)
}

// putting says how a copy is to be written.
type putting struct {
	Copy
	class     segment.Class
	replace   bool
	deferSync bool  // as in Target; it is then a job's, and replaces nothing
	imageOf   int64 // as in feed; only with deferSync
	crc       int64 // as in Target, or negative
}

// replace writes one copy durably, in place of any that has its name.
func (s *Store) replace(ctx context.Context, class segment.Class, to Copy, from *source) error {
	_, err := s.put(ctx, putting{Copy: to, class: class, replace: true}, from)
	return err
}

// put writes one copy. It is durable if its receipt is zero.
func (s *Store) put(ctx context.Context, to putting, from *source) (receipt segment.Receipt, _ error) {
	size := int64(len(from.data))
	if to.imageOf, to.crc = from.imageOf, -1; from.crc != nil {
		to.crc = int64(*from.crc)
	}
	if to.Node == s.self {
		var given segment.Receipt // by a write that may outlive the call
		err := unlessEnded(ctx, func() (err error) {
			given, err = s.putLocal(ctx, to, size, from.open(ctx))
			return err
		})
		if err != nil {
			return 0, err
		}
		return given, nil
	}
	path := fmt.Sprintf("%s?"+putQuery, putPath, to.Segment, to.class, to.replace, to.deferSync, to.imageOf, to.crc, to.File)
	reply, err := s.peers.Send(rpc.Hurried(ctx, false), to.Node, http.MethodPut, path, rpc.Body{Size: size, Open: from.open, Whole: from.whole})
	if err != nil {
		return 0, err
	}
	if to.deferSync {
		err = binary.Read(reply, binary.LittleEndian, &receipt)
	}
	return receipt, cmp.Or(err, reply.Close())
}

func (s *Store) putLocal(ctx context.Context, to putting, size int64, r io.Reader) (segment.Receipt, error) {
	seg, err := s.local(to.Segment)
	if err != nil {
		return 0, err
	}
	if to.class == segment.Interactive {
		defer priority.Begin(ctx)()
	}
	if to.crc >= 0 {
		r = segment.Checked{Reader: r, CRC: uint32(to.crc)}
	}
	switch {
	case to.deferSync:
		return seg.WriteResult(ctx, to.File, cmp.Or(to.imageOf, size), r, to.imageOf > 0)
	case to.replace:
		return 0, seg.Replace(ctx, to.class, to.File, size, r)
	}
	return 0, seg.Write(ctx, to.class, to.File, size, r)
}

func (s *Store) servePut(w http.ResponseWriter, r *http.Request) {
	var to putting
	var name string
	_, err := fmt.Sscanf(r.URL.RawQuery, putQuery, &to.Segment, &to.class, &to.replace, &to.deferSync, &to.imageOf, &to.crc, &name)
	if err != nil || to.File.UnmarshalText([]byte(name)) != nil || r.ContentLength <= 0 || to.imageOf != 0 && segment.ImageSize(to.imageOf) != r.ContentLength {
		httperr.Write(w, errs.Invalid.Errorf("malformed write %q", r.URL.RawQuery))
		return
	}
	if receipt, err := s.putLocal(r.Context(), to, r.ContentLength, r.Body); err != nil {
		_, _ = io.Copy(io.Discard, r.Body) // so that the sender hears why, not a reset
		httperr.Write(w, err)
	} else if to.deferSync {
		_ = binary.Write(w, binary.LittleEndian, receipt) // the sender fails without it
	}
}

// selection is the bytes of a piece that hold the samples of a box. Both ends
// of a read work them out, so a request is small however many runs it has.
type selection struct {
	Piece signal.Box  `json:"piece"`
	Size  int64       `json:"size"`
	Bits  int64       `json:"bits"`           // in a sample, unless it is packed
	Form  packed.Form `json:"form,omitempty"` // 0 unless it is
	Want  signal.Box  `json:"want"`
	// From and To narrow the selection to a window of time.
	From int64 `json:"from"`
	To   int64 `json:"to"`
}

// run is samples that are consecutive both in a piece and in the wanted box.
type run struct {
	bytes   segment.Span
	skip    int64 // bits before the first sample, or if packed its index in its row
	to      int64 // index in the wanted box
	samples int64
}

func (sel selection) runs() []run {
	row := slices.Collect(sel.Piece.Clip(sel.From, sel.To).Stretches(sel.Want))
	before := sel.Piece.Index(sel.From)
	first, end := sel.Piece.SharedStreams(sel.Want)
	rowSize, rowLen, wantLen := sel.Size/int64(sel.Piece.Streams), sel.Piece.Len(), sel.Want.Len()
	runs := make([]run, 0, len(row)*(end-first))
	for stream := first; stream < end; stream++ {
		for _, r := range row {
			at := before + r.At
			bit := at * sel.Bits
			from, to, skip := bit/8, (bit+r.N*sel.Bits+7)/8, bit%8
			if sel.Form != 0 {
				from, to = sel.Form.Span(at, at+r.N, rowLen)
				skip = at
			}
			start := int64(stream-sel.Piece.Stream) * rowSize
			runs = append(runs, run{segment.Span{From: start + from, To: start + to}, skip, int64(stream-sel.Want.Stream)*wantLen + r.OtherAt, r.N})
		}
	}
	return runs
}

// byteRange selects plain bytes of a piece.
func byteRange(p Piece, span segment.Span) selection {
	return selection{Blob(p.Size).Box, p.Size, 8, 0, Blob(p.Size).Box, span.From, span.To}
}

type getRequest struct {
	selection
	Copy  Copy          `json:"copy"`
	Class segment.Class `json:"class"`
	// Left is how many bytes to send, from the end: another copy sent the rest.
	Left int64 `json:"left"`
	// Cached asks the node for this piece from its cache, and not for a copy of its own.
	Cached *atHome `json:"cached,omitempty"`
	// Decoded asks it to make this member from the rest of its stripe.
	Decoded *Piece `json:"decoded,omitempty"`
	// Solved asks it for only one range of that, unchecked, and made Without some roles.
	Solved  *Piece `json:"solved,omitempty"`
	Without []int  `json:"without,omitempty"`
}

func (r getRequest) spans() []segment.Span {
	runs := r.runs()
	spans := make([]segment.Span, len(runs))
	i := len(runs)
	for left := r.Left; left > 0 && i > 0; left -= spans[i].To - spans[i].From {
		i--
		spans[i] = segment.Span{From: max(runs[i].bytes.From, runs[i].bytes.To-left), To: runs[i].bytes.To}
	}
	return spans[i:]
}

// get fills parts from some copies on one node, and returns what it did not reach.
func (s *Store) get(ctx context.Context, parts [][]byte, requests ...getRequest) (left [][]byte, err error) {
	node := requests[0].Copy.Node
	if node == s.self {
		return lend(ctx, parts, func(l *loan) error { return s.getLocal(ctx, requests, l) })
	}
	request, err := json.Marshal(requests)
	if err != nil {
		return parts, err
	}
	reply, err := s.peers.Do(rpc.Hurried(ctx, false), node, http.MethodPost, getPath, request) // the reader knows whether it has another copy
	if err != nil {
		return parts, err
	}
	defer reply.Close()
	for ; len(parts) > 0; parts = parts[1:] {
		n, err := io.ReadFull(reply, parts[0])
		if parts[0] = parts[0][n:]; err != nil {
			return parts, err
		}
	}
	return nil, nil
}

func (s *Store) getLocal(ctx context.Context, requests []getRequest, w io.Writer) error {
	if slices.ContainsFunc(requests, func(r getRequest) bool { return r.Class == segment.Interactive }) {
		defer priority.Begin(ctx)()
	}
	began := monotonic.Now()
	for i, r := range requests {
		if i > 0 && time.Since(began) > overlapAfter || len(requests) > 1 && r.Cached != nil && r.Cached.Waits {
			return s.answerOverlapped(ctx, requests[i:], w)
		}
		if err := s.answer(ctx, r, w); err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) answer(ctx context.Context, r getRequest, w io.Writer) error {
	switch {
	case r.Cached != nil:
		return s.getCached(ctx, r, w)
	case r.Decoded != nil:
		return s.getDecoded(ctx, r, w)
	case r.Solved != nil:
		return s.getSolved(ctx, r, w)
	}
	seg, err := s.local(r.Copy.Segment)
	if err != nil {
		return err
	}
	err = seg.Read(ctx, r.Class, r.Copy.File, r.Size, r.spans(), w)
	if errors.Is(err, errs.NotFound) && r.Class != segment.Background && s.Restored.Load() && !seg.Status().Indexing { // a repair must see what is missing
		if links := seg.NamesOf(r.Copy.File, r.Size); len(links) > 0 {
			return seg.Read(ctx, r.Class, links[0], r.Size, r.spans(), w)
		}
	}
	return err
}

var gatherers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, 64<<10) }}

func (s *Store) serveGet(w http.ResponseWriter, r *http.Request) {
	var requests []getRequest
	if err := json.NewDecoder(r.Body).Decode(&requests); err != nil {
		httperr.Write(w, errs.Invalid.Errorf("malformed read: %w", err))
		return
	}
	_, _ = io.Copy(io.Discard, r.Body) // only then does net/http notice a caller that leaves
	var size, runs int64
	var class segment.Class
	for _, request := range requests {
		size, runs, class = size+request.Left, runs+request.mostRuns(), request.Class
	}
	release, err := reserveRuns(r.Context(), s.servedRuns, class, runs)
	if err != nil {
		httperr.Write(w, err)
		return
	}
	defer release()
	sent := &noting{w: priority.Sender(r.Context(), w)}
	out := gatherers.Get().(*bufio.Writer) // joins short runs into one TLS record
	defer gatherers.Put(out)
	w.Header().Set("Content-Length", strconv.FormatInt(size, 10))
	out.Reset(sent)
	err = s.getLocal(r.Context(), requests, out)
	if err = cmp.Or(err, out.Flush()); err != nil && sent.bytes == 0 { // later, the short body tells the caller
		httperr.Write(w, err)
	}
}

// noting counts the bytes that have been given to be written.
type noting struct {
	w     io.Writer
	bytes int64
}

func (n *noting) Write(p []byte) (int, error) {
	n.bytes += int64(len(p))
	return n.w.Write(p)
}
