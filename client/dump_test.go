package client_test

import (
	"bytes"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/astro/dump"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/server/clustertest"
)

func dumpOf(t *testing.T, c *client.Client, name string) []byte {
	t.Helper()
	var out bytes.Buffer
	_, err := c.Dump(t.Context(), name, &out, nil)
	expect(t, err, nil)
	return out.Bytes()
}

func load(t *testing.T, c *client.Client, dump []byte, o client.LoadOptions, want error) client.SignalInfo {
	t.Helper()
	info, err := c.Load(t.Context(), bytes.NewReader(dump), o, nil)
	expect(t, err, want)
	return info
}

// piecesOf returns a dump without its first two lines.
func piecesOf(dump []byte) []byte { return bytes.SplitN(dump, []byte("\n"), 3)[2] }

func aDumpComesBack(t *testing.T, cluster *clustertest.Cluster) {
	c, ctx := cluster.Client(), t.Context()
	n := newNoise(1<<20, 41)
	n.Coding, n.Header = client.Coding{Bits: 2, Complex: true, Levels: []float32{-3, -1, 1, 3}}, map[string]string{"INSTRUMENT": "é \n <x>"}
	n.data = n.data[:1<<20]
	source := n.source()
	whole := source.Read
	source.Read = func(dst []byte, from, to int64) (int64, []client.Gap, error) {
		got, _, err := whole(dst, from, to)
		return got, signal.ClipGaps(nil, []client.Gap{{Streams: 1, From: 300_000, To: 400_001}}, n.Range(from, to)), err
	}
	_, err := c.Ingest(ctx, "taped", source, client.IngestOptions{})
	expect(t, err, nil)
	names := []string{"taped"}
	for name, change := range map[string]func(*client.JobRequest){
		"taped.stripes":    func(r *client.JobRequest) { r.Method = "transpose" },
		"taped.voltages":   func(r *client.JobRequest) { r.Method = "subbands" },
		"taped.filterbank": func(r *client.JobRequest) { r.Output, r.Channels = signal.Filterbank, 16 },
		"taped.profile":    func(r *client.JobRequest) { r.Output, r.Period, r.Bins = signal.Profile, 0.001, 32 },
		"taped.spectrum":   func(r *client.JobRequest) { r.Args = client.Args{Op: "fft"} },
	} {
		r := dedisperse("taped", 1, name)
		change(&r)
		_, err := c.Run(ctx, r, nil)
		expect(t, err, nil)
		names = append(names, name)
	}
	for _, name := range names {
		was, err := c.Info(ctx, name)
		expect(t, err, nil)
		dump := dumpOf(t, c, name)
		if int64(len(dump)) > was.Bytes+was.Bytes/50+8<<10 {
			t.Errorf("%s stores %d bytes, and its dump has %d", name, was.Bytes, len(dump))
		}
		load(t, c, dump, client.LoadOptions{}, errs.Exists)
		back := load(t, c, dump, client.LoadOptions{Name: name + ".back"}, nil)
		if all := was.Range(0, was.Samples); !bytes.Equal(read(t, c, back.Signal, all), read(t, c, was.Signal, all)) || !bytes.Equal(piecesOf(dumpOf(t, c, back.Name)), piecesOf(dump)) {
			t.Errorf("%s came back with other samples", name)
		}
		was.Name, was.Segments, was.MirrorSegments = back.Name, back.Segments, back.MirrorSegments
		was.ID, was.Sources = back.ID, back.Sources // under another name it is a signal of its own
		was.Maker = ""                              // no job made the copy
		if !reflect.DeepEqual(was, back) || name == "taped.profile" && !back.Weighted {
			t.Errorf("%+v\ncame back as\n%+v", was, back)
		}
	}

	dump := dumpOf(t, c, "taped")
	_, err = c.Redistribute(ctx, client.RedistributeRequest{Signal: "taped", Distribution: client.Distribution{Key: "stream"}})
	expect(t, err, nil)
	if split := load(t, c, dumpOf(t, c, "taped"), client.LoadOptions{Name: "taped.split"}, nil); split.Key != "stream" {
		t.Errorf("a signal that was distributed by stream came back by %s", split.Key)
	}
	_, err = c.Ingest(ctx, "taped.back", noise{n.Meta, newNoise(1<<18, 42).data}.source(), client.IngestOptions{Append: true})
	expect(t, err, nil)

	first := len(dump) - len(piecesOf(dump))
	second := first + bytes.IndexByte(dump[first:], '\n') + 1 + 256<<10
	spoilt := [][]byte{nil, slices.Concat(dump, dump), slices.Concat(dump[:second], dump[first:len(dump)-(second-first)])}
	for _, at := range []int{5, 13, 20, first - 2, first, first + 30, second - 1, second, len(dump) - 1} {
		flipped := slices.Clone(dump)
		flipped[at] ^= 1
		spoilt = append(spoilt, dump[:at], flipped)
	}
	for _, dump := range spoilt {
		load(t, c, dump, client.LoadOptions{Name: "spoilt"}, errs.Invalid)
	}
	if info := load(t, c, append(dump, make([]byte, 100_000)...), client.LoadOptions{Name: "spoilt"}, nil); info.Version != 1 {
		t.Errorf("the refused dumps used up versions: this one is %s", info.Ref())
	}
}

