package sql_test

import (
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
