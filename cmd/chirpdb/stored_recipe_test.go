package main

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/klauspost/compress/zstd"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/astro/dump"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/config"
	"github.com/kestrel-ridge/chirpdb/internal/server/clustertest"
)

var storeWith = flag.String("store-with", "", "as NAME=PROGRAM, add a messy cluster made by another build to "+messyDir)

// The recipe of a messy cluster. messyCluster.play gives the notation.
const (
	beforeBackup = `
admin user add ada
admin user add bob
admin user add cyd
admin user add dan
admin user add eve
| admin project add P --members ada,bob
| admin project add Q --members bob,cyd,eve
| admin project add R --members dan

# Appends, and a redistribution of the files that they share.
ada ingest wide 1:300000
ada ingest wide 2:70000@300000 --append
ada redistribute wide --distributed-by stream
ada ingest wide 3:256@370000 --append
ada ingest packed 4:200000 --on-segments 6 --mirrors paired | --project P
ada ingest public 5:256
bob fft public --into public.f
cyd ifft public.f --into public.f.i

# Embargoes that changed after results were made.
ada ingest tightened 6:256
dan fft tightened --into tightened.f
| ada set tightened --project P --public-from 2099-01-01
ada ingest tightened 7:256@256 --append
ada ingest published 8:256 | --project P
bob fft published --into published.f
| ada set published --project none
ada ingest lapsed 9:256 | --project P --public-from 2020-01-01
bob ingest switched 10:256 | --project P
ada fft switched --into switched.f
| bob set switched --project Q
bob fft public --into own.f
| bob set own.f --project Q

# A result of two embargoes, and results of deleted sources.
cyd ingest response 11:256 | --project Q
cyd fft response --into response.f
bob filter tightened@1 --response response.f --into both.f
ada ingest purged 12:256 | --project P
bob fft purged --into purged.f
bob ifft purged.f --into purged.f.i
bob drop purged.f
ada drop purged | --purge
ada ingest belated 13:256
dan fft belated --into belated.f
ada drop belated | --purge
| admin set belated --project Q

# One name for three signals in turn.
ada ingest reused 14:256 | --project P
ada fft reused --into reused.first.f
ada drop reused | --purge
cyd ingest reused 15:256 | --project Q
cyd fft reused --into reused.second.f
cyd drop reused
dan ingest reused 16:256
dan fft reused --into reused.third.f

# The trash, copies from it, and gifts.
| cyd undrop reused@2 --into reused.copy
| bob fft reused.copy --into reused.copy.f
ada ingest binned 17:256 | --project P
ada ingest binned 18:256@256 --append
bob fft binned --into binned.f
ada drop binned
| ada undrop binned --into binned.copy
| ada undrop binned --into binned.gift
| ada fft binned.gift --into binned.gift.f
| ada set binned.gift --owner dan
ada ingest gift 19:256 | --project P
ada fft gift --into gift.f
| ada set gift --owner cyd
| ada set gift.f --owner dan

# Dumps and loads.
| ada dump packed -o DIR/packed.dump
| bob dump purged.f.i -o DIR/result.dump
| ada dump tightened -o DIR/tightened.dump
| bob load loaded DIR/tightened.dump
| bob load loaded.result DIR/result.dump

# A user and a project that are removed.
eve ingest orphan 20:256 | --project Q
admin user remove eve
ada ingest disbanded 21:256 | --project R
| admin project remove R

ada ingest base 22:100000 | --project P
ada ingest freed 23:100000`

	// A restore with loss sets these aside. Release 0.2.0 lists them again by itself.
	afterBackup = `
ada ingest lost 24:200000
cyd ingest lost.private 25:256 | --project Q
bob fft tightened --into lost.f
ada ingest base 26:256@100000 --append
ada ingest freed 27:256@100000 --append`

	afterRestore = `
| admin catalog reopen
| admin catalog found FOUND:lost.private@1 --into found.copy
| admin set found.copy --project Q
| bob fft found.copy --into found.copy.f

# This leaves lost+found with the only links to the start of an append.
ada drop freed | --purge
dan ingest late 28:200000
| dan ingest lost 29:256
admin cluster drain 3
admin cluster remove 3`
)

