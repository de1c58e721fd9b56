package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/disk"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/clock"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/member"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/member/membertest"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc/rpctest"
	"github.com/kestrel-ridge/chirpdb/internal/storage/read"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment/segmenttest"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

const (
	testPace = 20 * time.Millisecond
	perNode  = 2       // segments
	maxGaps  = 1 << 14 // in a batch
)

var (
	ann = api.Caller{Name: "ann"}
	bob = api.Caller{Name: "bob"}
)

func TestMain(m *testing.M) {
	slog.SetDefault(slog.New(slog.DiscardHandler))
	os.Exit(m.Run())
}

// cluster is some stores in one process. Outside memnet.Test it has real sockets and a real catalog.
type cluster struct {
	skew     atomic.Pointer[map[int]time.Duration] // of each node's clock
	leaf     int                                   // pieces in a leaf
	patience time.Duration                         // before a node is lost, unless it is 0
	t        testing.TB
	ctx      context.Context
	members  *membertest.Cluster
	nets     []*rpctest.Node
	disks    []*segmenttest.Disk // by segment
	open     func(segment int) segment.Disk
	stores   []*Store
	routes   []atomic.Pointer[http.ServeMux]
	halts    []func()

	twoCopies  bool // no disk has room to spare for further copies of rows
	miscounted bool // the test has spoilt the references to holdings on purpose

	root      string       // of the segments' directories, which only a cache needs
	scratches atomic.Int64 // the nameless files that are open
}

// newCluster returns nodes that do no background work until run is called.
func newCluster(t testing.TB, nodes int) *cluster {
	c := &cluster{
		leaf: 4, t: t, ctx: t.Context(), members: membertest.New(t, nodes, perNode), nets: rpctest.New(t, nodes),
		stores: make([]*Store, nodes), routes: make([]atomic.Pointer[http.ServeMux], nodes), halts: make([]func(), nodes),
	}
	c.skewClocks(nil)
	c.open = func(id int) segment.Disk { return c.disks[id] }
	for node := range nodes {
		for range perNode {
			c.disks = append(c.disks, segmenttest.NewDisk())
		}
		c.boot(node)
		c.nets[node].Mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
			mux := c.routes[node].Load()
			if mux == nil { // a stopped node keeps its port, which another process might take
				panic(http.ErrAbortHandler)
			}
			mux.ServeHTTP(w, r)
		})
	}
	t.Cleanup(func() {
		for node := range nodes {
			c.halt(node)
		}
		if !c.miscounted && !t.Failed() {
			c.must(c.checkReferences(context.WithoutCancel(c.ctx)))
		}
	})
	return c
}

// skewClocks sets how far each node's clock is ahead. Nodes may be reading their clocks meanwhile.
func (c *cluster) skewClocks(by map[int]time.Duration) { c.skew.Store(&by) }

// boot gives a node a new Store, on whatever its disks now hold.
func (c *cluster) boot(node int) {
	if old := c.stores[node]; old != nil { // its indexing outlives it, as no process's does, and would remove the new mount's probe
		for _, seg := range old.Files.Local() {
			c.eventually(func() error { return errIf(seg.Status().Indexing) })
		}
	}
	dirs := map[int]string{}
	for id := node * perNode; id < (node+1)*perNode; id++ {
		dirs[id] = filepath.Join(c.root, strconv.Itoa(id))
	}
	wall := func() time.Time { return time.Now().Add((*c.skew.Load())[node]) }
	s := New(Config{Cluster: "here", Clock: clock.New(wall, c.nets[node].Peers, c.members.Views[node]), Leaf: c.leaf, Config: replica.Config{
		Node: node, Dirs: dirs, Catalog: c.members.Catalogs[node], Members: c.members.Views[node], Peers: c.nets[node].Peers,
		Pace: testPace, RepairAfter: c.patience, Scratch: c.scratch, Disk: func(dir string) segment.Disk { return c.open(version.NumberIn(dir)) },
	}})
	for _, seg := range s.Files.Local() {
		if c.twoCopies {
			seg.Reclaim(time.Hour)
		}
	}
	mux := http.NewServeMux()
	s.Routes(mux)
	clock.Routes(mux, wall)
	c.stores[node] = s
	c.routes[node].Store(mux)
}

