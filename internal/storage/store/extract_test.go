package store

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"strings"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/event"
	"github.com/kestrel-ridge/chirpdb/internal/storage/access"
	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// extracting takes samples [from, to) of a recording whose rate is 1 MHz.
func (c *cluster) extracting(who api.Caller, input, into string, from, to int64) func(context.Context) error {
	return func(ctx context.Context) error {
		return second(c.stores[0].Extract(ctx, who, api.ExtractRequest{Input: input, Into: into, From: fmt.Sprint(float64(from) / 1e6), Duration: float64(to-from) / 1e6}))
	}
}

// stretch cuts a source one bit at a time.
func (src *source) stretch(from, to int64) *source {
	part, coding := &source{meta: src.meta}, src.meta.Coding
	part.meta.Samples, part.meta.Start = to-from, src.meta.Start.AddSamples(from, src.meta.Rate)
	part.raw = make([]byte, coding.BoxBytes(part.meta.Range(0, to-from)))
	for stream := range int64(src.meta.Streams()) {
		in, out := src.raw[stream*coding.Bytes(src.meta.Samples):], part.raw[stream*coding.Bytes(to-from):]
		for i := range (to - from) * coding.SampleBits() {
			k := from*coding.SampleBits() + i
			out[i/8] |= in[k/8] >> (k % 8) & 1 << (i % 8)
		}
	}
	for _, g := range signal.ClipGaps(nil, src.gaps, src.meta.Range(from, to)) {
		g.From, g.To = g.From-from, g.To-from
		part.gaps = append(part.gaps, g)
	}
	return part
}

// isExtract compares a version's description, samples and gaps with a source's.
func (c *cluster) isExtract(ref string, want *source) error {
	snap := c.peek(ref)
	gaps, err := snap.Gaps(c.ctx, snap.Range(0, snap.Samples))
	if len(snap.Header) == 0 {
		snap.Header = nil
	}
	if !reflect.DeepEqual(snap.Meta, want.meta) || !signal.SameGaps(gaps, want.gaps) {
		return fmt.Errorf("%s is %+v with the gaps %.200s, want %+v with %.200s", ref, snap.Meta, fmt.Sprint(gaps), want.meta, fmt.Sprint(want.gaps))
	}
	return errors.Join(err, c.reads(ref, want), second(snap.Check(c.ctx)))
}

func TestAnExtractHasTheBitsAndGapsOfItsStretchAndOutlivesItsSource(t *testing.T) {
	twoBit := []float32{-3, -1, 1, 3}
	for _, coding := range []signal.Coding{{Bits: 1}, {Bits: 2, Levels: twoBit}, {Bits: 2, Complex: true, Levels: twoBit}, {Bits: 4}, signal.ComplexInt8, {Bits: 16}, signal.Float32} {
		memnet.Test(t, func(t *testing.T) {
			n := 3<<20/coding.SampleBits()/2 + 5
			c, whole := newCluster(t, 3), newSource(1, coding, 3, n)
			whole.meta.Start, whole.meta.Header = signal.Time{Unix: 1e9}, map[string]string{"SOURCE": "FRB"}
			whole.gaps = []signal.Gap{{Streams: 3, From: 2, To: 9}, {Stream: 1, Streams: 1, From: 1000, To: 1777}, {Streams: 2, From: n - 30, To: n}}
			for _, scan := range [][2]int64{{0, 1003}, {1003, n}} { // the second begins within a byte
				part := whole.stretch(scan[0], scan[1])
				r := part.request("scan", api.Distribution{})
				r.Append = scan[0] > 0
				c.send(part, r)
			}
			stretches := [][2]int64{{5, n - 3}, {1001, 1002}, {999, 1010}, {n - 100, n + 100}}
			for i, s := range stretches {
				c.must(c.extracting(bob, "scan", fmt.Sprint("burst", i), s[0], s[1])(c.ctx))
			}
			c.purge("scan")
			c.awaitPurges()
			for i, s := range stretches {
				c.must(c.isExtract(fmt.Sprint("burst", i), whole.stretch(s[0], min(n, s[1]))))
			}
			c.expectConsistent()
		})
	}
}

