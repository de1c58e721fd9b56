package api

// Tempo2Request says how to make the predictor for a job that has only an ephemeris.
type Tempo2Request struct {
	// Par is the ephemeris as tempo2 must be given it. The job takes it in place of its own.
	Par  string `json:"par"`
	Pred string `json:"pred"` // the argument of tempo2 -f FILE -pred
	// AfterLeap is that of a second run, if the job spans a leap second. Its predictor follows the first.
	AfterLeap string `json:"pred_after_leap,omitempty"`
	// SpinHz turns the seconds by which tempo2 says that its fit is out into turns.
	SpinHz float64 `json:"spin_hz"`
	// Predictor is that of the job which the request repeats, by its key. If it is set, tempo2 need not run.
	Predictor string `json:"predictor,omitempty"`
}
