package sql_test

import (
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/server/clustertest"
)

func TestWhatMayYetHappenIsNotCalledCancelled(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, 3, 1)
	long := recording
	long.Samples = 1 << 22
	ingest(t, c.Client(), "raw", long, nil)
	others := func(signal syscall.Signal) {
		c.Signal(1, signal)
		c.Signal(2, signal)
	}
	defer others(syscall.SIGCONT)

	dropper, db := connect(t, c.Client(0)), connect(t, c.Client(0))
	for _, statement := range []string{"BEGIN", "SET statement_timeout = '2s'", "DROP SIGNAL raw"} {
		dropper.rows(statement)
	}
	ended := map[string]func() error{}
	var begin []func()
	for _, statement := range []string{"ALTER SIGNAL raw SET DISTRIBUTED BY (scan)", "CANCEL JOB '0myjqigw3lrozfn'"} {
		session, result := connect(t, c.Client(0)), make(chan error, 1)
		session.rows("SET statement_timeout = '2s'")
		begin = append(begin, func() { _, err := session.Exec(t.Context(), statement); result <- err })
		ended[statement] = func() error { return <-result }
	}
	committed := make(chan error, 1)
	db.onNotice = func() { // the job has been submitted, and the catalog now stops
		db.onNotice = nil
		others(syscall.SIGSTOP)
		must(t, db.PgConn().CancelRequest(t.Context()))
		go func() { _, err := dropper.Exec(t.Context(), "COMMIT"); committed <- err }()
		for _, run := range begin {
			go run()
		}
	}
	_, err := db.try("FFT raw INTO spectrum")
	if db.onNotice != nil {
		t.Fatal("no job was submitted:", err)
	}
	if codeOf(err) == "57014" {
		t.Errorf("a job that could not be cancelled: %v", err)
	}
	if err := <-committed; err == nil || codeOf(err) == "57014" {
		t.Errorf("a COMMIT that was broken off: %v", err)
	}
	for statement, end := range ended {
		if err := end(); err == nil || codeOf(err) == "57014" {
			t.Errorf("%s was broken off: %v", statement, err)
		}
	}
}

func TestWhatLosesTheCatalogIsInDoubt(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, 3, 1)
	long := recording
	long.Samples = 1 << 22
	ingest(t, c.Client(), "raw", long, nil)
	others := func(signal syscall.Signal) {
		c.Signal(1, signal)
		c.Signal(2, signal)
	}
	defer others(syscall.SIGCONT)

	const slow = " WITH (dm = '1:20:1', output = filterbank, channels = 16, average = 1024)"
	var submitted, ended sync.WaitGroup
	for _, statement := range []string{"DEDISPERSE raw" + slow + " INTO one", "DEDISPERSE (SELECT 'raw')" + slow} {
		db := connect(t, c.Client(0))
		submitted.Add(1)
		db.onNotice = sync.OnceFunc(submitted.Done)
		ended.Go(func() {
			db.expect("40003", statement)
			db.onNotice() // in case there was none
		})
	}
	submitted.Wait()
	others(syscall.SIGSTOP)
	ended.Wait()
}

// The first statement's notice comes just before its rows, so the cancel request finds it over, or a later one under way.
func (s site) cancelledScript(t *testing.T) {
	ingest(t, s.admin, "precious", recording, nil)
	db := connect(t, s.admin)
	db.onNotice = sync.OnceFunc(func() { must(t, db.PgConn().CancelRequest(t.Context())) })
	const job = "FFT precious WITH (duration = 0.001, label = script, detach);"
	script := "FFT (SELECT 'precious') WITH (duration = 0.001, label = script, detach);" + strings.Repeat(job, 998) + "DROP SIGNAL precious PURGE"
	if _, err := db.PgConn().Exec(t.Context(), script).ReadAll(); codeOf(err) != "57014" {
		t.Errorf("a script that was cancelled gave %v", err)
	}
	db.onNotice = nil
	db.expect("1", "SELECT count(*) FROM versions WHERE name = 'precious'")
	db.rows("CANCEL JOB (SELECT job FROM queue WHERE label = 'script')")
	db.rows("DROP SIGNAL (SELECT name FROM signals WHERE name LIKE 'precious%') PURGE")
}
