package main

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
)

// wantNight checks that a recorder's signal is so many of its scans, with no gap, and that no spool is left.
func (r recorder) wantNight(scans int) {
	r.t.Helper()
	info, err := r.admin.Info(r.t.Context(), r.name)
	if err != nil || info.Open || info.GapSamples != 0 || !bytes.Equal(r.read(r.name), bytes.Repeat(r.samples, scans)) {
		r.t.Fatalf("%s has %d samples and the gaps %v, want %d scans: %v", info.Ref(), info.Samples, info.Gaps, scans, err)
	}
	r.wantSpools(0)
}

// awaitOpen waits until the recorder's signal has an open version.
func (r recorder) awaitOpen() {
	r.eventually(func() error {
		info, err := r.admin.Info(r.t.Context(), r.name)
		if err == nil && !info.Open {
			err = errors.New("no version is open")
		}
		return err
	})
}

func TestPipedScansKeepTheirOrder(t *testing.T) {
	newRecorder := recorders(t, "1200000")
	run := func(name string, test func(r recorder)) {
		t.Run(name, func(t *testing.T) { t.Parallel(); test(newRecorder(t)) })
	}
	const waits, queues = "until the cluster takes them", "waiting for the command"
	run("though_their_commands_start_ahead", func(r recorder) {
		r.start(r.Dir).write(r.scan).end(true, "")
		dir, back := r.away()
		third, second := r.start(r.Dir, "--append"), r.start(dir, "--append")
		second.write(r.later(1)).await(waits).pipe.Close()
		third.write(r.later(2)).await(queues)
		back.Store(true)
		second.end(true, "")
		third.end(true, "")
		r.wantNight(3)
	})
	run("behind_another_recorders_open_version", func(r recorder) {
		other := r
		other.spools = r.t.TempDir()
		first := other.start(r.Dir).write(r.scan)
		r.awaitOpen()
		second := r.start(r.Dir, "--append").write(r.later(1)).await("is still being ingested")
		second.kill(syscall.SIGTERM, "are kept in")
		first.end(true, "")
		r.start(r.Dir, "--append").write(r.later(2)).end(true, "@2 is stored")
		r.wantNight(3)
	})
	run("with_no_disk_to_spool_on", func(r recorder) {
		r.spools = filepath.Join(r.dir, "scan.dada", "spools")
		dir, back := r.away()
		first := r.start(dir).write(r.scan).await(waits)
		second := r.start(dir, "--append").write(r.later(1)).await(queues)
		second.pipe.Close()
		back.Store(true)
		r.awaitOpen()
		third := r.start(r.Dir, "--append").write(r.later(2)).await("is still being ingested") // its credentials lie elsewhere
		r.pause(third)
		first.end(true, "")
		second.end(true, "")
		succeed(r.t, third.Process.Signal(syscall.SIGCONT))
		third.end(true, "")
		r.wantNight(3)
	})
	run("when_the_rest_is_sent_behind_a_waiting_command", func(r recorder) {
		r.start(r.Dir).write(r.scan).end(true, "")
		dir, back := r.away()
		second := r.start(dir, "--append").write(r.later(1)).await(waits)
		r.start(r.Dir, "--append").write(r.later(2)).await(queues).kill(syscall.SIGTERM, "are kept in")
		rest := r.start(r.Dir)
		rest.pipe.Close()
		rest.await(queues)
		back.Store(true)
		second.end(true, "")
		rest.end(true, "@3 is stored")
		r.wantNight(3)
	})
	run("when_one_is_played_again_before_the_next", func(r recorder) {
		r.start(r.Dir).write(r.scan).end(true, "")
		dir, back := r.away()
		second := r.start(dir, "--append").write(r.later(1)[:2_000_000]).await(waits)
		third := r.start(r.Dir, "--append").write(r.later(2)).await(queues)
		r.pause(third)
		second.kill(syscall.SIGKILL, "")
		again := r.start(dir, "--append").write(r.later(1)).await(waits)
		succeed(r.t, third.Process.Signal(syscall.SIGCONT))
		back.Store(true)
		again.end(true, "")
		third.end(true, "")
		r.wantNight(3)
	})
	run("after_a_refusal_that_has_passed", func(r recorder) {
		r.start(r.Dir, "--append").write(r.later(1)).end(false, "no signal")
		r.start(r.Dir).write(r.scan).end(true, "")
		r.start(r.Dir, "--append").write(r.later(2)).end(true, "@2 is stored")
		r.wantNight(3)
	})
	run("though_they_begin_alike", func(r recorder) {
		zeros, ones, twos := make([]byte, 2<<20), bytes.Repeat([]byte{1}, 100), bytes.Repeat([]byte{2}, 100)
		r.start(r.Dir).write(int8Array(ones)).end(true, "")
		r.killedInAnOutage(int8Array(slices.Concat(zeros, ones)), "--append")
		r.start(r.Dir, "--append").write(int8Array(slices.Concat(zeros, twos))).end(true, "not taken for a replay")
		stored := r.read(r.name)
		each := len(stored) / (2*len(zeros) + 300)
		if first, last := stored[:each], stored[len(stored)-each:]; !bytes.Equal(stored[(len(zeros)+100)*each:][:each], first) || bytes.Equal(last, first) {
			r.t.Errorf("its %d bytes are not the three scans in order", len(stored))
		}
		r.wantSpools(0)
	})
	run("with_the_gap_that_a_file_is_allowed", func(r recorder) {
		const scans = 32 // which is more than 64 MiB, and less with ten times the second scan
		r.start(r.Dir).write(r.scan[:8192]).end(true, "")
		r.start(r.Dir, "--append").write(r.later(scans)).end(true, "")
		if info, err := r.admin.Info(r.t.Context(), r.name); err != nil || info.Samples != (scans+1)*1200000 {
			r.t.Errorf("it has %d samples: %v", info.Samples, err)
		}
	})
}

