package node

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"hash/crc32"
	"io"
	"log/slog"
	"math"
	"net/http"
	"slices"
	"strconv"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/priority"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/storage/access"
	"github.com/kestrel-ridge/chirpdb/internal/storage/read"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

const (
	// maxBatchLine bounds a batch's description, which is long only if it has gaps.
	maxBatchLine = 16 << 20
)

func (s *services) listSignals(c *call) (any, error) {
	r := api.ListRequest{
		Name: c.query.Get("name"), Prefix: c.query.Get("prefix"), After: c.query.Get("after"),
		Versions: c.flag("versions"), Trash: c.flag("trash"), Limit: int(c.number("limit", 0)),
	}
	wanted, err := api.WhereIn(c.query).Compile()
	if err != nil {
		return nil, err
	}
	page, err := s.store.List(c.ctx, r)
	viewer := access.NewViewer(s.store, c.caller)
	for i := 0; err == nil && i < len(page.Signals); i++ { // before the filter, which could otherwise search for a start
		page.Signals[i], err = viewer.Signal(c.ctx, page.Signals[i])
	}
	page.Signals = slices.DeleteFunc(page.Signals, func(sig api.Signal) bool { return !wanted(&sig) })
	return page, err
}

func (s *services) signalInfo(c *call) (any, error) {
	inspect := c.flag("survives")
	info, err := s.store.Info(c.ctx, c.query.Get("name"))
	for ; err == nil && inspect; info, err = s.store.Info(c.ctx, c.query.Get("name")) {
		// If it is dropped meanwhile, a bare name then means an earlier version.
		if margin, err := s.store.NewGauge().Survives(c.ctx, &info.Signal); !errors.Is(err, errs.NotFound) {
			if info.Survives = &margin; err == nil {
				info.LastUsed, err = s.store.LastUsed(c.ctx, info.Ref())
			}
			return info, err
		}
	}
	return info, err
}

// signalRequest returns the request that makes a result again. It reads none of the result's files, which may all be lost.
func (s *services) signalRequest(c *call) (any, error) {
	v, err := s.store.Resolve(c.ctx, c.query.Get("name"))
	if err == nil {
		err = s.store.MayRead(c.ctx, c.caller, v.Signal)
	}
	if err != nil {
		return nil, err
	}
	request, err := s.jobs.RemakeRequest(c.ctx, &v.Signal, func(source signal.Ref) (api.Signal, error) {
		samples := v.Made.Request.InputSamples
		if samples == 0 || source != v.Made.Input {
			return s.store.Describe(c.ctx, source)
		}
		input, err := s.store.Peek(c.ctx, source.String())
		if err != nil {
			return api.Signal{}, err
		}
		err = input.EndAt(c.ctx, samples)
		return input.Signal, err
	})
	if err != nil {
		return nil, err
	}
	return request, s.store.CheckInputsLoaded(c.ctx, &v.Record)
}

func (s *services) checkSignal(c *call) (any, error) {
	snapshot, err := s.store.OpenFor(c.ctx, c.caller, c.query.Get("name"))
	if err != nil {
		return nil, err
	}
	defer snapshot.Close()
	return snapshot.Check(c.ctx)
}

// readingAhead has a handler's first read of the catalog also fetch the signal that the call names.
func (s *services) readingAhead(h handler) handler {
	return func(c *call) (any, error) {
		c.ctx = s.store.Expecting(c.ctx, c.query.Get("name"))
		return h(c)
	}
}

func (s *services) dropSignal(c *call) (any, error) {
	through, drop := c.number("through", 0), s.store.Drop
	if c.flag("purge") {
		drop = s.store.Purge
	}
	return drop(c.ctx, c.caller, c.query.Get("name"), through)
}

func (s *services) undropSignal(c *call) (any, error) {
	return s.store.Undrop(c.ctx, c.caller, c.query.Get("name"), c.query.Get("into"))
}

