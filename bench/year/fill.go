package main

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/config"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/trust"
	"github.com/kestrel-ridge/chirpdb/internal/job/archive"
	"github.com/kestrel-ridge/chirpdb/internal/storage/holding"
	"github.com/kestrel-ridge/chirpdb/internal/storage/manifest"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// filler writes straight into the catalog and the segments what a year of work would leave there.
// The nodes find the files when they next start.
type filler struct {
	*site
	catalog *catalog.Catalog
	staging *segment.Segment // gives files their format
	pages   map[segment.Name]*manifest.Page
	// job and result are real, and the others are copies of them.
	job    api.Job
	result version.Record

	scale, versions, jobs int
	open                  string // the name of the open ingest
}

func newFiller(s *site) *filler {
	must(s.admin.Ingest(ctx, "small", noise(4<<20), client.IngestOptions{}))
	job := must(s.admin.Run(ctx, client.JobRequest{Args: client.Args{Op: client.FFT}, Input: "small"}, nil))
	cfg := catalog.Config{Node: config.MaxNodes, Nodes: len(s.Nodes), TLS: must(config.OpenNode(s.NodeDir(0))).Identity.Client(trust.AnyNode)}
	for _, n := range s.Nodes {
		cfg.Members = append(cfg.Members, catalog.Member{Node: n.ID, Addr: n.Address.Catalog()})
	}
	f := &filler{site: s, catalog: must(catalog.New(cfg)), pages: map[segment.Name]*manifest.Page{}, job: job}
	f.staging = s.openStaging()
	check(must(f.catalog.Get(ctx, version.RefKey(version.RecordPrefix, signal.Ref{Name: job.Signal, Version: job.Version}))).Decode(&f.result))
	f.commit(catalog.DeletePrefix("table/empty/")) // a new cluster's empty disks would start a census, which would miss the listed pieces
	return f
}

func (s *site) stagingDir() string { return filepath.Join(s.scratch, "staging") }

func (s *site) openStaging() *segment.Segment {
	check(os.MkdirAll(s.stagingDir(), 0o700))
	return segment.Open(0, segment.Dir(s.stagingDir()), func(segment.Name) {})
}

func (f *filler) commit(ops ...catalog.Op) { must(f.catalog.Commit(ctx, nil, ops...)) }

func head(v *version.Record) catalog.Op {
	return catalog.PutJSON("table/name/"+v.Name, version.Head{Owner: v.Owner, Latest: v.Version, Last: v.Version, Open: v.Open})
}

// copies places file number i on two neighbouring nodes.
func (f *filler) copies(i int, name segment.Name) (held []replica.Copy) {
	for role := range replica.Copies {
		node := (i + role) % len(f.Nodes)
		held = append(held, replica.Copy{Site: replica.Site{Segment: node, Node: node}, File: name})
	}
	return held
}

func (f *filler) path(c replica.Copy) string {
	return filepath.Join(f.segmentDir(c.Node), c.File.String())
}

// addVersions goes on to n versions, ten to a name. The first withFiles of the new ones each have a
// top page of their own, as a hard link on two segments. All share the real result's samples.
func (f *filler) addVersions(n, withFiles int) {
	const perCommit, linksPerFile = 100, 20_000
	top, first := must(os.ReadFile(f.path(f.result.Root.File.Copies[0]))), f.versions
	var commits errgroup.Group
	commits.SetLimit(4)
	var ops []catalog.Op
	var linked string
	for ; f.versions < n; f.versions++ {
		i, v := f.versions, f.result
		v.Name, v.Version, v.Holding, v.Charge = fmt.Sprintf("s%06d", i/10), int64(i%10+1), version.HoldingID{Owner: rand.Uint64()}, version.Charge{}
		if i-first < withFiles {
			if (i-first)%linksPerFile == 0 {
				linked = filepath.Join(f.scratch, fmt.Sprint("top-", i))
				check(os.WriteFile(linked, top, 0o600))
			}
			v.Root.File.Copies = f.copies(i, v.Root.File.Copies[0].File.As(v.Holding.Owner))
			for _, c := range v.Root.File.Copies {
				check(os.Link(linked, f.path(c)))
			}
		}
		if ops = append(append(ops, v.Put()), must(holding.Create(v.NewHolding()))...); v.Version == 10 {
			ops = append(ops, head(&v))
		}
		if batch := ops; (i+1)%perCommit == 0 {
			ops = nil
			commits.Go(func() error {
				_, err := f.catalog.Commit(ctx, nil, batch...)
				return err
			})
		}
	}
	check(commits.Wait())
}

