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

// checkSetups refuses a chosen thread whose set-up changes.
func (v *vdifReader) checkSetups() error {
	for thread := range v.tally.setups {
		w := &v.tally.setups[thread]
		if !w.conflict || v.slots[thread] == 0 {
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
