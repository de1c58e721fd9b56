package main

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/config"
	"github.com/kestrel-ridge/chirpdb/internal/server/clustertest"
)

const monitoringDir = "../../monitoring"

func shipped(t *testing.T, name string) string {
	text, err := os.ReadFile(filepath.Join(monitoringDir, name))
	succeed(t, err)
	return string(text)
}

func installed(t *testing.T, program string) string {
	path, err := exec.LookPath(program)
	if err != nil {
		t.Skip(err)
	}
	return path
}

func TestAlertRules(t *testing.T) {
	t.Parallel()
	execute(t, installed(t, "promtool"), "test", "rules", filepath.Join(monitoringDir, "alerts_test.yml"))
}

// scraper is a Prometheus that scrapes a site with the shipped files.
type scraper struct {
	*site
	address string
	seen    map[string]bool // the alerts that have been seen to fire
}

// startPrometheus changes the shipped files only in their addresses, their times, and some thresholds, which are in pairs of old and new.
func startPrometheus(s *site, program string, thresholds ...string) *scraper {
	t := s.t
	s.run(true, "user", "add", "prometheus", "--monitor")
	succeed(t, os.CopyFS(filepath.Join(s.dir, "prometheus"), os.DirFS(s.UserDir("prometheus"))))
	var targets []string
	for _, n := range s.Nodes {
		targets = append(targets, fmt.Sprintf("%q", n.Address))
	}
	settings := regexp.MustCompile(`targets: .*`).ReplaceAllString(shipped(t, "prometheus.yml"), "targets: ["+strings.Join(targets, ", ")+"]")
	rules := regexp.MustCompile(`for: \w+`).ReplaceAllString(shipped(t, "alerts.yml"), "for: 0s")
	succeed(t, os.WriteFile(filepath.Join(s.dir, "prometheus.yml"), []byte(strings.NewReplacer("scrape_interval: 30s", "scrape_interval: 1s", "30s", "250ms").Replace(settings)), 0o600))
	succeed(t, os.WriteFile(filepath.Join(s.dir, "alerts.yml"), []byte(strings.NewReplacer(thresholds...).Replace(rules)), 0o600))

	free, err := net.Listen("tcp", "127.0.0.1:0")
	succeed(t, err)
	succeed(t, free.Close())
	p := &scraper{s, free.Addr().String(), map[string]bool{}}
	// It is stopped when this pipe closes, so also if the test's process dies.
	cmd := exec.Command("sh", "-c", `"$0" "$@" & read -r _; kill $!; wait`, program,
		"--config.file=prometheus.yml", "--storage.tsdb.path=series", "--web.listen-address="+p.address, "--log.level=error")
	cmd.Dir, cmd.Stderr = s.dir, t.Output()
	pipe, err := cmd.StdinPipe()
	succeed(t, err)
	succeed(t, cmd.Start())
	t.Cleanup(func() {
		pipe.Close()
		_ = cmd.Wait() // it was killed
	})
	return p
}

// query returns the labels of each series that an expression now has.
func (p *scraper) query(expr string) (series []map[string]string, _ error) {
	reply, err := http.PostForm("http://"+p.address+"/api/v1/query", url.Values{"query": {expr}})
	if err != nil {
		return nil, err
	}
	defer reply.Body.Close()
	var answer struct {
		Status, Error string
		Data          struct {
			Result []struct{ Metric map[string]string }
		}
	}
	if err := json.NewDecoder(reply.Body).Decode(&answer); err != nil || answer.Status != "success" {
		return nil, fmt.Errorf("%s: %w", expr, cmp.Or(err, errors.New(answer.Error)))
	}
	for _, r := range answer.Data.Result {
		series = append(series, r.Metric)
	}
	return series, nil
}

// await waits until an expression has some series.
func (p *scraper) await(expr string) {
	p.t.Helper()
	began := time.Now()
	p.eventually(func() error {
		series, err := p.query(expr)
		if err == nil && len(series) == 0 {
			alerts, _ := p.query("ALERTS")
			return fmt.Errorf("nothing matches %s; the alerts are %v", expr, alerts)
		}
		return err
	})
	p.t.Logf("%.1f s for %s", time.Since(began).Seconds(), expr)
}

func (p *scraper) fire(alerts ...string) {
	p.t.Helper()
	for _, name := range alerts {
		p.await(fmt.Sprintf(`ALERTS{alertname="ChirpDB%s", alertstate="firing"}`, name))
		p.seen[name] = true
	}
}

