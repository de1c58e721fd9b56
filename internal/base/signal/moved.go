package signal

import "github.com/kestrel-ridge/chirpdb/internal/base/errs"

// GapsMovedKey is in the header of voltages whose gaps, if they have any, a response may have moved from where they are listed.
const GapsMovedKey = "GAPS_MOVED"

// CheckGapsUnmoved refuses to work out the weights of such voltages.
func (m Meta) CheckGapsUnmoved() error {
	if m.Header[GapsMovedKey] == "" || m.Kind != Voltage {
		return nil
	}
	return errs.Invalid.Errorf("the signal was made by a complex response, which can have moved its gaps in time, so its weights can't be known: use a real response, or filter a signal with no gaps and nothing to leave out")
}