type countedFile struct {
	disk.ScratchFile
	open *atomic.Int64
}

func (f countedFile) Close() error {
	f.open.Add(-1)
	return f.ScratchFile.Close()
}

func (c *cluster) scratch(string) (disk.ScratchFile, error) {
	f, err := disk.Scratch(nil).Create("")
	c.scratches.Add(1)
	return countedFile{f, &c.scratches}, err
}

// run starts the background work of some nodes, or of all.
func (c *cluster) run(nodes ...int) *cluster {
	c.endClaimsOfHalted()
	for node, s := range c.stores {
		if len(nodes) > 0 && !slices.Contains(nodes, node) {
			continue
		}
		ctx, cancel := context.WithCancel(c.ctx)
		done := make(chan error)
		go func() {
			if err := s.Migrate(ctx); err != nil && ctx.Err() == nil {
				c.t.Error(err)
			}
			done <- s.Run(ctx)
		}()
		c.halts[node] = func() { cancel(); c.must(<-done) }
	}
	return c
}

// endClaimsOfHalted frees the janitor's name if a halted node has it, as after a claim or a release that was cut short.
// A real node's claims end with its process, but a halted one keeps its session.
func (c *cluster) endClaimsOfHalted() {
	client := c.running()[0].Catalog
	claims, _, err := client.List(c.ctx, "member/lead/", catalog.ListOptions{})
	c.must(err)
	for _, held := range claims {
		var holder int
		if c.must(held.Decode(&holder)); c.halts[holder] == nil {
			_, _ = client.Commit(c.ctx, []catalog.Cond{held.Same()}, catalog.Delete(held.Key)) // or it has just gone
		}
	}
}

func (c *cluster) halt(node int) {
	if c.halts[node] != nil {
		c.halts[node]()
		c.halts[node] = nil
	}
}

func (c *cluster) stop(node int) {
	c.routes[node].Store(nil)
	c.halt(node)
	c.members.Stop(node)
}

func (c *cluster) start(node int) {
	c.members.Start(node)
	c.boot(node)
}

func (c *cluster) must(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

func (c *cluster) refused(kind errs.Kind, err error) {
	c.t.Helper()
	if err == nil || errs.From(err).Kind != kind {
		c.t.Fatalf("got %v, want an error of kind %s", err, kind)
	}
}

func second[T any](_ T, err error) error { return err }

func (c *cluster) eventually(check func() error) {
	c.t.Helper()
	c.within(time.Minute, check)
}

// soon is eventually, but gives up before the hourly comparison of every group could mend what is wrong.
func (c *cluster) soon(check func() error) {
	c.t.Helper()
	c.within(1000*testPace, check)
}

func (c *cluster) within(limit time.Duration, check func() error) {
	c.t.Helper()
	deadline := time.Now().Add(limit)
	for err := check(); err != nil; err = check() {
		if time.Now().After(deadline) {
			c.t.Fatal(err)
		}
		time.Sleep(testPace)
	}
}

func (c *cluster) commit(ops ...catalog.Op) {
	c.t.Helper()
	c.must(second(c.members.Catalogs[0].Commit(c.ctx, nil, ops...)))
}

// source is samples to store, with what a read of them must give.
type source struct {
	meta signal.Meta
	raw  []byte // one row for each stream
	gaps []signal.Gap
}

func newSource(seed uint64, coding signal.Coding, streams int, samples int64) *source {
	src := &source{meta: signal.Meta{Kind: signal.Voltage, Coding: coding, Samples: samples, NChan: streams, NPol: 1, Rate: 1e6}}
	src.raw = make([]byte, int64(streams)*coding.Bytes(samples))
	_, _ = rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8)}).Read(src.raw)
	return src
}

