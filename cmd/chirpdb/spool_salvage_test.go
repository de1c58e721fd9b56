package main

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/api"
)

// killedOnceOpen leaves a spool of the whole scan, whose version has no batch.
func (r recorder) killedOnceOpen(data []byte, args ...string) {
	dir, stalled := r.stalling("/v1/ingest/batch", 0, false)
	p := r.start(dir, args...).write(data)
	p.pipe.Close()
	stalled()
	r.awaitSpooled(len(data))
	r.awaitRecord(`"ref"`)
	p.kill(syscall.SIGKILL, "")
}

// vdifThreads returns the frames of two threads whose widths differ.
func vdifThreads(frames int) (data []byte) {
	for i := range 2 * frames {
		thread, number := uint32(i%2), uint32(i/2)
		data, _ = binary.Append(data, binary.LittleEndian, [8]uint32{100, 40<<24 | number, 1032 / 8, (7-6*thread)<<26 | thread<<16})
		data = append(data, bytes.Repeat([]byte{byte(i), 0x5a}, 500)...)
	}
	return data
}

func TestASpoolThatIsGivenAsAFile(t *testing.T) {
	newRecorder := recorders(t, "1200000")
	run := func(name string, test func(r recorder)) {
		t.Run(name, func(t *testing.T) { t.Parallel(); test(newRecorder(t)) })
	}
	wantProject := func(r recorder, project string) {
		r.t.Helper()
		if info := r.salvage(r.name+"_rest", ""); info.Project != project {
			r.t.Errorf("its project is %q, want %q", info.Project, project)
		}
	}
	run("does_not_take_the_readers_of_a_namesake", func(r recorder) {
		r.run(true, "project", "add", "first")
		r.killedOnceOpen(r.scan, "--project", "first")
		r.run(true, "drop", r.name)
		r.run(true, "ingest", r.name, "scan.dada")
		wantProject(r, "first")
	})
	run("is_as_private_as_its_scan_was_made", func(r recorder) {
		r.run(true, "project", "add", "later")
		r.killedOnceOpen(r.scan)
		r.run(true, "set", r.name, "--project", "later")
		r.run(true, "drop", r.name)
		wantProject(r, "later")
	})
	run("is_its_owners_once_that_is_forgotten", func(r recorder) {
		r.killedOnceOpen(r.scan)
		r.run(true, "drop", r.name, "--purge")
		wantProject(r, api.OwnerOnly)
	})
	run("is_not_appended_to_a_public_signal_if_private", func(r recorder) {
		r.run(true, "ingest", r.name, "scan.dada", "--project", api.OwnerOnly)
		r.killedOnceOpen(r.later(1), "--append")
		r.run(true, "drop", r.name, "--purge")
		r.run(true, "ingest", r.name, "scan.dada")
		r.command("ingest", r.name, r.spool(), "--append", "--cluster", r.Dir).end(false, "is left as it is")
		r.wantStored(r.name, 3)
	})
	run("finishes_its_scan_after_a_set_and_a_mistaken_name", func(r recorder) {
		r.run(true, "project", "add", "extended")
		r.killedOnceOpen(r.scan, "--project", "extended", "--public-from", "2040-01-01")
		r.run(true, "set", r.name, "--public-from", "2041-01-01")
		r.command("ingest", "file", r.spool(), "--cluster", r.Dir).end(false, "is left as it is")
		r.start(r.Dir).end(true, "")
		r.wantStored(r.name, 1)
	})
	run("is_not_sent_to_a_namesake_that_it_never_saw", func(r recorder) {
		r.run(true, "ingest", r.name, "scan.dada", "--project", api.OwnerOnly)
		r.killedInAnOutage(r.later(1), "--append")
		r.run(true, "drop", r.name)
		r.run(true, "ingest", r.name, "scan.dada")
		r.start(r.Dir).end(false, "has been used again")
		r.command("ingest", r.name, r.spool(), "--append", "--cluster", r.Dir).end(false, "is left as it is")
		r.wantStored(r.name, 2)
	})
	run("is_not_sent_to_a_namesake_whose_first_version_is_dropped", func(r recorder) {
		r.run(true, "ingest", r.name, "scan.dada", "--project", api.OwnerOnly)
		r.killedInAnOutage(r.later(2), "--append")
		r.run(true, "drop", r.name)
		r.run(true, "ingest", r.name, "scan.dada")
		r.command("ingest", r.name, "-", "--append", "--cluster", r.Dir, "--spool", r.t.TempDir()).write(r.later(1)).end(true, "")
		r.run(true, "drop", r.name+"@2")
		r.start(r.Dir).end(false, "has been used again")
	})
	run("is_not_sent_to_a_namesake_of_the_first_scan_that_it_waited_behind", func(r recorder) {
		dir, back := r.away()
		first := r.start(dir, "--project", api.OwnerOnly).write(r.scan).await("until the cluster takes them")
		r.start(dir, "--append").write(r.later(1)).await("waiting for the command").kill(syscall.SIGTERM, "")
		back.Store(true)
		first.end(true, "")
		r.run(true, "drop", r.name)
		r.run(true, "ingest", r.name, "scan.dada")
		r.start(r.Dir).end(false, "has been used again")
	})
	run("follows_a_first_scan_though_its_record_does_not_say_so", func(r recorder) {
		r.run(true, "ingest", r.name, "scan.dada")
		r.run(true, "drop", r.name)
		r.killedInAnOutage(r.scan)
		first, aside := r.spool(), filepath.Join(r.t.TempDir(), "aside")
		succeed(r.t, os.Rename(first, aside))
		r.killedInAnOutage(r.later(1), "--append")
		succeed(r.t, os.Rename(aside, first))
		r.start(r.Dir).end(true, "")
		r.wantNight(2)
	})
	run("follows_the_first_scan_of_a_name_that_was_used_before", func(r recorder) {
		r.run(true, "ingest", r.name, "scan.dada")
		r.run(true, "drop", r.name)
		dir, _ := r.away()
		first := r.start(dir).write(r.scan).await("until the cluster takes them")
		r.start(dir, "--append").write(r.later(1)).await("waiting for the command").kill(syscall.SIGTERM, "")
		first.kill(syscall.SIGTERM, "")
		r.start(r.Dir).end(true, "")
		r.wantNight(2)
	})
	run("gives_its_project_to_a_longer_spool_that_it_replays", func(r recorder) {
		r.run(true, "project", "add", "merged")
		r.killedInAnOutage(r.scan)
		dir, _ := r.away()
		r.start(dir, "--project", "merged").write(r.scan[:2_000_000]).await("until the cluster takes them").kill(syscall.SIGTERM, "")
		r.start(r.Dir).end(true, "")
		if info := r.wantStored(r.name, 1); info.Project != "merged" {
			r.t.Errorf("its project is %q", info.Project)
		}
	})
	run("gives_its_project_to_a_replay", func(r recorder) {
		r.run(true, "project", "add", "replayed")
		r.killedInAnOutage(r.scan[:2_000_000], "--project", "replayed")
		r.start(r.Dir).write(r.scan).end(true, "")
		if info := r.wantStored(r.name, 1); info.Project != "replayed" {
			r.t.Errorf("its project is %q", info.Project)
		}
	})
	run("stays_until_all_its_threads_are_stored", func(r recorder) {
		r.start(r.Dir, "--freq", "1400", "--bw", "1", "--npol", "1").write(vdifThreads(100)).end(false, "--threads")
		low := r.salvage("low", "the VDIF threads [1]", "--threads", "0", "--freq", "1400", "--bw", "0.5", "--sample-rate", "1e6", "--npol", "1")
		high := r.salvage("high", "", "--threads", "1", "--freq", "1500", "--bw", "2", "--sample-rate", "4e6", "--npol", "1")
		if r.wantSpools(0); low.Samples != 100_000 || high.Samples != 400_000 {
			r.t.Errorf("they have %d and %d samples", low.Samples, high.Samples)
		}
	})
}