// quiet waits until every node is scraped and surveyed, and no alert fires but some.
func (p *scraper) quiet(but ...string) {
	p.t.Helper()
	p.await(fmt.Sprintf(`count(chirpdb_survey_age_seconds) == %d unless on () ALERTS{alertname!~"ChirpDB(%s)"}`, len(p.Nodes), strings.Join(but, "|")))
}

// checkNames requires that each metric in the rules and the dashboard exists, and that each panel's query runs.
func (p *scraper) checkNames() {
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	succeed(p.t, json.Unmarshal([]byte(shipped(p.t, "dashboard.json")), &dashboard))
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			_, err := p.query(strings.NewReplacer("$job", "chirpdb", "$__rate_interval", "1m").Replace(target.Expr))
			succeed(p.t, err)
		}
	}
	for _, name := range regexp.MustCompile(`chirpdb_\w+`).FindAllString(shipped(p.t, "alerts.yml")+shipped(p.t, "dashboard.json"), -1) {
		if series, err := p.query(name); err != nil || len(series) == 0 {
			p.t.Errorf("no node gives %s: %v", name, err)
		}
	}
}

// ruin overwrites both copies of one of the pieces that are larger than a size, beyond what their parity can restore.
func (s *site) ruin(size int64) {
	files, err := filepath.Glob(filepath.Join(s.Dir, "nodes/*/segment-*/*-*"))
	succeed(s.t, err)
	name := ""
	for _, path := range files {
		if file, err := os.Stat(path); err == nil && file.Size() > size && (name == "" || name == file.Name()) && len(file.Name()) == 33 {
			name = file.Name()
			f, err := os.OpenFile(path, os.O_WRONLY, 0)
			succeed(s.t, err)
			_, err = f.Write(make([]byte, size))
			succeed(s.t, err)
			succeed(s.t, f.Close())
		}
	}
}

// patientSite is one on which no rebuild ends a fault before it has been seen.
func patientSite(t *testing.T, nodes int) *site {
	local := config.Local{Memory: clustertest.Memory, RepairAfter: time.Hour, Tick: clustertest.Tick}
	dir, err := config.InitLocal(filepath.Join(t.TempDir(), "cluster"), nodes, 1, clustertest.ReservePorts(t, nodes*config.PortsPerNode), local)
	succeed(t, err)
	c := clustertest.Run(t, dir)
	return &site{c, t, c.Client(), t.TempDir()}
}

// fireStripeAlerts takes homes from a sealed recording, until too few are left to seal another.
func fireStripeAlerts(t *testing.T, program string, seen map[string]bool) {
	s := patientSite(t, 8)
	p := startPrometheus(s, program, "> 0) > 86400", "> 0) > 1")
	p.seen = seen
	s.run(true, "generate", "-o", "raw.dada", "--samples", "1000000", "--bw", "16", "--dm", "1")
	s.run(true, "ingest", "raw", "raw.dada")
	sealed, err := s.admin.Seal(t.Context(), client.SealRequest{Signal: "raw", FreeSpare: true})
	succeed(t, err)
	home := sealed.Segments[len(sealed.Segments)-1].Node
	s.Kill(home)
	p.fire("MarginLow")
	for _, node := range slices.DeleteFunc([]int{7, 6, 5}, func(node int) bool { return node == home })[:2] {
		s.Kill(node)
	}
	s.run(true, "ingest", "later", "raw.dada")
	p.await(`chirpdb_unsealed_versions == 1`)
	p.fire("RecordingsUnsealed")
	s.run(false, "seal", "later")
	s.Restart()
	s.run(true, "seal", "later")
	p.await(`count(chirpdb_survey_age_seconds) == 8 unless on () ALERTS{alertname=~"ChirpDB(MarginLow|RecordingsUnsealed)"}`)
}