// small is four batches, the last of them short.
func small(seed uint64) *source { return newSource(seed, signal.ComplexInt8, 2, 3<<16+1001) }

// plain returns a box as Read should.
func (src *source) plain(box signal.Box) []byte {
	coding, n := src.meta.Coding, src.meta.Samples
	size, all := coding.Plain().Bytes(1), slices.Clone(src.raw)
	if !coding.IsPlain() {
		all = make([]byte, int64(src.meta.Streams())*n*size)
		for s := range int64(src.meta.Streams()) {
			coding.Decode(signal.As[float32](all[s*n*size:][:n*size]), src.raw[s*coding.Bytes(n):], 0)
		}
	}
	for _, g := range src.gaps {
		for s := int64(g.Stream); s < int64(g.Stream+g.Streams); s++ {
			clear(all[(s*n+g.From)*size : (s*n+g.To)*size])
		}
	}
	out := make([]byte, int64(box.Streams)*box.Len()*size)
	signal.Copy(out, box, all, src.meta.Range(0, n), size)
	return out
}

func (src *source) request(name string, d api.Distribution) api.IngestRequest {
	return api.IngestRequest{Name: name, Meta: src.meta, Source: fmt.Sprintf("%x", src.raw[:min(16, len(src.raw))]), Distribution: d}
}

func (src *source) batches(in api.Ingest) int64 {
	return (src.meta.Samples + in.BatchSamples - 1) / in.BatchSamples
}

func (src *source) put(ctx context.Context, s *Store, in api.Ingest, index int64) error {
	coding, from := src.meta.Coding, index*in.BatchSamples
	b := api.Batch{Ref: in.Ref, Index: index, Samples: min(in.BatchSamples, src.meta.Samples-from)}
	var body []byte
	for row := range slices.Chunk(src.raw, int(coding.Bytes(src.meta.Samples))) {
		body = append(body, row[coding.Bytes(from):][:coding.Bytes(b.Samples)]...)
	}
	for _, g := range src.gaps {
		if g.From, g.To = max(g.From, from), min(g.To, from+b.Samples); g.From < g.To {
			b.Gaps = append(b.Gaps, g)
		}
	}
	return s.PutBatch(ctx, ann, b, bytes.NewReader(body))
}

// send runs, or resumes, a whole ingest through node 0.
func (c *cluster) send(src *source, r api.IngestRequest) api.SignalInfo {
	c.t.Helper()
	in, err := c.stores[0].BeginIngest(c.ctx, ann, r)
	c.must(err)
	for i := range src.batches(in) {
		if !in.Closed && !slices.Contains(in.Saved, i) {
			c.must(src.put(c.ctx, c.stores[0], in, i))
		}
	}
	info, err := c.stores[0].CloseIngest(c.ctx, ann, api.CloseIngest{Ref: in.Ref, Samples: src.meta.Samples})
	c.must(err)
	return info.SignalInfo
}

func (c *cluster) ingest(name string, src *source, d api.Distribution) api.SignalInfo {
	c.t.Helper()
	return c.send(src, src.request(name, d))
}

// result writes src as a job would, in strided pieces from several nodes.
func (c *cluster) result(job, name string, src *source, nodes ...int) version.Result {
	c.t.Helper()
	r := version.Result{Name: name, Caller: ann, Meta: src.meta, Made: api.Provenance{Job: job}}
	for i, node := range nodes {
		box := src.meta.Range(0, src.meta.Samples)
		box.Run, box.Stride, box.Offset = 100, 100*int64(len(nodes)), 100*int64(i)-37
		p, err := c.stores[node].Files.WritePiece(c.ctx, job, box, src.plain(box), replica.Hints{})
		c.must(err)
		r.Pieces = append(r.Pieces, p)
	}
	return r
}

