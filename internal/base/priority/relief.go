package priority

// relief tells whether holding a lane back makes its steps quicker. If it does not, they are late
// because some node is slow, and not for a queue that this user fills, so nobody gains by it.
type relief struct {
	// wide is the lateness of the steps that ran beside a modest number, and narrow that of those held to the least window.
	wide, narrow movingMean
}

// isNone reports whether the two are about the same. If narrow is far the greater, it is from a worse time, and must be measured again.
func (r relief) isNone() bool {
	const alike = 0.75
	return r.wide.count > 0 && r.narrow.count == meanSteps && min(r.wide.mean, r.narrow.mean) > alike*max(r.wide.mean, r.narrow.mean)
}

// meanSteps is about how many values a movingMean remembers.
const meanSteps = 16

type movingMean struct {
	mean  float64
	count int
}

func (m *movingMean) add(value float64) {
	m.count = min(m.count+1, meanSteps)
	m.mean += (value - m.mean) / float64(m.count)
}
