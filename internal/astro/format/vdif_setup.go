package format

// vdifSetup is what must not change in a thread, besides its frames' shape.
type vdifSetup struct {
	station, tuning uint32
	sideband, mhz   float64
}

func (h vdifHeader) setup() vdifSetup {
	s := vdifSetup{station: h.station(), sideband: h.sideband(), mhz: h.channelMHz()}
	if h.extension() == 3 {
		s.tuning = h[6]
	}
	return s
}

// setupWatch follows one thread. A set-up counts once two frames in a row have it, since one header may be damaged.
type setupWatch struct {
	latest, first, other     vdifSetup
	begun, settled, conflict bool
}

func (w *setupWatch) see(s vdifSetup) {
	switch {
	case !w.begun || s != w.latest:
		w.latest, w.begun = s, true
	case !w.settled:
		w.first, w.settled = s, true
	case s != w.first:
		w.other, w.conflict = s, true
	}
}

// checkSetups refuses a chosen thread whose set-up changes, and threads of several stations unless they were named.
func (v *vdifReader) checkSetups() error {
	before := -1 // the last thread that was checked
	for thread := range v.tally.setups {
		w := &v.tally.setups[thread]
		if !w.settled || v.slots[thread] == 0 {
			continue
		}
		if before >= 0 && len(v.overrides.Threads) == 0 && w.first.station != v.tally.setups[before].first.station {
			return v.inputs[0].errorf("threads %d and %d are of different stations; name those of one antenna with --threads", before, thread)
		}
		before = thread
		if !w.conflict {
			continue
		}
		what := "sideband or width"
		if w.first.station != w.other.station {
			what = "station"
		} else if w.first.tuning != w.other.tuning {
			what = "tuning"
		}
		return v.inputs[0].errorf("thread %d changes its %s; ingest different recordings as separate signals", thread, what)
	}
	return nil
}