func TestAnExtractOfAJoinHasItsHolesAsGaps(t *testing.T) {
	for _, coding := range []signal.Coding{{Bits: 2, Complex: true}, signal.ComplexInt8} {
		memnet.Test(t, func(t *testing.T) {
			c := newCluster(t, 2)
			for i, mhz := range []float64{1000, 1002, 1003} {
				src := newSource(uint64(i), coding, 1, 100)
				src.meta.FreqMHz, src.meta.BWMHz, src.meta.Start = mhz, []float64{1, 1, -1}[i], signal.Time{}.AddSamples(int64(33*i), 1e6)
				src.gaps = []signal.Gap{{Streams: 1, From: 50, To: 53}}
				c.ingest(fmt.Sprint("band", i), src, api.Distribution{})
			}
			c.must(errors.Join(c.joining(ann, "j", "band0", "band1")(c.ctx), c.joining(ann, "mixed", "band0", "band2")(c.ctx)))
			c.refusedFor(errs.Invalid, "other sideband", c.extracting(ann, "mixed", "out", 0, 10)(c.ctx))
			join := c.peek("j")
			want := &source{meta: join.Meta}
			want.meta.Coding, want.raw = coding.Plain(), make([]byte, join.BoxBytes(join.Range(0, 133)))
			c.must(join.Read(c.ctx, join.Range(0, 133), want.raw))
			want.gaps, _ = join.Gaps(c.ctx, join.Range(0, 133))
			for i, s := range [][2]int64{{7, 120}, {1, 20}, {101, 133}} {
				name, part := fmt.Sprint("burst", i), want.stretch(s[0], s[1])
				c.must(errors.Join(c.extracting(ann, "j", name, s[0], s[1])(c.ctx), c.reads(name, part)))
				got := c.peek(name)
				gaps, err := got.Gaps(c.ctx, got.Range(0, got.Samples))
				c.must(errors.Join(err, errIf(!signal.SameGaps(gaps, part.gaps) || got.IsJoin() || got.Coding.Bits != coding.Bits)))
			}
		})
	}
}

func TestAnExtractCutsUpABatchThatWouldHaveTooManyGaps(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c, src := newCluster(t, 2), newSource(1, signal.Int8, 1, 1<<16)
		for at := int64(0); at < src.meta.Samples-3; at += 3 {
			src.gaps = append(src.gaps, signal.Gap{Streams: 1, From: at, To: at + 1})
		}
		r := src.request("scan", api.Distribution{})
		r.MostBatchSamples = 1 << 15
		c.send(src, r)
		c.must(errors.Join(c.extracting(ann, "scan", "burst", 1, 65000)(c.ctx), c.isExtract("burst", src.stretch(1, 65000))))
		for _, p := range c.pieces("burst") {
			c.must(errIf(len(p.Gaps) > api.MaxBatchGaps))
		}
	})
}

func TestAnExtractIsReadFromStripesAndIsSealedInItsTurn(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c, src := withSealed(t, placement.LeastNodes, 12)
		c.lose(someMembers(c.fullStripe(), 1)...)
		c.must(c.extracting(ann, "x", "burst", 3, src.meta.Samples)(c.ctx))
		c.expectSome(version.UnsealedPrefix + "burst ")
		c.must(errors.Join(c.sealing("burst", true)(c.ctx), c.isExtract("burst", src.stretch(3, src.meta.Samples))))
		c.must(c.extracting(ann, "x", "burst", 3, src.meta.Samples)(c.ctx))
	})
}

