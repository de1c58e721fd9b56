package main

import (
	"fmt"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/server/clustertest"
)

// terminal runs shell commands in a directory, with a cluster.
type terminal struct{ cluster, dir string }

func (s terminal) run(t *testing.T, commands string) string {
	t.Helper()
	cmd := exec.Command("sh", "-exc", `chirpdb() { "$BINARY" "$@"; }; `+commands)
	var trace strings.Builder
	cmd.Dir, cmd.Stderr, cmd.Env = s.dir, &trace, append(os.Environ(), "BINARY="+clustertest.Binary(t), "CHIRPDB_CLUSTER="+s.cluster,
		"OMP_NUM_THREADS=1", "OPENBLAS_NUM_THREADS=1", "MALLOC_MMAP_MAX_=0", "MALLOC_TOP_PAD_=67108864") // which make tempo2 quicker
	out, err := cmd.Output()
	if err != nil {
		t.Fatalf("%v\n%s%s", err, out, &trace)
	}
	return string(out)
}

// follow runs a page's commands, and looks for the files that it names.
func (s terminal) follow(t *testing.T, page string) {
	t.Helper()
	for _, block := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(page, -1) {
		s.run(t, block[1])
	}
	for _, name := range regexp.MustCompile("`(\\w+\\.(?:png|npy|fil|sf|dat|inf|dada|txt))`").FindAllStringSubmatch(page, -1) {
		if info, err := os.Stat(filepath.Join(s.dir, name[1])); err != nil || info.Size() == 0 {
			t.Errorf("the tutorial promises %s, which is missing or empty", name[1])
		}
	}
}

func TestTheTutorial(t *testing.T) {
	t.Parallel()
	page, err := os.ReadFile("../../docs/tutorial.md")
	if err != nil {
		t.Fatal(err)
	}
	s := terminal{clustertest.Start(t, 3, 1).Dir, t.TempDir()}
	folding, timing, _ := strings.Cut(string(page), "## 6.")
	t.Run("gives a sharp profile", func(t *testing.T) {
		s.follow(t, folding)
		checkSharpProfile(t, s)
		if said := s.run(t, `printf 'PSRJ J0900-4500\nRAJ 09:00\nDECJ -45:00\nF0 62.5\nPEPOCH 60000\nDM 30\n' > slow.par; PATH=/nowhere; chirpdb dedisperse scan1 --par slow.par --site pks 2>&1 || true`); !strings.Contains(said, "needs the program tempo2") {
			t.Errorf("without tempo2, --par says %s", said)
		}
	})
	t.Run("takes no unset variable for a project or a condition", func(t *testing.T) {
		s.run(t, "chirpdb project add p; chirpdb generate -o own.dada --samples 4096 --dm 0; chirpdb ingest own own.dada --project p")
		for _, line := range []string{
			`set own --project ""`, `ingest copy own.dada --project ""`, `list --label ""`, `fft --prefix own --source ""`,
			`dedisperse --dm 0 --header ""`, `sql "ALTER SIGNAL own SET (project = '')"`,
		} {
			if said := s.run(t, "chirpdb "+line+" 2>&1 || true"); !strings.Contains(said, "is empty") {
				t.Errorf("%s: %s", line, said)
			}
		}
	})
	t.Run("gives true arrival times", func(t *testing.T) {
		needPrograms(t, "tempo2", "pam", "paas", "pat", "pdv", "fitsverify")
		s.follow(t, timing)
		checkResiduals(t, s)
		checkStokesV(t, s)
		checkOtherFolds(t, s)
		checkJoinedRecorders(t, s)
		for _, spin := range []string{"F0 640.123456789", "P0 0.0015622"} {
			setting := `sed 's/09:00/12:00/; s/^F0.*/` + spin + `\nGLEP_1 59344.087\nGLPH_1 0.3/' pulsar.par > set.par
				chirpdb generate -o x.dada --samples 99999 --par set.par --telescope pks --start 2021-05-10T02:00:00Z 2>&1 || true`
			if said := s.run(t, setting); !strings.Contains(said, "misses the ephemeris") {
				t.Errorf("for a step in phase, with %s: %s", spin, said)
			}
		}
		s.run(t, "fitsverify -q *.ar search.sf")
	})
}

func TestTheSearchTutorial(t *testing.T) {
	t.Parallel()
	page, err := os.ReadFile("../../docs/tutorial-search.md")
	if err != nil {
		t.Fatal(err)
	}
	s := terminal{clustertest.Start(t, 3, 1).Dir, t.TempDir()}
	s.follow(t, string(page))
	ask := func(query string) string {
		return strings.Join(strings.Fields(s.run(t, `chirpdb sql "`+query+`"`))[1:], " ")
	}
	if names := ask("SELECT name FROM signals ORDER BY name"); names != "burst0 burst1 burst2 frb frb.pulses" {
		t.Errorf("the signals are %s", names)
	}
	for _, name := range []string{"burst0", "burst1", "burst2"} {
		if bin := ask("SELECT bin FROM power('" + name + "', 0.0004) ORDER BY power DESC LIMIT 1"); bin != "12" {
			t.Errorf("%s peaks in bin %s of 25", name, bin)
		}
	}
}

// needPrograms skips a test that lacks some programs, unless it runs in .ci/run, which installs them.
func needPrograms(t *testing.T, names ...string) {
	t.Helper()
	for _, name := range names {
		if _, err := exec.LookPath(name); err != nil && os.Getenv("CHIRPDB_HAS_PEERS") != "" {
			t.Fatal(err)
		} else if err != nil {
			t.Skip(err)
		}
	}
}