func (s *services) acceptLoss(c *call) (any, error) {
	made, err := onceAs[signal.Ref](s, c, func(c *call) (any, error) {
		info, err := s.store.AcceptLoss(c.ctx, c.caller, c.query.Get("name"))
		return info.Ref(), err
	})
	if err != nil {
		return nil, err
	}
	return s.store.Info(c.ctx, made.String())
}

// holdSignal keeps a version readable until the caller hangs up. The reply's one byte never comes.
func (s *services) holdSignal(c *call) (any, error) {
	open := s.store.OpenFor
	if c.flag("held") {
		open = s.store.OpenHeld
	}
	snapshot, err := open(c.ctx, c.caller, c.query.Get("name"))
	if err != nil {
		return nil, err
	}
	defer snapshot.Close()
	c.w.Header().Set("Content-Length", "1")
	c.w.Header().Set("Chirpdb-Version", strconv.FormatInt(snapshot.Version, 10))
	if http.NewResponseController(c.w).Flush() == nil {
		<-c.ctx.Done()
	}
	return nil, nil
}

// lineAndRest reads the first line of a body, or as much as there is within a limit, and checks it against any checksum in the query.
func (c *call) lineAndRest(limit int64) (line []byte, rest io.Reader, err error) {
	limited := &io.LimitedReader{R: c.body(), N: limit}
	buffered := bufio.NewReader(limited)
	if line, err = buffered.ReadBytes('\n'); err != nil && err != io.EOF { //nolint:errorlint // io.Reader returns it bare
		return nil, nil, err
	}
	if crc := param(c, "line_crc32", (*uint32)(nil)); crc != nil && *crc != crc32.ChecksumIEEE(line) {
		return nil, nil, segment.ErrChanged
	}
	limited.N = math.MaxInt64 // the store reads no more than the line says
	return line, buffered, nil
}

// checked gives the reader of some samples the checksum that the query has for them, if any.
func (c *call) checked(r io.Reader) io.Reader {
	if crc := param(c, "crc32", (*uint32)(nil)); crc != nil {
		return segment.Checked{Reader: r, CRC: *crc}
	}
	return r
}

func (s *services) putBatch(c *call) (any, error) {
	line, samples, err := c.lineAndRest(maxBatchLine)
	if err != nil {
		return nil, err
	} else if !bytes.HasSuffix(line, []byte("\n")) {
		return nil, errs.Invalid.Errorf("a batch starts with one line of JSON, of at most %d bytes", maxBatchLine)
	}
	var batch api.Batch
	if err := decodeStrictly(line, &batch); err != nil {
		return nil, err
	}
	if err := s.store.PutBatch(c.ctx, c.caller, batch, c.checked(samples)); err != nil {
		return nil, err
	}
	s.metrics.ingested.Add(float64(max(0, c.r.ContentLength-int64(len(line)))))
	return struct{}{}, nil
}

// peek returns the version that a call names, and that its caller may be holding, if the caller may read it.
func (s *services) peek(c *call) (*read.Snapshot, error) {
	peek := s.store.Peek
	if c.flag("held") {
		peek = func(ctx context.Context, name string) (*read.Snapshot, error) {
			return s.store.PeekHeld(ctx, c.caller.Name, name)
		}
	}
	snapshot, err := inUsersTurn(c.ctx, priority.Read, func() (*read.Snapshot, error) { return peek(c.ctx, c.query.Get("name")) })
	if err != nil {
		return nil, err
	}
	return snapshot, s.store.MayRead(c.ctx, c.caller, snapshot.Signal)
}

func (s *services) listGaps(c *call) (any, error) {
	snapshot, err := s.peek(c)
	if err != nil {
		return nil, err
	}
	box, skip := boxIn(c, snapshot), c.number("skip", 0)
	each := signal.Spread
	if c.flag("alternate") {
		each = slices.Values
	}
	page, unwanted := api.GapList{Gaps: []signal.Gap{}}, skip
	for gaps, err := range snapshot.ListGaps(c.ctx, box, c.flag("apart")) {
		if err != nil {
			return nil, err
		}
		for g := range each(gaps) {
			switch {
			case unwanted > 0:
				unwanted--
			case len(page.Gaps) < api.GapsInPage:
				page.Gaps = append(page.Gaps, g)
			default:
				page.Next = int(skip) + api.GapsInPage
				return page, nil
			}
		}
	}
	return page, nil
}

