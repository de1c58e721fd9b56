package logsink

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestAStalledLogHoldsUpOnlyOneLineAndSaysWhatItDropped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log, out := io.Pipe()
		var w *Writer
		w = New(out, func(lines int) { fmt.Fprint(w, "dropped ", lines) })
		began, line := time.Now(), strings.Repeat("x", room/4)
		for range 10 {
			fmt.Fprintln(w, line)
		}
		if waited := time.Since(began); waited != patience {
			t.Errorf("ten lines took %v", waited)
		}
		go func() {
			w.Flush(time.Hour)
			out.Close()
		}()
		// One line was being written, and four had room to wait.
		if text, _ := io.ReadAll(log); string(text) != strings.Repeat(line+"\n", 5)+"dropped 5" {
			t.Errorf("the log has %d lines, and ends with %q", strings.Count(string(text), "\n"), text[len(text)-10:])
		}
	})
}