func (c *cluster) publish(job string, results ...version.Result) ([]int64, error) {
	return c.stores[0].Publish(c.ctx, job, results, nil, nil)
}

func (c *cluster) peek(ref string) *read.Snapshot {
	c.t.Helper()
	snap, err := c.stores[0].Peek(c.ctx, ref)
	c.must(err)
	return snap
}

func matches(ctx context.Context, snap *read.Snapshot, src *source, box signal.Box) error {
	want := src.plain(box)
	got := bytes.Repeat([]byte{0xa5}, len(want))
	if err := snap.Read(ctx, box, got); err != nil {
		return err
	}
	if !bytes.Equal(got, want) {
		return fmt.Errorf("box %+v of %s has the wrong samples", box, snap.Ref())
	}
	return nil
}

// reads compares all that a version shows with the start of src.
func (c *cluster) reads(ref string, src *source) error {
	snap, err := c.stores[0].Peek(c.ctx, ref)
	if err != nil {
		return err
	}
	if !snap.Open && snap.Samples != src.meta.Samples {
		return fmt.Errorf("%s has %d samples, want %d", ref, snap.Samples, src.meta.Samples)
	}
	return matches(c.ctx, snap, src, snap.Range(0, snap.Samples))
}

// settled returns an error unless all is safe and the disks hold nothing else, but for further copies.
func (c *cluster) settled() error {
	return errors.Join(c.settledButForNotes(), c.noNoteOutlivesItsIngest())
}

// settledButForNotes holds as soon as an ingest has closed, while its notes wait to be collected.
func (c *cluster) settledButForNotes() error {
	needed, err := c.safe()
	further, unread := c.furtherCopies()
	held := c.onDisk()
	maps.DeleteFunc(held, func(file replica.Copy, _ bool) bool { return further[file] && !needed[file] })
	if err = cmp.Or(err, unread); err == nil && !maps.Equal(needed, held) {
		err = fmt.Errorf("the disks hold %d files, and %d are needed", len(held), len(needed))
	}
	return err
}

func (c *cluster) noNoteOutlivesItsIngest() error {
	for _, disk := range c.disks {
		names, _ := disk.List()
		for _, text := range names {
			if name := new(segment.Name); name.UnmarshalText([]byte(text)) == nil && version.IsNote(*name) && name.Origin == 0 {
				if owners, err := c.stores[0].Owners(c.ctx, []uint64{name.Owner}, true); err != nil || !owners[0].Open() {
					return errors.Join(err, fmt.Errorf("the note %s is left", text))
				}
			}
		}
	}
	return nil
}

func (c *cluster) rot(file replica.Copy, at int) {
	c.disks[file.Segment].Edit(file.File.String(), func(data []byte) { segmenttest.RuinParity(data); data[at] ^= 4 })
}

// failing makes some operations of a disk fail.
func failing(err error, ops ...string) func(string) error {
	return func(op string) error {
		if slices.Contains(ops, op) {
			return err
		}
		return nil
	}
}

// stalling makes one kind of operation hang until the test ends.
func (c *cluster) stalling(stalled string) func(string) error {
	return func(op string) error {
		if op != stalled {
			return nil
		}
		<-c.ctx.Done()
		return errors.New("the test is over")
	}
}

// pieces lists a version's pieces, with their copies where they are now.
func (c *cluster) pieces(ref string) (all []replica.Piece) {
	c.t.Helper()
	for p, err := range c.peek(ref).Pieces(c.ctx, 0, math.MaxInt64) {
		c.must(err)
		all = append(all, p)
	}
	return all
}