// A build with HasStripes adds these to the parts above.
const (
	stripesBeforeBackup = `
# Stripes with a spare and without, under an append that is not sealed, and in the trash.
ada ingest sealed 31:600000 --project P
ada seal sealed --free-spare
ada ingest spared 32:300000
ada ingest spared 33:256@300000 --append
ada seal spared
ada ingest spared 34:256@300256 --append
dan ingest sealed.binned 35:100000
dan seal sealed.binned --free-spare
dan drop sealed.binned

# A join of two sidebands with a band missing. One member is amended and sealed, and the other private and in the trash.
bob ingest low 36:4096
bob amend low --freq 1368 --bw -16 --header OBSERVER=bob
bob seal low --free-spare
bob ingest high 37:2048@1024 --project Q
bob join joined low high
bob drop high

# Narrow voltages, a search, several pulsars and single turns.
bob dedisperse joined --dm 0.1 --bits 16 --rm 30 --into narrow.16
bob dedisperse low --dm 0.1 --bits 8 --into narrow.8
ada generate -o DIR/bursts.dada --samples 32768 --bw 1 --dm 100 --period 0.012 --width 0.000015
ada ingest bursts DIR/bursts.dada --project P
ada search bursts --dm 0,100,200 --max-width 0.001 --into pulses
ada search bursts --dm 100 --output series --into series
bob dedisperse low --dm 0.1 --output profile --bins 8 --period 0.00005 --period 0.00007 --turns 1 --into turns`

	stripesAfterBackup = `
ada ingest lost.sealed 38:100000
ada seal lost.sealed --free-spare`

	stripesAfterRestore = `
ada dedisperse unfinished --so-far --dm 0.1 --output filterbank --average 256 --into so.far
admin cluster drain 1 --segment 2`
)

// A build that can extract adds this before the last backup. The expiry is too far off for any run to meet.
const extractsAfterRestore = `
ada extract bursts --from 0.01 --duration 0.001 --dm 100 --into burst
bob extract sealed --from 0.001 --duration 0.001 --into stretch
ada set bursts --keep 36000d
ada ingest taps 39:256
bob filter low --taps taps --into tapped --if-stale`

// storeMessyCluster has a build make a messy cluster, and record what it gives.
func storeMessyCluster(t *testing.T) {
	name, program, other := strings.Cut(*storeWith, "=")
	if !other {
		name, program = api.Release, clustertest.Binary(t)
	}
	archive := filepath.Join(messyDir, name+".tar.zst")
	if _, err := os.Stat(archive); err == nil {
		t.Fatalf("%s exists: set a new release's number first", archive)
	}
	record := messyRecord{
		Port:       firstMessyPort + messyPorts*len(archivesIn(messyDir)),
		HasPrivacy: exec.Command(program, "project", "--help").Run() == nil,
		HasStripes: exec.Command(program, "seal", "--help").Run() == nil,
	}
	takeTurnAtPorts(t, record.Port)
	m := messyCluster{t, program, t.TempDir(), &record}
	t.Cleanup(func() { m.play("admin cluster stop") })

	nodes := 4
	if record.HasStripes {
		nodes = 9 // stripes need eight, and one is removed
	}
	m.play(fmt.Sprint("admin cluster start --nodes ", nodes, " --segments-per-node 2 --memory 256MiB --repair-after 6s --port ", record.Port))
	m.playPart(beforeBackup, stripesBeforeBackup)
	m.awaitUnaskedSeals()
	m.play("admin catalog backup DIR/early.gz")
	m.playPart(afterBackup, stripesAfterBackup)
	if record.HasPrivacy {
		m.sendBatch(m.beginIngest("lost.open"), 0)
	}
	m.awaitUnaskedSeals()
	m.play("admin cluster stop")
	m.restore("early.gz", record.HasPrivacy)
	m.play("admin cluster start")
	m.found()
	m.sendBatch(m.beginIngest("unfinished"), 0)
	m.playPart(afterRestore, stripesAfterRestore)
	if exec.Command(program, "extract", "--help").Run() == nil {
		m.play(extractsAfterRestore)
	}
	if record.HasPrivacy {
		m.play("ada ingest long 30:2000000")
		m.beginLoad()
	}
	m.awaitUnaskedSeals()
	record.Stored = m.survey()
	m.play("admin catalog backup DIR/" + backupFile)
	if record.HasPrivacy {
		m.crashAfterCheckpoint()
	}
	m.play("admin cluster stop")
	packed := filepath.Join(t.TempDir(), "cluster.tar")
	pack(t, m.dir, packed)

	m.play("admin cluster start")
	record.Recovered = m.recoverAll(record.Stored)
	record.forgetLaterSeals()
	text, err := json.MarshalIndent(record, "", " ")
	succeed(t, err)
	succeed(t, os.WriteFile(recordOf(archive), append(text, '\n'), 0o600))

	// A long window finds each file's second copy, and so gives a quarter of gzip's size.
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedBestCompression), zstd.WithWindowSize(64<<20))
	succeed(t, err)
	plain, err := os.ReadFile(packed)
	succeed(t, err)
	succeed(t, os.WriteFile(archive, encoder.EncodeAll(plain, nil), 0o600))
}