func TestOnlyTheSameExtractMayBeRepeated(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 3).withBands()
		c.derive("result", "a")
		c.must(c.stores[0].SetQuota(c.ctx, "ann", new(int64(0)))) // which is for results
		for range 2 {
			c.must(errors.Join(c.extracting(ann, "a", "burst", 10, 20)(c.ctx), c.extracting(ann, "a", "", 10, 20)(c.ctx)))
		}
		list, err := c.stores[0].List(c.ctx, api.ListRequest{Versions: true})
		c.must(errors.Join(err, errIf(len(list.Signals) != 5)))
		c.refused(errs.Exists, c.extracting(ann, "a", "burst", 11, 21)(c.ctx))
		c.refused(errs.Exists, c.extracting(ann, "b", "burst", 10, 20)(c.ctx))
		c.refused(errs.Exists, c.extracting(bob, "a", "burst", 10, 20)(c.ctx))
		c.refused(errs.Exists, c.extracting(ann, "a", "a", 0, 100)(c.ctx))
		c.refused(errs.Invalid, c.extracting(ann, "a", "../out", 0, 100)(c.ctx))
		c.refusedFor(errs.Invalid, "outside", c.extracting(ann, "a", "out", 100, 110)(c.ctx))
		c.refusedFor(errs.Invalid, "processed", c.extracting(ann, "result", "out", 0, 10)(c.ctx))

		more := band(0).request("burst", api.Distribution{})
		more.Append = true
		c.refusedFor(errs.Exists, "extract", c.beginning(more)(c.ctx))

		for _, file := range c.pieces("burst")[0].Copies {
			c.must(c.disks[file.Segment].Remove(file.File.String()))
		}
		c.refusedFor(errs.Exists, "out of reach", c.extracting(ann, "a", "burst", 10, 20)(c.ctx))
	})
}

func TestAnOpenIngestGivesOnlyAStretchThatItHasWhole(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c, src := newCluster(t, 2), small(1)
		in, err := c.stores[0].BeginIngest(c.ctx, ann, src.request("scan", api.Distribution{}))
		c.must(errors.Join(err, src.put(c.ctx, c.stores[0], in, 0)))
		c.refusedFor(errs.Conflict, "still being ingested", c.extracting(ann, "scan", "burst", 100, in.BatchSamples+1)(c.ctx))
		c.must(errors.Join(c.extracting(ann, "scan", "burst", 100, 200)(c.ctx), c.isExtract("burst", src.stretch(100, 200))))
	})
}

//proves:extract-head
func TestAnExtractThatIsOvertakenLeavesNothingOrIsWhole(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 3).withBands()
		p := c.pause(changing(version.RecordPrefix), c.extracting(ann, "a", "taken", 10, 20))
		c.ingest("taken", band(2), api.Distribution{})
		c.refused(errs.Exists, p.finish())
		c.must(c.reads("taken", band(2)))

		p = c.pause(changing(version.RecordPrefix), c.extracting(ann, "a", "cut", 10, 20))
		c.releaseAndCollect() // as if its node had died
		c.refused(errs.NotFound, second(c.stores[0].Resolve(c.ctx, "cut")))
		c.must(errors.Join(p.finish(), c.isExtract("cut", band(0).stretch(10, 20))))

		p = c.pause(changing("table/live/"), c.extracting(ann, "a", "last", 10, 20))
		c.purge("a")
		c.chores()
		c.must(errors.Join(p.finish(), c.isExtract("last", band(0).stretch(10, 20))))
		c.awaitPurges()
		c.expectConsistent()
	})
}

// secretStart is the fraction of a second at which withBurst's extracts start.
const secretStart = ".000037"

// withBurst gives ann the private recordings a and b, and an extract of each.
func withBurst(c *cluster) *cluster {
	for _, name := range []string{"a", "b"} {
		src := band(int(name[0] - 'a'))
		r := src.request(name, api.Distribution{})
		r.Project = "ann"
		c.send(src, r)
		c.must(c.extracting(ann, name, name+".burst", 37, 60)(c.ctx))
	}
	return c
}

