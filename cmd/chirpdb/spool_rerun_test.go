package main

import (
	"bytes"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/api"
)

// batchBytes is the size of a piped batch, which has half as many of a recorder's samples.
const batchBytes = 8 << 20

// spool returns the directory of the oldest spool.
func (r recorder) spool() string {
	dirs, _ := filepath.Glob(filepath.Join(r.spools, "pipe-*"))
	return dirs[0]
}

// salvage stores that spool under a name.
func (r recorder) salvage(name, text string, args ...string) client.SignalInfo {
	r.t.Helper()
	r.command(append([]string{"ingest", name, r.spool(), "--cluster", r.Dir}, args...)...).end(true, text)
	info, err := r.admin.Info(r.t.Context(), name)
	succeed(r.t, err)
	return info
}

// killedInAnOutage leaves a spool of some bytes, which has opened no version.
func (r recorder) killedInAnOutage(data []byte, args ...string) {
	dir, _ := r.away()
	p := r.start(dir, args...).write(data).await("until the cluster takes them")
	r.awaitSpooled(len(data))
	p.kill(syscall.SIGKILL, "")
}

// awaitSaved waits until readers see some batches of the scan.
func (r recorder) awaitSaved(batches int64) {
	r.eventually(func() error {
		info, err := r.admin.Info(r.t.Context(), r.name)
		if err == nil && info.Samples != batches*batchBytes/2 {
			err = errors.New("other batches are saved")
		}
		return err
	})
}

// killedOnceTrimmed leaves a spool of the scan's first bytes, without its middle. Batches 0 and 1 are saved.
func (r recorder) killedOnceTrimmed(end int, args ...string) {
	dir, stalled := r.stalling("/v1/ingest/batch", 2, false)
	p := r.start(dir, append(args, "--spool-size", "32MiB")...).write(r.scan[:end])
	stalled()
	r.awaitSaved(2)
	r.eventually(func() error {
		if r.awaitSpooled(end) > (end-1)>>21 {
			return errors.New("nothing is trimmed")
		}
		return nil
	})
	p.kill(syscall.SIGKILL, "")
}

func TestASpoolWithoutItsMiddle(t *testing.T) {
	newRecorder := recorders(t, "18000000") // four batches and a little
	run := func(name string, test func(r recorder)) {
		t.Run(name, func(t *testing.T) { test(newRecorder(t)) })
	}
	const end = 3*batchBytes + 4<<20
	first := func(r recorder) recorder { // of the bytes before end
		r.samples = r.samples[:len(r.samples)/(len(r.scan)-4096)*(end-4096)]
		return r
	}
	run("is_appended_after_a_close", func(r recorder) {
		r.killedOnceTrimmed(end)
		r.run(true, "close", r.name)
		r.start(r.Dir).end(true, "the rest of the pipe is appended")
		first(r).wantStored(r.name, 2)
		r.wantSpools(0)
	})
	run("goes_on_if_closed_under_its_command", func(r recorder) {
		p := r.start(r.Dir, "--spool-size", "32MiB").write(r.scan[:2*batchBytes+4<<20])
		r.awaitSaved(2)
		r.run(true, "close", r.name)
		p.write(r.scan[2*batchBytes+4<<20:]).end(true, "")
		r.wantStored(r.name, 2)
		r.wantSpools(0)
	})
	run("takes_another_name_after_a_drop", func(r recorder) {
		r.run(true, "project", "add", "dropped")
		r.killedOnceTrimmed(end, "--project", "dropped")
		r.run(true, "close", r.name)
		r.run(true, "drop", r.name)
		if said := r.start(r.Dir).end(false, "ingest NAME '"+r.spool()); strings.Contains(said, "drop it") || strings.Contains(said, "/dev/null") {
			r.t.Errorf("it advises: %s", said)
		}
		file, err := r.admin.Info(r.t.Context(), "file")
		succeed(r.t, err)
		rest, all := r.salvage("rest", "begins at sample 4194304"), first(r).samples
		if rest.Project != "dropped" || rest.Start != file.Start.AddSamples(batchBytes/2, file.Rate) ||
			rest.Samples != (end-4096-batchBytes)/2 || !bytes.HasSuffix(all, r.read("rest")) {
			r.t.Errorf("it has %d samples from %s, for %q", rest.Samples, rest.Start, rest.Project)
		}
		r.wantSpools(0)
	})
	run("keeps_what_a_close_made_a_gap_of", func(r recorder) {
		var overtaken atomic.Bool
		dir := r.tap(func(proxy http.Handler) http.Handler {
			return http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
				switch reply := httptest.NewRecorder(); batchOf(request) {
				case 1:
					<-request.Context().Done()
				case 2: // its acknowledgement is withheld
					proxy.ServeHTTP(reply, request)
					overtaken.CompareAndSwap(false, reply.Code == http.StatusOK)
				default:
					proxy.ServeHTTP(w, request)
					return
				}
				panic(http.ErrAbortHandler)
			})
		})
		p := r.start(dir).write(r.scan[:end])
		r.awaitSaved(1)
		r.awaitSpooled(end)
		r.eventually(func() error { return map[bool]error{false: errors.New("batch 2 is not saved")}[overtaken.Load()] })
		p.kill(syscall.SIGKILL, "")
		r.run(true, "close", r.name)
		r.start(r.Dir).end(false, "closed with gaps")
		r.salvage("mended", "")
		first(r).wantStored("mended", 1)
	})
	run("closes_what_was_saved_if_a_power_cut_took_the_rest", func(r recorder) {
		r.killedOnceTrimmed(end)
		parts, _ := filepath.Glob(filepath.Join(r.spool(), "*.raw"))
		for _, part := range parts[1:] {
			succeed(r.t, os.Remove(part))
		}
		r.start(r.Dir).end(true, "are missing")
		saved := r.samples[:len(r.samples)/(len(r.scan)-4096)*2*batchBytes]
		info, err := r.admin.Info(r.t.Context(), r.name)
		if err != nil || info.Open || info.Samples-info.GapSamples != batchBytes || !bytes.HasPrefix(r.read(r.name), saved) {
			r.t.Errorf("it has %d samples, and the gaps %v: %v", info.Samples, info.Gaps, err)
		}
	})
	run("is_stored_up_to_a_fault_and_keeps_the_rest", func(r recorder) {
		next := r.later(1)[:8192]
		p := r.start(r.Dir, "--spool-size", "16MiB").write(r.scan).write(bytes.Replace(next, []byte("NBIT"), []byte("NOPE"), 1))
		p.end(false, "is stored, but is not all of the pipe")
		r.wantStored(r.name, 1)
		r.start(r.Dir).end(false, "is not the same recording")
		if rest := r.salvage("after_the_fault", "", "--header", "NBIT=8"); rest.Samples != 2048 {
			r.t.Errorf("the rest has %d samples", rest.Samples)
		}
		r.wantSpools(0)
	})
	run("is_replaced_by_a_replay", func(r recorder) {
		r.killedOnceTrimmed(end)
		r.start(r.Dir).write(r.scan).end(true, "")
		r.wantStored(r.name, 1)
		r.wantSpools(0)
	})
}

