package api

// Tempo2Request says how to make the predictor for a job that has only an ephemeris.
type Tempo2Request struct {
	Pred string `json:"pred"` // the argument of tempo2 -f FILE -pred
}
