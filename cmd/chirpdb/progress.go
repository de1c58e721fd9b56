package main

import (
	"fmt"
	"os"
	"sync"
	"time"

	"github.com/vbauerster/mpb/v8"
	"github.com/vbauerster/mpb/v8/decor"
	"golang.org/x/term"
)

// logInterval is how often progress is written when it goes to a file or pipe.
const logInterval = 2 * time.Second

// progress shows on standard error how far a long command has come: as a bar
// on a terminal, and otherwise as an occasional line.
type progress struct {
	label string
	bars  *mpb.Progress // nil off a terminal
	bar   *mpb.Bar

	mu     sync.Mutex
	logged time.Time
}

func newProgress(label string) *progress {
	p := &progress{label: label, logged: time.Now()}
	if term.IsTerminal(int(os.Stderr.Fd())) {
		p.bars = mpb.New(mpb.WithOutput(os.Stderr), mpb.WithWidth(50))
		p.bar = p.bars.AddBar(0,
			mpb.PrependDecorators(decor.Name(label)),
			mpb.AppendDecorators(decor.Percentage(decor.WCSyncSpaceR), decor.Elapsed(decor.ET_STYLE_GO)))
	}
	return p
}

// Set says that done of total units are finished. A total of 0 is unknown. It
// may be called from any goroutine.
func (p *progress) Set(done, total int64) {
	if p.bar != nil {
		p.bar.SetTotal(max(total, done), false)
		p.bar.SetCurrent(done)
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if total > 0 && time.Since(p.logged) >= logInterval {
		p.logged = time.Now()
		fmt.Fprintf(os.Stderr, "%s: %d%%\n", p.label, 100*done/total)
	}
}

// Close removes the bar. It may be called more than once.
func (p *progress) Close() {
	if p.bar != nil {
		p.bar.Abort(true)
		p.bars.Wait()
	}
}