func TestAPipeThatIsRunAgain(t *testing.T) {
	newRecorder := recorders(t, "1200000")
	run := func(name string, test func(r recorder)) {
		t.Run(name, func(t *testing.T) { t.Parallel(); test(newRecorder(t)) })
	}
	const half = 1_200_000
	run("is_stored_whole", func(r recorder) {
		r.killedInAnOutage(r.scan[:half])
		r.start(r.Dir).write(r.scan).end(true, "")
		r.wantStored(r.name, 1)
		r.wantSpools(0)
	})
	run("is_stored_whole_though_killed_again", func(r recorder) {
		r.killedInAnOutage(r.scan[:half])
		r.killedInAnOutage(r.scan)
		r.start(r.Dir).end(true, "")
		r.wantStored(r.name, 1)
		r.wantSpools(0)
	})
	run("leaves_one_spool_however_often_refused", func(r recorder) {
		taken := r
		taken.name = "file"
		for range 3 {
			taken.start(r.Dir).write(r.scan).end(false, "exists")
		}
		r.wantSpools(1)
		r.start(r.Dir).write(r.scan).end(true, "")
		r.wantSpools(0)
	})
	run("spares_a_spool_that_has_more_or_other_bytes", func(r recorder) {
		other := slices.Clone(r.scan)
		other[len(other)-1]++
		r.start(r.Dir, "--npol", "2").write(other).end(false, "does not apply")
		r.start(r.Dir, "--npol", "2").write(r.scan[:half]).end(false, "may have more")
		r.wantSpools(2)
		r.start(r.Dir).write(r.scan).end(true, "may have more")
		r.wantSpools(1)
		r.name = "unrelated"
		r.start(r.Dir).write(r.later(1)).end(true, "are not stored: 1")
	})
	run("closes_no_later_scan", func(r recorder) {
		r.start(r.Dir).write(r.scan).end(true, "")
		r.killedInAnOutage(r.later(1)[:half], "--append")
		r.start(r.Dir, "--append").write(r.scan).end(false, "earlier")
		r.wantStored(r.name, 1)
	})
	run("leaves_another_scan_of_its_name_alone", func(r recorder) {
		r.killedInAnOutage(r.later(1))
		r.start(r.Dir).write(r.scan).end(true, "it is another pipe's")
		r.wantStored(r.name, 1)
		other := r
		other.name = "bystander"
		succeed(r.t, os.Chtimes(r.spool(), time.Time{}, time.Now().Add(-2*time.Hour)))
		other.start(r.Dir).end(false, "are not stored: 1")
		r.salvage("other_scan", "")
		r.wantStored("other_scan", 1)
	})
	run("keeps_the_readers_of_what_it_was_to_follow", func(r recorder) {
		r.run(true, "project", "add", "followed")
		r.start(r.Dir, "--project", "followed").write(r.scan).end(true, "")
		r.start(r.Dir, "--append").write(r.later(1000)).end(false, "another name")
		if info := r.salvage("much_later", ""); info.Project != "followed" {
			r.t.Errorf("its project is %q", info.Project)
		}
	})
}