// addJobs goes on to n ended jobs, of 60 users, in the last 20 days. One in 50 has a key, which is enough to use a quarter of the buckets.
func (f *filler) addJobs(n int) {
	const perAdd = 250
	for since := f.job.Submitted.AddDate(0, 0, -20); f.jobs < n; {
		var batch []api.Job
		for ; len(batch) < perAdd; f.jobs++ {
			job := f.job
			job.Submitted, job.User, job.Seconds, job.Request.Key = since.Add(time.Duration(f.jobs)*time.Second), fmt.Sprint("user", rand.IntN(60)), rand.Float64(), ""
			job.ID = fmt.Sprintf("%09s%06d", strconv.FormatInt(job.Submitted.UnixMilli(), 36), f.jobs%1e6)
			if f.jobs%50 == 0 {
				job.Request.Key = job.ID
			}
			batch = append(batch, job)
		}
		check(archive.Archive{Catalog: f.catalog}.Add(ctx, batch))
	}
}

// addRecording stores 400 MHz in two polarisations. Its pages are real, but its pieces are only listed.
// Each hundredth has a gap. If it is open, its last 500 batches are in the catalog.
func (f *filler) addRecording(name string, pieces int, batchBytes int64, open bool) {
	owner, samples := rand.Uint64(), batchBytes/4
	b := &manifest.Builder{Leaf: 1024, Open: func(file replica.Piece) (*manifest.Page, error) { return f.pages[file.Copies[0].File], nil }}
	b.Write = func(data []byte, _ bool) (replica.Piece, error) {
		file, name := replica.Blob(int64(len(data))), replica.NewName(owner)
		file.Sum, file.Copies, f.pages[name] = file.SumOf(data), f.copies(len(f.pages), name), must(manifest.Decode(data))
		check(f.staging.Write(ctx, segment.Interactive, name, file.Size, bytes.NewReader(data)))
		for _, c := range file.Copies {
			check(os.Link(filepath.Join(f.stagingDir(), name.String()), f.path(c)))
		}
		return file, nil
	}
	defer clear(f.pages)
	v := version.Record{Format: version.Format, Holding: version.HoldingID{Owner: owner}, Ingest: &version.Ingest{BatchSamples: samples, Writer: owner}}
	v.Signal = api.Signal{
		Name: name, Version: 1, Owner: f.result.Owner, Open: open, Created: time.Now(), Distribution: f.result.Distribution,
		Meta: signal.Meta{Kind: signal.Voltage, Coding: signal.ComplexInt8, NChan: 1, NPol: 2, Rate: 4e8, FreqMHz: 1400, BWMHz: 400, Start: signal.Time{Unix: 1.8e9}},
	}
	ops, folded := []catalog.Op{head(&v)}, pieces
	if open {
		folded = max(0, pieces-500)
	}
	for i := range pieces {
		p := replica.Piece{Box: v.Range(int64(i)*samples, int64(i+1)*samples), Size: batchBytes, Sum: rand.Uint64(), Copies: f.copies(i, replica.NewName(owner))}
		if i%100 == 99 {
			p.Gaps = []signal.Gap{{Streams: 2, From: p.Box.From, To: p.Box.From + 1024}}
		}
		if i < folded {
			check(b.Add(p))
		} else {
			ops = append(ops, catalog.PutJSON(version.BatchKey(owner, int64(i)), []replica.Piece{p}))
		}
	}
	if !open {
		v.Samples = int64(pieces) * samples
		check(v.Finish(b, v.Created))
	}
	held := v.NewHolding()
	if open {
		held.Tree, held.Folded = must(b.Flush()), int64(folded)
	}
	f.commit(append(append(ops, v.Put()), must(holding.Create(held))...)...)
}