func checkSharpProfile(t *testing.T, s terminal) {
	const bins, channels = 256, 16
	file, err := os.ReadFile(filepath.Join(s.dir, "profile.npy"))
	if err != nil {
		t.Fatal(err)
	}
	var profile [bins]float32
	for i, power := range signal.As[float32](file[len(file)-4*bins*channels:]) {
		profile[i/channels] += power
	}
	// Still dispersed, the pulse would fill 23 bins.
	if slices.Sort(profile[:]); profile[bins-1] < 5*profile[bins-3] {
		t.Errorf("the highest bins are %v, want a pulse within two", profile[bins-3:])
	}
}

type residual struct {
	file      string
	ns, error float64
}

func residualsIn(t *testing.T, text string, want int) (all []residual) {
	t.Helper()
	for line := range strings.Lines(text) {
		var r residual
		if _, err := fmt.Sscanf(line, "residual %s %g %g", &r.file, &r.ns, &r.error); err == nil {
			all = append(all, residual{r.file, r.ns * 1e9, r.error * 1e3})
		}
	}
	if t.Logf("residuals and errors in ns: %v", all); len(all) != want {
		t.Fatalf("want %d residuals, in\n%s", want, text)
	}
	return all
}

func checkResiduals(t *testing.T, s terminal) {
	const epochs = 7
	var mean, chiSquared float64
	for _, r := range residualsIn(t, s.run(t, "cat residuals.txt"), epochs) {
		mean, chiSquared = mean+r.ns/epochs, chiSquared+r.ns*r.ns/(r.error*r.error)
		if r.error > 30 {
			t.Errorf("%s has an error of %g ns, too large to test anything", r.file, r.error)
		}
	}
	// With 7 degrees of freedom, 0.5% lie beyond each limit.
	if math.Abs(mean) > 30 || chiSquared < 0.99 || chiSquared > 20.3 {
		t.Errorf("the mean residual is %.1f ns, and chi-squared is %.1f", mean, chiSquared)
	}
}

// checkStokesV wants V = I at the pulse, as it is on the generated sky, in either sideband.
func checkStokesV(t *testing.T, s terminal) {
	for epoch := 1; epoch <= 5; epoch++ {
		line := s.run(t, fmt.Sprintf("pam -FTS -e S e%d.ar >&2; pdv -t e%[1]d.S | sed -n 2p", epoch))
		var i, q, u, v float64
		if _, err := fmt.Sscanf(line, "0 0 0 %g %g %g %g", &i, &q, &u, &v); err != nil || !(math.Abs(v/i-1) < 0.3) {
			t.Errorf("epoch %d has I, Q, U and V of %s", epoch, line)
		}
	}
}

// checkOtherFolds times one recording by every other kind of archive. Each sub-integration and channel of
// each must have a true time, as must their sum. A template that is late shows that tempo2 removes no mean.
func checkOtherFolds(t *testing.T, s terminal) {
	for _, r := range residualsIn(t, s.run(t, `
		fold() { name=$1 && shift && chirpdb dedisperse e2 --output profile --bins 4096 --channels 2 --subint 0.26 --into $name "$@" && chirpdb export $name -o $name.ar; }
		tempo2 -npsr 1 -f pulsar.par -pred "pks 59076.1 59076.15 1384 1416 12 4 3600"
		tempo2 -npsr 1 -tempo1 -f pulsar.par -polyco "59076.1 59076.15 60 12 12 pks 1300"
		fold far --par pulsar.par --predictor t2pred.dat --reference 3000
		fold unaligned --dm 12.5 --predictor t2pred.dat --reference channel
		fold polyco --dm 12.5 --polyco polyco_new.dat
		fold period --dm 12.5 --period $(vap -nc period polyco.ar | awk '{ print $2 }') --from 0.01 --reference 1410
		chirpdb export far -o part.ar --from 0.3 --band 1384:1400
		set -- far unaligned polyco period part
		for name; do pam -FT -e FT $name.ar && pat -A FDM -s pulse.std -f tempo2 $name.ar $name.FT | grep -v FORMAT; done | grep '\.ar \|\.FT ' | grep pks > other.tim
		echo "0.001 228000 1" > late.m && paas -r late.m -s late.std e1.FTp && cp e1.FTp late
		pat -s late.std -f tempo2 late | cat - other.tim > all.tim
		tempo2 -npsr 1 -nofit -f pulsar.par all.tim -output general2 -s "residual {file} {pre} {err}\n"`), 4*5+2+1) {
		if r.file == "late" {
			r.ns += 1e6 / 640.123
		}
		if math.Abs(r.ns) > 4*r.error || r.error > 60 {
			t.Errorf("%s has a residual of %.0f ± %.0f ns", r.file, r.ns, r.error)
		}
	}
}

// checkJoinedRecorders wants true times from each channel of two neighbouring bands that psradd has joined, and from their sum.
func checkJoinedRecorders(t *testing.T, s terminal) {
	for _, r := range residualsIn(t, s.run(t, `
		chirpdb generate -o low.dada --par pulsar.par --telescope parkes --npol 2 --seed 8 --samples 16000000 --bw 32 --freq 1368 --start 2020-06-01T09:00:00Z
		chirpdb ingest low low.dada
		for band in low e1; do chirpdb dedisperse $band --par pulsar.par --bins 4096 --channels 2 --into $band.half && chirpdb export $band.half -o $band.half.ar; done
		psradd -R -o joined low.half.ar e1.half.ar && pam -F -e F joined
		pat -A FDM -s pulse.std -f tempo2 joined joined.F > joined.tim
		tempo2 -npsr 1 -nofit -f pulsar.par joined.tim -output general2 -s "residual {file} {pre} {err}\n"`), 4+1) {
		if math.Abs(r.ns) > 4*r.error || r.error > 60 {
			t.Errorf("%s has a residual of %.0f ± %.0f ns", r.file, r.ns, r.error)
		}
	}
}