func TestEachAlertFiresAndClears(t *testing.T) {
	t.Parallel()
	program := installed(t, "prometheus")
	s, ctx := patientSite(t, 3), t.Context()
	var disk syscall.Statfs_t
	succeed(t, syscall.Statfs(s.Dir, &disk))
	const full = 4 << 20 // bytes in a segment
	p := startPrometheus(s, program, "[15m]", "[4s]", "15 * 60", "4", "> 3600", "> 0", "> 0.85", fmt.Sprint("> ", full/float64(disk.Bavail*uint64(disk.Bsize))), "> 0.8\n", "> 0.0001\n")
	s.run(true, "generate", "-o", "raw.dada", "--samples", "1000000", "--bw", "16", "--dm", "1")
	s.run(true, "ingest", "raw", "raw.dada")
	p.fire("BackupOld")
	s.run(true, "catalog", "backup", "catalog.gz")
	p.quiet()

	s.ruin(100_000)
	s.run(false, "check", "raw")
	p.fire("RowsUnavailable")
	if out := s.run(false, "cluster", "status"); !strings.Contains(out, "no copy within reach, as in raw@1") {
		t.Errorf("with both copies of a piece rotten, cluster status says:\n%s", out)
	}
	s.run(true, "ingest", "raw", "raw.dada")
	p.quiet()
	s.run(true, "cluster", "status")

	// This one clears only when the catalog has forgotten its history, which takes minutes.
	tiny, _ := recording(3, 8)
	tiny.Meta.Header = map[string]string{"NOTES": strings.Repeat("x", 60_000)}
	for i := range 20 {
		_, err := s.admin.Ingest(ctx, fmt.Sprint("wordy", i), tiny, client.IngestOptions{})
		succeed(t, err)
	}
	p.fire("CatalogNearlyFull")

	long, _ := recording(1, 8_000_000)
	_, err := s.admin.Ingest(ctx, "long", long, client.IngestOptions{})
	succeed(t, err)
	p.fire("DiskNearlyFull")
	jobs := make([]client.Job, 12)
	var submits errgroup.Group
	for i := range jobs {
		r := client.JobRequest{Args: client.Args{Op: client.Dedisperse, Output: "filterbank", Average: 1 << 16}, Input: "long", Into: fmt.Sprint("search", i)}
		for dm := range 100 {
			r.DMs = append(r.DMs, float64(dm)/1000)
		}
		submits.Go(func() (err error) {
			jobs[i], err = s.admin.Submit(ctx, r)
			return err
		})
	}
	succeed(t, submits.Wait())
	p.fire("QueueSlow")
	for _, job := range jobs {
		submits.Go(func() error {
			_, err := s.admin.Cancel(ctx, job.ID)
			return err
		})
	}
	succeed(t, submits.Wait())
	nan := voltages(1024)
	nan.Coding.Bits = 32
	_, err = s.admin.Ingest(ctx, "nan", client.FromBytes(nan, bytes.Repeat([]byte{0xff}, nan.Streams()*int(nan.Coding.Bytes(nan.Samples)))), client.IngestOptions{})
	succeed(t, err)
	s.run(false, "fft", "nan")
	p.fire("JobsFailing")
	s.run(true, "drop", "long", "--purge")
	p.quiet("CatalogNearlyFull")

	s.Signal(2, syscall.SIGSTOP)
	p.fire("NodeNotScraped", "NodeDown", "RowsAtRisk", "ThirdCopiesMissing")
	s.Signal(1, syscall.SIGSTOP)
	p.fire("CatalogDown", "SurveyMissing")
	s.Signal(1, syscall.SIGCONT)
	s.Signal(2, syscall.SIGCONT)
	p.quiet("CatalogNearlyFull")

	segment := filepath.Join(s.Dir, "nodes/2/segment-2")
	for range 3 {
		succeed(t, os.Rename(segment, segment+".away"))
		p.fire("DiskFailed")
		succeed(t, os.Rename(segment+".away", segment))
		p.quiet("CatalogNearlyFull", "SlowOrFlapping")
	}
	p.fire("SlowOrFlapping")
	p.checkNames()
	if out := s.run(true, "cluster", "status"); !strings.Contains(out, "the disk of segment 2 on node 2 is flapping: it has lately gone away 3 times") {
		t.Errorf("with a loose disk, cluster status says:\n%s", out)
	}
	p.quiet("CatalogNearlyFull")

	t.Run("of stripes", func(t *testing.T) { fireStripeAlerts(t, program, p.seen) })
	for _, alert := range regexp.MustCompile(`alert: ChirpDB(\w+)`).FindAllStringSubmatch(shipped(t, "alerts.yml"), -1) {
		if !p.seen[alert[1]] || !strings.Contains(shipped(t, "alerts_test.yml"), alert[1]) {
			t.Errorf("the alert %s needs a fault here, and a case in alerts_test.yml", alert[1])
		}
	}
}