// expectHidden checks that eve can read some versions, and see where they lie, only if they are not to be hidden.
func (c *cluster) expectHidden(hidden bool, names ...string) {
	c.t.Helper()
	for _, name := range names {
		info, err := c.stores[1].Info(c.ctx, name)
		c.must(err)
		info, err = access.NewViewer(c.stores[1], eve).Info(c.ctx, info)
		text, _ := json.Marshal(info)
		if c.must(err); c.mayRead(1, eve, name) == hidden || strings.Contains(string(text), secretStart) == hidden || hidden && strings.Contains(string(text), `"first_sample":37`) {
			c.t.Errorf("%s is to be hidden from eve: %t, and she sees %s", name, hidden, text)
		}
	}
}

func TestAnExtractAndAllThatComesOfItFollowItsSourcesEmbargo(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := withBurst(newCluster(t, 2).withProjects())
		s := c.stores[0]
		c.refused(errs.Denied, c.extracting(eve, "a", "stolen", 1000, 1001)(c.ctx))
		c.must(errors.Join(c.extracting(ann, "a.burst", "inner", 0, 5)(c.ctx), c.joining(ann, "both", "a.burst", "b.burst")(c.ctx)))
		c.must(second(s.Amend(c.ctx, ann, api.AmendRequest{Signal: "inner", FreqMHz: 5})))
		c.must(errors.Join(c.dropping("a.burst")(c.ctx), c.undropping("a.burst", "copy")(c.ctx), c.undropping("a.burst", "")(c.ctx)))
		head, pieces := c.dump("a.burst")
		head.IDs = c.peek("a.burst").IDs
		head.Cluster = "elsewhere"
		c.loadWith(ann, api.LoadOptions{Name: "foreign"}, head, pieces)
		head.Cluster = "here"
		c.loadWith(ann, api.LoadOptions{Name: "loaded"}, head, pieces)
		c.must(c.joining(ann, "placed", "a.burst", "b")(c.ctx))
		c.expectHidden(true, "placed")

		all := []string{"a.burst", "inner", "both", "copy", "loaded"}
		for _, name := range all { // its own terms don't lift its source's
			c.must(c.setProject(ann, name, api.NoProject))
		}
		c.expectHidden(true, all...)
		if start := c.peek("inner").RecordingStart(); *start != (signal.Time{}) {
			t.Errorf("a result of an extract would show everyone the start %s", start)
		}
		for e, err := range (event.Log{Catalog: s.Catalog}).Latest(c.ctx, "") {
			c.must(errors.Join(err, errIf(strings.Contains(e.Detail, secretStart))))
		}
		c.must(errors.Join(c.setProject(ann, "a", api.NoProject), c.setProject(ann, "b", api.NoProject)))
		c.expectHidden(false, all...)

		c.purge("a")
		c.awaitPurges()
		c.must(c.setProject(ann, "a", "ann"))
		c.expectHidden(true, append(all, "foreign")...)

		c.must(c.set(ann, api.SetRequest{Signal: "loaded", Owner: "eve"}))
		more := band(0).request("loaded", api.Distribution{})
		more.Append, more.Meta.Start = true, signal.Time{Picos: 1}
		if _, err := s.BeginIngest(c.ctx, eve, more); err == nil || strings.Contains(err.Error(), "1970") {
			t.Errorf("an owner who may not read an extract is told %v", err)
		}
		c.expectHidden(true, "loaded")
	})
}

func TestAnExtractComesBackFromLostAndFoundAsPrivateAsItsSource(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 2).withProjects()
		backup := c.backup()
		withBurst(c).acceptLoss(backup)
		c.bringBack("a.burst", "back")
		c.must(c.isExtract("back", band(0).stretch(37, 60)))
		c.release("back")
		c.expectHidden(true, "back")
		c.bringBack("a", "a.back")
		c.release("a.back")
		c.expectHidden(false, "back")
	})
}