func TestASpoolOfSeveralBatches(t *testing.T) {
	newRecorder := recorders(t, "18000000")
	run := func(name string, test func(r recorder)) {
		t.Run(name, func(t *testing.T) { test(newRecorder(t)) })
	}
	const end = 3*batchBytes + 4<<20
	for name, at := range map[string]int{"in_what_was_deleted": batchBytes / 2 * 3 / 2, "in_what_it_still_has": end - 1} {
		run("outlasts_a_replay_that_differs_"+name, func(r recorder) {
			r.killedOnceTrimmed(end)
			other := slices.Clone(r.scan)
			other[at]++
			r.start(r.Dir).write(other).end(false, "not taken for a replay")
			r.start(r.Dir).end(false, "@1 is stored")
			r.samples = r.samples[:len(r.samples)/(len(r.scan)-4096)*(end-4096)]
			r.wantStored(r.name, 1)
			if r.salvage(name, "").Samples != 18000000 {
				r.t.Error("the replay is not whole")
			}
		})
	}
	run("is_not_closed_short_by_a_shorter_replay", func(r recorder) {
		r.killedOnceTrimmed(len(r.scan) - 4<<20)
		r.start(r.Dir).write(r.scan[:end]).end(true, "")
		r.samples = r.samples[:len(r.samples)/(len(r.scan)-4096)*(len(r.scan)-4<<20-4096)]
		r.wantStored(r.name, 1)
		r.wantSpools(0)
	})
	run("is_replayed_after_it_went_on_as_a_new_version", func(r recorder) {
		r.killedOnceTrimmed(end)
		r.run(true, "close", r.name)
		dir, stalled := r.stalling("/v1/ingest/batch", 1, false)
		p := r.start(dir)
		p.pipe.Close()
		stalled()
		p.kill(syscall.SIGTERM, "")
		r.start(r.Dir).write(r.scan).end(true, "")
		r.wantSpools(0)
		r.wantStored(r.name, 2)
	})
	run("is_trimmed_while_it_is_compared_with_a_closed_version", func(r recorder) {
		dir, stalled := r.stalling("/v1/ingest/close", 0, true)
		p := r.start(dir).write(r.scan)
		p.pipe.Close()
		stalled()
		p.kill(syscall.SIGKILL, "")
		r.start(r.Dir, "--spool-size", "1MiB").write(r.scan).end(true, "")
		r.wantStored(r.name, 1)
		r.wantSpools(0)
	})
	// The way to the cluster hides the first batch, as a restore with loss would until it has been taken back.
	run("is_not_trimmed_or_sent_behind_a_hole", func(r recorder) {
		var holed atomic.Bool
		dir := r.tap(func(proxy http.Handler) http.Handler {
			return http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
				var reply map[string]any
				recorded := httptest.NewRecorder()
				proxy.ServeHTTP(recorded, request)
				body := recorded.Body.Bytes()
				if holed.Load() && json.Unmarshal(body, &reply) == nil {
					if stored, ok := reply["stored"].([]any); ok {
						reply["stored"] = stored[1:]
					}
					if signals, ok := reply["signals"].([]any); ok && len(signals) > 0 {
						signals[0].(map[string]any)["samples"] = 0
					}
					body, _ = json.Marshal(reply)
				}
				for key, values := range recorded.Header() {
					if key != "Content-Length" {
						w.Header()[key] = values
					}
				}
				w.WriteHeader(recorded.Code)
				_, _ = w.Write(body) // the command may have hung up
			})
		})
		firstKept := filepath.Join("pipe-*", "0000000008388608.raw") // it has the batch of the first mark
		p := r.start(dir, "--spool-size", "64MiB").write(r.scan[:2*batchBytes+4<<20])
		r.eventually(func() error {
			if r.awaitSpooled(2*batchBytes+4<<20) == 5 {
				return errors.New("nothing is trimmed")
			}
			return nil
		})
		holed.Store(true)
		p.write(r.scan[2*batchBytes+4<<20:]).await("takes them back from lost+found")
		if kept, _ := filepath.Glob(filepath.Join(r.spools, firstKept)); len(kept) == 0 {
			r.t.Error("the spool was trimmed behind the hole")
		}
		holed.Store(false)
		p.end(true, "")
		r.wantStored(r.name, 1)
	})
}