// boxIn returns the box that a call names, which by default is the whole version.
func boxIn(c *call, snapshot *read.Snapshot) signal.Box {
	box := signal.Box{
		Stream: int(c.number("stream", 0)), From: c.number("from", 0), To: c.number("to", snapshot.Samples),
		Stride: c.number("stride", 0), Offset: c.number("offset", 0), Run: c.number("run", 0),
	}
	box.Streams = int(c.number("streams", int64(snapshot.Streams()-box.Stream)))
	return box
}

func (s *services) readSamples(c *call) (any, error) { return s.sendBox(c, false) }
func (s *services) readWeights(c *call) (any, error) { return s.sendBox(c, true) }

// sendBox sends the samples of a box, or their weights.
func (s *services) sendBox(c *call, weights bool) (any, error) {
	snapshot, err := s.peek(c)
	if err != nil {
		return nil, err
	}
	box, sent := boxIn(c, snapshot), snapshot.Signal
	if weights {
		sent = sent.AsWeights()
	}
	if err := sent.CheckBox(box); err != nil {
		return nil, err
	}
	snapshot.NoteUse()
	// A short read takes no pin, which costs two commits: if a drop overtakes it, it can still say so.
	if !c.flag("held") && sent.BoxBytes(box) > api.PartBytes {
		if snapshot, err = s.store.Open(c.ctx, snapshot.Ref().String()); err != nil {
			return nil, err
		}
		defer snapshot.Close()
	}
	c.w.Header().Set("Content-Type", "application/octet-stream")
	c.w.Header().Set("Content-Length", strconv.FormatInt(sent.BoxBytes(box), 10))
	c.w.Header().Set("Chirpdb-Version", strconv.FormatInt(snapshot.Version, 10))
	if access, err := json.Marshal(snapshot.Access); err == nil && snapshot.Project != "" {
		c.w.Header().Set("Chirpdb-Access", string(access))
	}
	started, read := false, snapshot.Read
	if weights {
		read = func(ctx context.Context, box signal.Box, dst []byte) error {
			return snapshot.ReadWeights(ctx, box, signal.As[float32](dst))
		}
	}
	for part := range sent.Parts(box, api.PartBytes) {
		if err := s.sendPart(c, read, part, sent.BoxBytes(part), &started); err != nil && started {
			// It is too late for an error, but a short body tells the client.
			slog.Debug("read broken off", "signal", snapshot.Ref(), "error", err)
			panic(http.ErrAbortHandler)
		} else if err != nil {
			return nil, err
		}
	}
	return nil, nil
}

func (s *services) sendPart(c *call, read func(context.Context, signal.Box, []byte) error, part signal.Box, size int64, started *bool) error {
	n, err := s.readRoom.Send(c.ctx, size, func(dst []byte) error {
		if err := read(c.ctx, part, dst); err != nil {
			return err
		}
		*started = true
		return nil
	}, c.reply())
	s.metrics.read.Add(float64(n))
	return err
}

func (s *services) closeIngest(ctx context.Context, caller api.Caller, r api.CloseIngest) (api.Closed, error) {
	closed, err := s.store.CloseIngest(ctx, caller, r)
	if err == nil {
		s.jobs.CacheAhead(closed.Signal)
	}
	return closed, err
}

func (s *services) listScans(c *call) (any, error) {
	snapshot, err := s.peek(c)
	if err != nil {
		return nil, err
	}
	return snapshot.Scans(c.ctx, c.number("samples", 0), c.number("from", 0), c.flag("whole"))
}