// kept returns the pieces and pages of every holding.
func (c *cluster) kept() (files []replica.Piece, _ error) {
	s := c.stores[0]
	entries, _, err := s.Catalog.List(c.ctx, "table/holding/", catalog.ListOptions{})
	groups, unread := s.Groups(c.ctx)
	for _, e := range entries {
		var h version.Holding
		err := e.Decode(&h)
		owners, unread2 := s.Owners(c.ctx, []uint64{h.ID.Owner}, true)
		if err := errors.Join(err, unread, unread2); err != nil {
			return nil, err
		}
		if now := owners[0].Holdings[h.ID]; now != nil {
			for p, err := range owners[0].Files(s.Opener(c.ctx, segment.Background, groups), now) {
				if err != nil {
					return nil, err
				}
				files = append(files, groups.Locate(p))
			}
		}
	}
	return files, err
}

// safe returns an error unless every file in the catalog has two whole copies on
// two nodes or is in a whole stripe, none of them the nodes given. It returns the files, but for notes.
func (c *cluster) safe(without ...int) (map[replica.Copy]bool, error) {
	s, files := c.stores[0], map[replica.Copy]bool{}
	kept, err := c.kept()
	if err != nil {
		return nil, err
	}
	found, err := s.Files.Survey(c.ctx, kept, replica.ByReread, replica.EveryNode)
	if err != nil {
		return nil, err
	}
	for i, p := range kept {
		barred := slices.ContainsFunc(without, func(node int) bool { return replica.OnNode(p.Copies, node) })
		if p.Margin(found[i]) != max(replica.Copies, len(found[i]))-1 || barred {
			return nil, fmt.Errorf("box %+v has copies %v, which are %v", p.Box, p.Copies, found[i])
		}
		for _, file := range p.Copies {
			if !version.IsNote(file.File) {
				files[file] = true
			}
		}
	}
	return files, nil
}

// onDisk returns the stored files, but for notes.
func (c *cluster) onDisk() map[replica.Copy]bool {
	files := map[replica.Copy]bool{}
	for id, disk := range c.disks {
		names, _ := disk.List()
		for _, text := range names {
			if file := (replica.Copy{Site: replica.Site{Segment: id, Node: id / perNode}}); file.File.UnmarshalText([]byte(text)) == nil && !version.IsNote(file.File) {
				files[file] = true
			}
		}
	}
	return files
}

// chores does a round of the janitor's tidying, and of each node's collection and repair.
func (c *cluster) chores() {
	c.t.Helper()
	for _, s := range c.stores {
		c.must(s.ReleasePins(c.ctx))
	}
	c.must(c.stores[0].Tidy(c.ctx))
	for _, s := range c.stores {
		c.must(s.Collect(c.ctx))
	}
	for range 2 { // a segment may be given files after its turn
		for _, s := range c.stores {
			c.must(s.Repair(c.ctx))
		}
	}
}

// drain returns once every node has heard of it.
func (c *cluster) drain(node int) {
	if c.routes[node].Load() != nil && c.halts[node] == nil {
		_ = c.stores[node].upgrader.MigrateDisks(c.ctx) // as its start would have, unless a disk refuses
	}
	c.must(c.members.Views[0].Drain(c.ctx, node))
	c.heard(node, member.Draining)
}

func (c *cluster) heard(node int, state member.State) {
	c.eventually(func() error {
		if slices.ContainsFunc(c.running(), func(s *Store) bool { return !s.Files.Roster().Is(node, state) }) {
			return fmt.Errorf("node %d is not %s everywhere", node, state)
		}
		return nil
	})
}

// part returns some samples of a source of one 8-bit stream, with their start time.
func (src *source) part(from, to int64) *source {
	part := &source{meta: src.meta, raw: src.raw[from:to]}
	part.meta.Samples, part.meta.Start = to-from, signal.Time{Unix: 1e9}.AddSamples(from, src.meta.Rate)
	return part
}

// useLeaf sets the pieces in a leaf, with 0 for the product's. Tests start with tiny leaves, so that small signals have trees.
func (c *cluster) useLeaf(pieces int) {
	c.leaf = pieces
	for node := range c.stores {
		c.boot(node)
	}
}
