package main

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/server/clustertest"
)

// recorder pipes one scan into commands that share a name and a directory of spools.
type recorder struct {
	*site
	name, spools string
	scan         []byte
	samples      []byte // of the scan, as they are read back
}

// piped is a command that reads a pipe.
type piped struct {
	*exec.Cmd
	t    *testing.T
	pipe io.WriteCloser
	err  *bufio.Reader
	said string
}

func (r recorder) start(cluster string, args ...string) *piped {
	return r.command(append([]string{"ingest", r.name, "-", "--via", "0", "--cluster", cluster, "--spool", r.spools}, args...)...)
}

func (r recorder) unstarted(args ...string) *piped {
	p := &piped{t: r.t, Cmd: exec.CommandContext(r.t.Context(), clustertest.Binary(r.t), args...)}
	var err error
	p.pipe, err = p.StdinPipe()
	succeed(r.t, err)
	return p
}

func (r recorder) command(args ...string) *piped {
	p := r.unstarted(args...)
	said, err := p.StderrPipe()
	succeed(r.t, errors.Join(err, p.Start()))
	p.err = bufio.NewReader(said)
	return p
}

// write returns once the command has taken all but a pipeful of some bytes.
func (p *piped) write(data []byte) *piped {
	p.t.Helper()
	if _, err := p.pipe.Write(data); err != nil {
		p.t.Fatalf("%v: %s", err, p.end(false, ""))
	}
	return p
}

func (p *piped) await(text string) *piped {
	p.t.Helper()
	for !strings.Contains(p.said, text) {
		line, err := p.err.ReadString('\n')
		if p.said += line; err != nil {
			p.t.Fatalf("it never said %q: %s", text, p.said)
		}
	}
	return p
}

func (p *piped) end(succeeds bool, text string) string {
	p.t.Helper()
	p.pipe.Close()
	rest, _ := io.ReadAll(p.err)
	if p.said += string(rest); (p.Wait() == nil) != succeeds || !strings.Contains(p.said, text) {
		p.t.Fatalf("%v, want success %v and %q: %s", p.ProcessState, succeeds, text, p.said)
	}
	return p.said
}

func (p *piped) kill(signal syscall.Signal, text string) {
	p.t.Helper()
	succeed(p.t, p.Process.Signal(signal))
	p.end(false, text)
}

// awaitSpooled waits until a spool reaches to some byte of its pipe, and returns how many parts there are.
func (r recorder) awaitSpooled(end int) (parts int) {
	r.eventually(func() error {
		paths, _ := filepath.Glob(filepath.Join(r.spools, "pipe-*", "*.raw"))
		if parts = len(paths); parts > 0 {
			from, _ := strconv.ParseInt(strings.TrimSuffix(filepath.Base(paths[parts-1]), ".raw"), 10, 64)
			info, err := os.Stat(paths[parts-1])
			if err == nil && from+info.Size() == int64(end) {
				return nil
			}
		}
		return errors.New("the spool lacks some of the pipe")
	})
	return parts
}

// awaitRecord waits until the oldest spool's record has some key, since a command does not wait for a disk that is slow.
func (r recorder) awaitRecord(key string) {
	r.eventually(func() error {
		record, err := os.ReadFile(filepath.Join(r.spool(), "record.json"))
		if err == nil && !bytes.Contains(record, []byte(key)) {
			err = errors.New("the record lacks " + key)
		}
		return err
	})
}

func (r recorder) wantStored(ref string, version int64) client.SignalInfo {
	r.t.Helper()
	info, err := r.admin.Info(r.t.Context(), ref)
	if err != nil || info.Open || info.Version != version || !bytes.Equal(r.read(ref), r.samples) {
		r.t.Fatalf("%s has %d samples, and is open: %v; want version %d with the scan's: %v", info.Ref(), info.Samples, info.Open, version, err)
	}
	return info
}

func (r recorder) wantNoSignal() {
	r.t.Helper()
	if _, err := r.admin.Info(r.t.Context(), r.name); !errors.Is(err, errs.NotFound) {
		r.t.Fatalf("%s was stored: %v", r.name, err)
	}
}

func (r recorder) wantSpools(n int) {
	r.t.Helper()
	if left, _ := os.ReadDir(r.spools); len(left) != n {
		r.t.Fatalf("the spools are %v, want %d", left, n)
	}
}