// A job adds keys to its input's header, and one of its pieces has the gaps of many batches.
func dumpsAtTheLimitsLoad(t *testing.T, cluster *clustertest.Cluster) {
	c, n := cluster.Client(), newNoise(1<<18, 45)
	n.Header = map[string]string{"NOTE": strings.Repeat("x", 64<<10-len("NOTE"))}
	n.ingest(t, c, "wordy")
	folded, voltages := dedisperse("wordy", 0.1, "wordy.folded"), dedisperse("wordy", 0.1, "wordy.clean")
	folded.Output, folded.Period, folded.Bins = signal.Profile, 0.001, 32
	for _, r := range []client.JobRequest{folded, voltages} {
		_, err := c.Run(t.Context(), r, nil)
		expect(t, err, nil)
	}

	whole := dumpOf(t, c, "wordy.clean")
	pieces := piecesOf(whole)
	first, line, err := dump.NewReader(bytes.NewReader(pieces)).Piece()
	expect(t, err, nil)
	for i := range int64(100_000) {
		first.Gaps = append(first.Gaps, client.Gap{Streams: 1, From: 2 * i, To: 2*i + 1, Inherited: true, Swept: true})
	}
	gappy, err := first.Encode()
	expect(t, err, nil)
	load(t, c, slices.Concat(whole[:len(whole)-len(pieces)], gappy, pieces[len(line):]), client.LoadOptions{Name: "wordy.gappy"}, nil)
	if !bytes.HasPrefix(piecesOf(dumpOf(t, c, "wordy.gappy")), gappy) {
		t.Error("a piece came back with other gaps")
	}
	load(t, c, dumpOf(t, c, "wordy.folded"), client.LoadOptions{Name: "wordy.back"}, nil)
}

func aLoadedSignalIsAsPrivate(t *testing.T, cluster *clustertest.Cluster) {
	admin, ctx := cluster.Client(), t.Context()
	owner, member, other := cluster.User("olga"), cluster.User("mel"), cluster.User("otto")
	_, err := admin.AddProject(ctx, "tapes", "mel")
	expect(t, err, nil)
	private := client.Access{Project: "tapes", PublicFrom: client.Date{Time: time.Date(2200, 1, 1, 0, 0, 0, 0, time.UTC)}}
	readable := func(c *client.Client, name string, want error) {
		t.Helper()
		_, err := c.Dump(ctx, name, new(bytes.Buffer), nil)
		expect(t, err, want)
	}
	set := func(c *client.Client, name, project string) {
		t.Helper()
		r := client.SetRequest{Signal: name, Project: &project}
		_, err := c.Set(ctx, r)
		expect(t, err, nil)
	}
	_, err = owner.Ingest(ctx, "secret", newNoise(1<<16, 43).source(), client.IngestOptions{Access: private})
	expect(t, err, nil)
	_, err = member.Run(ctx, dedisperse("secret", 0.1, "secret.clean"), nil)
	expect(t, err, nil)
	readable(other, "secret", errs.Denied)
	raw, clean := dumpOf(t, member, "secret"), dumpOf(t, member, "secret.clean")

	load(t, member, raw, client.LoadOptions{Name: "secret.1", Owner: "olga"}, errs.Denied)
	load(t, admin, raw, client.LoadOptions{Name: "secret.1", Owner: "nobody"}, errs.NotFound)
	for name, c := range map[string]*client.Client{"olga": admin, "mel": member} {
		if info := load(t, c, raw, client.LoadOptions{Name: "secret." + name}, nil); info.Owner != name || info.Access != private {
			t.Errorf("what %s loaded belongs to %s and is %s", c.User(), info.Owner, info.Access)
		}
		readable(other, "secret."+name, errs.Denied)
	}
	set(member, "secret.mel", "none")
	readable(other, "secret", errs.Denied) // a copy is another signal

	load(t, member, clean, client.LoadOptions{Name: "secret.follows"}, nil)
	readable(other, "secret.follows", errs.Denied)
	_, err = owner.Purge(ctx, "secret")
	expect(t, err, nil)
	load(t, member, clean, client.LoadOptions{Name: "secret.orphan"}, nil)
	readable(other, "secret.orphan", errs.Denied)
	readable(member, "secret.orphan", nil)
	set(owner, "secret", "none")
	readable(other, "secret.follows", nil)

	// These were public when they were dumped.
	newNoise(1<<16, 44).ingest(t, owner, "open")
	_, err = owner.Run(ctx, dedisperse("open", 0.1, "open.clean"), nil)
	expect(t, err, nil)
	raw, clean = dumpOf(t, owner, "open"), dumpOf(t, owner, "open.clean")
	set(owner, "open", "tapes")
	for name, dump := range map[string][]byte{"open.back": raw, "open.clean.back": clean} {
		load(t, admin, dump, client.LoadOptions{Name: name}, nil)
		readable(other, name, errs.Denied)
		readable(member, name, nil)
	}
}