// pause returns once a command has stopped.
func (r recorder) pause(p *piped) {
	succeed(r.t, p.Process.Signal(syscall.SIGSTOP))
	var status syscall.WaitStatus
	for !status.Stopped() {
		if _, err := syscall.Wait4(p.Process.Pid, &status, syscall.WUNTRACED, nil); !errors.Is(err, syscall.EINTR) {
			succeed(r.t, err)
		}
	}
}

func TestAPipeIsReadToItsEnd(t *testing.T) {
	newRecorder := recorders(t, "1200000")
	run := func(name string, test func(r recorder)) {
		t.Run(name, func(t *testing.T) { t.Parallel(); test(newRecorder(t)) })
	}
	for name, slip := range map[string][]string{
		"a_header": {"--header", "SOURCE=B1937+21,OBSERVER=day, night"}, "a_number": {"--freq", "NaN"}, "an_option": {"--prject", "secret"}, "an_argument": {"scan.dada"},
	} {
		run("after_a_slip_in_"+name, func(r recorder) {
			r.start(r.Dir, slip...).write(r.scan).end(false, "are kept in "+r.spools)
			r.start(r.Dir).end(false, "")
			r.wantNoSignal()
			r.salvage(r.name, "only its owner")
			if info := r.wantStored(r.name, 1); info.Project != "@owner" {
				r.t.Errorf("its project is %q", info.Project)
			}
		})
	}
	// Each has the command say something: that its spool can't be written.
	withLog := func(r recorder, log *os.File) *piped {
		p := r.unstarted("ingest", r.name, "-", "--cluster", r.Dir, "--spool", filepath.Join(r.dir, "scan.dada", "spools"))
		p.Stdout, p.Stderr = log, log
		succeed(r.t, errors.Join(p.Start(), log.Close()))
		_, err := p.pipe.Write(r.scan)
		succeed(r.t, errors.Join(err, p.pipe.Close()))
		return p
	}
	run("though_its_log_is_closed", func(r recorder) {
		reader, log, err := os.Pipe()
		succeed(r.t, errors.Join(err, reader.Close()))
		succeed(r.t, withLog(r, log).Wait())
		r.wantStored(r.name, 1)
	})
	run("though_its_log_is_stalled", func(r recorder) {
		reader, log, err := os.Pipe()
		succeed(r.t, err)
		fd := int(log.Fd())
		succeed(r.t, syscall.SetNonblock(fd, true))
		for err == nil {
			_, err = syscall.Write(fd, make([]byte, 4096))
		}
		succeed(r.t, syscall.SetNonblock(fd, false))
		p := withLog(r, log)
		r.eventually(func() error {
			info, err := r.admin.Info(r.t.Context(), r.name)
			if err == nil && info.Open {
				err = errors.New("it is open")
			}
			return err
		})
		succeed(r.t, errors.Join(reader.Close(), p.Wait()))
		r.wantStored(r.name, 1)
	})
	run("and_its_later_arrays_are_kept", func(r recorder) {
		first, second := bytes.Repeat([]byte{1}, 100), bytes.Repeat([]byte{2}, 2<<20)
		r.start(r.Dir).write(slices.Concat(int8Array(first), int8Array(second))).end(false, "is not all of the pipe")
		if info := r.salvage(r.name, "", "--append"); info.Samples != int64(len(first)+len(second)) {
			r.t.Errorf("it has %d samples", info.Samples)
		}
		r.wantSpools(0)
	})
	run("and_an_array_that_was_cut_off_is_closed", func(r recorder) {
		r.killedInAnOutage(int8Array(make([]byte, 3<<20))[:2<<20])
		r.start(r.Dir).end(true, "was cut off")
		r.wantSpools(0)
	})
}