// away returns a way to the cluster that breaks off every call until it is told to come back.
func (r recorder) away() (dir string, back *atomic.Bool) {
	back = new(atomic.Bool)
	return r.tap(func(proxy http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
			if !back.Load() {
				panic(http.ErrAbortHandler)
			}
			proxy.ServeHTTP(w, request)
		})
	}), back
}

// batchOf returns the index of the batch that a request sends: 0 if it is another request, and -1 if it has no JSON.
func batchOf(request *http.Request) int64 {
	var b api.Batch
	body, _ := io.ReadAll(request.Body)
	request.Body = io.NopCloser(bytes.NewReader(body))
	if json.NewDecoder(bytes.NewReader(body)).Decode(&b) != nil {
		return -1
	}
	return b.Index
}

// stalling returns a way to the cluster that never answers some calls, having delivered them or not. await waits for the first.
func (r recorder) stalling(path string, batch int64, deliver bool) (dir string, await func()) {
	var stalled atomic.Bool
	await = func() {
		r.eventually(func() error { return map[bool]error{false: errors.New("nothing has come to " + path)}[stalled.Load()] })
	}
	return r.tap(func(proxy http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
			if request.URL.Path != path || batchOf(request) != batch {
				proxy.ServeHTTP(w, request)
				return
			}
			if reply := httptest.NewRecorder(); deliver {
				if proxy.ServeHTTP(reply, request); reply.Code != http.StatusOK {
					panic(http.ErrAbortHandler)
				}
			}
			stalled.Store(true)
			<-request.Context().Done()
			panic(http.ErrAbortHandler)
		})
	}), await
}

// later returns the scan, as if so many had come before it.
func (r recorder) later(scans int) []byte {
	header := regexp.MustCompile(`OBS_OFFSET +0`).ReplaceAll(r.scan[:4096], fmt.Append(nil, "OBS_OFFSET ", scans*(len(r.scan)-4096)))
	return slices.Concat(append(header, make([]byte, 100)...)[:4096], r.scan[4096:])
}

// recorders returns a maker of recorders that share a cluster and a scan, of two bytes a sample.
func recorders(t *testing.T, samples string) func(*testing.T) recorder {
	t.Parallel()
	s := newSite(t, 3)
	s.run(true, "generate", "-o", "scan.dada", "--samples", samples, "--bw", "16", "--dm", "0", "--period", "0.01")
	s.run(true, "ingest", "file", "scan.dada")
	scan, err := os.ReadFile(filepath.Join(s.dir, "scan.dada"))
	succeed(t, err)
	stored := s.read("file")
	return func(t *testing.T) recorder {
		return recorder{&site{s.Cluster, t, s.admin, s.dir}, filepath.Base(t.Name()), t.TempDir(), scan, stored}
	}
}

func TestASpoolThatHasBeenTrimmedIsResumedAfterAKill(t *testing.T) {
	r := recorders(t, "21200000")(t) // five batches and a little
	dir, stalled := r.stalling("/v1/ingest/batch", 3, false)
	p := r.start(dir, "--spool-size", "48MiB").write(r.scan[:33<<20])
	stalled()
	r.eventually(func() error { // until the first batches are saved, and have been trimmed
		if parts := r.awaitSpooled(33 << 20); parts == 11 {
			return errors.New("nothing is trimmed")
		}
		return nil
	})
	p.write(r.scan[33<<20:])
	r.awaitSpooled(len(r.scan))
	p.kill(syscall.SIGKILL, "")

	dir, stalled = r.stalling("/v1/ingest/batch", 3, false)
	p = r.start(dir)
	p.pipe.Close()
	stalled()
	p.kill(syscall.SIGTERM, "are kept in")
	r.start(r.Dir).end(true, "")
	r.wantStored(r.name, 1)
	r.wantSpools(0)
}