// awaitUnaskedSeals lets a build that seals by default do so, or its record would catch some seal halfway.
func (m messyCluster) awaitUnaskedSeals() {
	if *storeWith != "" {
		return
	}
	admin, err := client.Open(m.dir)
	succeed(m.t, err)
	defer admin.Close()
	m.awaitProofs(admin)
}

// forgetLaterSeals leaves out those that were made during the recovery, since each run makes them at its own time.
func (r *messyRecord) forgetLaterSeals() {
	stored := map[api.Seal]bool{}
	for _, versions := range []map[string]messyVersion{r.Stored.Listed, r.Stored.Trash, r.Stored.Found} {
		for _, v := range versions {
			stored[v.Seal] = v.Seal.Proven
		}
	}
	for name, v := range r.Recovered {
		if !stored[v.Seal] {
			v.Seal = api.Seal{}
			r.Recovered[name] = v
		}
	}
}

func (m messyCluster) playPart(always, withStripes string) {
	m.play(always)
	if m.HasStripes {
		m.play(withStripes)
	}
}

// writeRecording writes a DADA file for SEED:SAMPLES or SEED:SAMPLES@FIRST. Its samples repeat, so that they compress well.
func writeRecording(t *testing.T, spec string) string {
	var seed, samples, first int64
	_, _ = fmt.Sscanf(spec, "%d:%d@%d", &seed, &samples, &first) // the last is optional
	header := make([]byte, 4096)
	copy(header, "HDR_VERSION 1.0\nHDR_SIZE 4096\nSOURCE B1937+21\nFREQ 1400\nBW 16\nTSAMP 0.0625\nNBIT 8\nNDIM 2\nNPOL 2\nNCHAN 1\nFD_POLN LIN\n"+
		"UTC_START 2023-11-14-22:13:20\nOBS_OFFSET "+strconv.FormatInt(4*first, 10)+"\n")
	data := pattern(voltages(samples))
	for i := range data {
		data[i] += byte(seed)
	}
	path := filepath.Join(t.TempDir(), "recording.dada")
	succeed(t, os.WriteFile(path, append(header, data...), 0o600))
	return path
}

// beginLoad saves the first piece of a dump.
func (m messyCluster) beginLoad() {
	text, err := os.ReadFile(filepath.Join(m.dir, "packed.dump"))
	succeed(m.t, err)
	in := dump.NewReader(bytes.NewReader(text))
	_, head, err := in.Head()
	succeed(m.t, err)
	piece, line, err := in.Piece()
	succeed(m.t, err)
	samples := make([]byte, piece.Size)
	succeed(m.t, in.Samples(samples))
	var load api.Load
	m.call("ada", "POST", "/v1/load?name=reloaded", head, &load)
	m.call("ada", "POST", "/v1/load/piece?index=0&load="+load.ID, append(line, samples...), nil)
}

// crashAfterCheckpoint kills every node once a job has saved some of its work.
func (m messyCluster) crashAfterCheckpoint() {
	var job struct {
		Job, State string
		Saved      int `json:"tasks_saved"`
	}
	cluster, err := config.Open(m.dir)
	succeed(m.t, err)
	m.call("ada", "POST", "/v1/jobs", []byte(`{"op":"dedisperse","input":"long","into":"`+interruptedResult+
		`","dm":[3],"output":"filterbank","channels":16,"average":256,"method":"subbands","checkpoint":0.001}`), &job)
	for job.Saved == 0 && !api.JobState(job.State).Ended() {
		m.call("ada", "GET", "/v1/jobs/"+job.Job, nil, &job)
	}
	for _, node := range cluster.Nodes {
		if node.Removed {
			continue
		}
		pid, err := cluster.PID(node.ID)
		if succeed(m.t, err); pid == 0 {
			m.t.Fatalf("node %d is not running", node.ID)
		}
		succeed(m.t, syscall.Kill(-pid, syscall.SIGKILL))
	}
	if job.State != "running" {
		m.t.Fatalf("the job is %s", job.State)
	}
	m.Job = job.Job
}

func jsonLine(t *testing.T, v any) []byte {
	text, err := json.Marshal(v)
	succeed(t, err)
	return append(text, '\n')
}