func TestASpoolAfterAPowerCut(t *testing.T) {
	newRecorder := recorders(t, "1200000")
	// Release 0.5.0 wrote no checksums. Its lock named the boot in which the spool was written.
	const summed, sameBoot, otherBoot = "", "synced", "another boot"
	run := func(name, lock string, test func(r recorder, secondPart string)) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRecorder(t)
			r.killedInAnOutage(r.scan, "--spool-size", "16MiB")
			if lock != summed {
				sums, _ := filepath.Glob(filepath.Join(r.spool(), "*.sum"))
				for _, path := range append(sums, filepath.Join(r.spool(), "record.spare")) {
					succeed(t, os.Remove(path))
				}
				succeed(t, os.WriteFile(filepath.Join(r.spool(), "lock"), []byte(lock), 0o600))
			}
			test(r, filepath.Join(r.spool(), "0000000001048576.raw"))
		})
	}
	change := func(r recorder, part string, to []byte) {
		data, err := os.ReadFile(part)
		copy(data[8192:], to)
		succeed(r.t, errors.Join(err, os.WriteFile(part, data, 0o600)))
	}
	// wantGap checks that the scan is stored, but for a gap that has just some bytes of the second part, and at most a block more on each side.
	// If the part still has those bytes, it must be set aside.
	wantGap := func(r recorder, from, to int64, setAside bool) {
		r.start(r.Dir).end(true, "the spool is damaged")
		if kept, _ := filepath.Glob(filepath.Join(r.spools, "left-out-*", "*.raw")); (len(kept) == 1) != setAside {
			r.t.Fatalf("it has set aside %v", kept)
		} else if setAside {
			succeed(r.t, os.RemoveAll(filepath.Dir(kept[0])))
		}
		info, err := r.admin.Info(r.t.Context(), r.name)
		from, to = (1<<20+from-4096)/2, (1<<20+to-4096)/2
		if err != nil || info.Open || len(info.Gaps) != 1 {
			r.t.Fatalf("it has the gaps %v: %v", info.Gaps, err)
		}
		if g := info.Gaps[0]; g.From > from || g.From < from-2048 || g.To < to || g.To > to+2048 {
			r.t.Errorf("its gap is %+v, want %d to %d", g, from, to)
		}
		each, want := int64(len(r.samples))/1200000, slices.Clone(r.samples)
		if clear(want[info.Gaps[0].From*each : info.Gaps[0].To*each]); !bytes.Equal(r.read(r.name), want) {
			r.t.Error("the samples beside the gap are not the scan's")
		}
		r.wantSpools(0)
	}
	for name, lock := range map[string]string{"with_checksums": summed, "without": otherBoot} {
		run("is_sent_if_sound_"+name, lock, func(r recorder, _ string) {
			r.start(r.Dir).end(true, "")
			r.wantStored(r.name, 1)
		})
		run("has_a_gap_for_zeros_"+name, lock, func(r recorder, part string) {
			change(r, part, make([]byte, 8192))
			wantGap(r, 8192, 16384, true)
		})
		run("has_a_gap_for_a_short_part_"+name, lock, func(r recorder, part string) {
			succeed(r.t, os.Truncate(part, 4096))
			wantGap(r, 4096, 1<<20, false)
		})
	}
	run("has_a_gap_for_changed_bytes", summed, func(r recorder, part string) {
		change(r, part, []byte("rot!"))
		wantGap(r, 8192, 8196, true)
	})
	run("is_not_suspected_after_a_kill_without_checksums", sameBoot, func(r recorder, part string) {
		change(r, part, make([]byte, 8192))
		r.start(r.Dir).end(true, "")
		if info, err := r.admin.Info(r.t.Context(), r.name); err != nil || info.GapSamples != 0 {
			r.t.Errorf("it has the gaps %v: %v", info.Gaps, err)
		}
	})
	run("is_private_without_its_record", summed, func(r recorder, _ string) {
		succeed(r.t, os.Truncate(filepath.Join(r.spool(), "record.json"), 0))
		r.start(r.Dir).end(false, "its record is damaged")
		r.salvage(r.name, "only its owner")
		if info := r.wantStored(r.name, 1); info.Project != api.OwnerOnly {
			r.t.Errorf("its project is %q", info.Project)
		}
	})
}