func TestASpool(t *testing.T) {
	newRecorder := recorders(t, "1200000") // more than a pipe holds
	run := func(name string, test func(r recorder)) {
		t.Run(name, func(t *testing.T) { t.Parallel(); test(newRecorder(t)) })
	}
	killedAt := func(r recorder, path string, deliver bool, args ...string) {
		dir, stalled := r.stalling(path, 0, deliver)
		p := r.start(dir, args...).write(r.scan)
		if path != "/v1/ingest" {
			p.pipe.Close()
		}
		stalled()
		r.awaitSpooled(len(r.scan))
		p.kill(syscall.SIGKILL, "")
	}
	for _, path := range []string{"/v1/ingest", "/v1/ingest/batch", "/v1/ingest/close"} {
		for when, deliver := range map[string]bool{"before": false, "after": true} {
			run("killed_"+when+"_"+filepath.Base(path), func(r recorder) {
				killedAt(r, path, deliver)
				r.start(r.Dir).end(true, "is stored")
				r.wantStored(r.name, 1)
				r.wantSpools(0)
				r.start(r.Dir).end(false, "nothing in")
			})
		}
	}
	wantScans := func(r recorder, scans int64) {
		if info, err := r.admin.Info(r.t.Context(), r.name); err != nil || info.Version != scans || info.Samples != scans*1200000 || info.GapSamples != 0 {
			r.t.Fatalf("%s has %d samples, want %d scans: %v", info.Ref(), info.Samples, scans, err)
		}
		r.wantSpools(0)
	}
	run("appends_once_though_overtaken", func(r recorder) {
		r.start(r.Dir).write(r.scan).end(true, "")
		other := r
		r.scan, other.spools = r.later(1), r.t.TempDir()
		killedAt(r, "/v1/ingest/close", true, "--append")
		other.start(r.Dir, "--append").write(other.later(2)).end(true, "")
		r.start(r.Dir).end(true, "@2 is stored")
		wantScans(r, 3)
	})
	run("waits_for_the_cluster_and_for_the_scan_before", func(r recorder) {
		dir, back := r.away()
		first := r.start(dir).write(r.scan)
		first.pipe.Close()
		first.await("until the cluster takes them")
		r.start(r.Dir).end(false, "another command")
		second := r.start(r.Dir, "--append").write(r.later(1)).await("waiting for the command")
		back.Store(true)
		first.end(true, "")
		second.end(true, "")
		wantScans(r, 2)
	})
	run("brings_back_nothing_that_was_dropped", func(r recorder) {
		killedAt(r, "/v1/ingest/batch", false)
		r.run(true, "drop", r.name)
		r.start(r.Dir).end(false, "can't be resumed")
		r.wantNoSignal()
		r.start(r.Dir).write(r.scan).end(true, "")
		r.wantStored(r.name, 2)
		r.wantSpools(0)
	})
	run("keeps_its_user_name_and_project", func(r recorder) {
		r.run(true, "project", "add", "secret")
		r.run(true, "user", "add", "ann")
		killedAt(r, "/v1/ingest", false, "--project", "secret")
		other := r
		other.name = "another"
		other.start(r.Dir).end(false, "nothing in")
		r.start(r.UserDir("ann")).end(false, "whose credentials were in")
		r.start(r.Dir, "--project", "none").end(false, "keeps its own")
		r.wantNoSignal()
		r.start(r.Dir).end(true, "")
		if info := r.wantStored(r.name, 1); info.Project != "secret" {
			r.t.Errorf("its project is %q", info.Project)
		}
	})
	run("outlasts_unreadable_credentials", func(r recorder) {
		link := filepath.Join(r.t.TempDir(), "credentials")
		r.start(link).write(r.scan).end(false, "are kept in "+r.spools)
		r.start(r.Dir).end(false, "it is for the credentials in")
		succeed(r.t, os.Symlink(r.Dir, link))
		r.start(link).end(true, "")
		r.wantStored(r.name, 1)
	})
	run("keeps_all_after_a_fault_of_format", func(r recorder) {
		r.run(true, "project", "add", "hidden")
		p := r.start(r.Dir, "--npol", "2", "--project", "hidden").write(r.scan[:100_000]).await("the pipe is still read")
		_, remedy, _ := strings.Cut(p.write(r.scan[100_000:]).end(false, "--npol does not apply"), "\n  chirpdb ingest NAME ")
		shell := exec.Command("sh", "-ec", `"$0" ingest "$1" `+remedy, clustertest.Binary(r.t), r.name)
		if said, err := shell.CombinedOutput(); err != nil || r.wantStored(r.name, 1).Project != "hidden" {
			r.t.Errorf("%s: %v: %s", remedy, err, said)
		}
	})
	run("is_done_without_if_it_cannot_be_written", func(r recorder) {
		r.spools = filepath.Join(r.dir, "scan.dada", "spools")
		r.start(r.Dir).write(r.scan).end(true, "can't be written")
		r.wantStored(r.name, 1)
	})
}
