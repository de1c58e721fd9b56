package main

import (
	"math"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/load"
)

// These are package replica's. A task on many channels reads a sliver of every piece, and those on one node share requests.
const (
	maxSliver, sliversTogether = 64 << 10, 32
	// A request is given stallFactor times the typical time for its bytes and readOverhead more, and at least leastTimeout seconds.
	stallFactor, readOverhead, leastTimeout = 5, 256 << 10, 0.2
	readsRemembered                         = 16
)

// handshakeBytes is the planner's price for each end of a new connection, in bytes through a socket.
const handshakeBytes = 1 << 20

// readPace is what a node has learnt of its reads from others.
type readPace struct {
	typical float64 // the logarithm of seconds a byte
	timed   int
}

// learn takes in some requests that ran together, each for so many bytes.
func (p *readPace) learn(requests int, bytes, seconds float64) {
	for range min(requests, 4*readsRemembered) {
		p.timed++
		p.typical += (math.Log(seconds/(bytes+readOverhead)) - p.typical) / float64(min(p.timed, readsRemembered))
	}
}

func (p *readPace) timeout(bytes float64) float64 {
	if p.timed == 0 {
		return leastTimeout
	}
	return max(leastTimeout, stallFactor*math.Exp(p.typical)*(bytes+readOverhead))
}

// requestsFor returns the cost of asking one node for some slivers, in requests.
func (t *task) requestsFor(slivers int) float64 {
	if t.stormy {
		return float64(slivers) * (1 + float64(handshakeBytes)/load.RequestPass)
	}
	return math.Ceil(float64(slivers) / sliversTogether)
}

// timeReads has the task's node learn from its reads. If they shared requests and time out,
// they begin again with a request for each sliver, and each of those needs a connection of its own.
func (t *task) timeReads(reads []pieceRead) (ended func()) {
	var far, slivers int
	var bytes float64
	for _, read := range reads {
		if t.Storms && !t.hasPiece(read.piece) {
			if far, bytes = far+1, bytes+read.bytes; read.bytes <= maxSliver {
				slivers++
			}
		}
	}
	pace, began, each := &t.machine().pace, t.now, bytes/float64(far)
	if slivers < 2 || t.stormy {
		return func() { pace.learn(far, each, t.now-began) }
	}
	timer := t.after(pace.timeout(each*float64(min(slivers, sliversTogether))), func() {
		if !t.stopped {
			t.cancel(&t.activity)
			t.stormy, t.result.Handshakes = true, t.result.Handshakes+slivers
			t.takeIn(reads)
		}
	})
	return func() { t.cancel(timer) }
}
