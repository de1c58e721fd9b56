package node

import (
	"net/http"
	"net/url"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

func TestOnlyAnOlderCommandIsRefusedWhatItWouldGetWrong(t *testing.T) {
	profile := func(seconds float64) api.Signal {
		return api.Signal{Meta: signal.Meta{Kind: signal.Profile, Bins: 8, Samples: 16, Rate: 8, Folded: seconds}}
	}
	for name, client := range map[string]struct {
		header          http.Header
		query           url.Values
		times, savesAny bool
	}{
		"0.3.0":      {http.Header{"Chirpdb-Call": {"1"}}, nil, false, false},
		"0.4.0.dev0": {http.Header{"Chirpdb-Call": {"1"}, "Chirpdb-Origin": {"1-0"}}, nil, true, false},
		"present":    {http.Header{"Chirpdb-Call": {"1"}, "Chirpdb-Origin": {"1-0"}}, url.Values{"release": {api.Release}}, true, true},
		"curl":       {nil, nil, true, true},
	} {
		c := &call{r: &http.Request{Header: client.header}, query: client.query}
		if err := c.checkCanTime(profile(2.05)); (err == nil) != client.times || c.checkCanTime(profile(1.5)) != nil {
			t.Errorf("%s, reading a profile, gets %v", name, err)
		}
		if c.mayBeEarlierCommand() == client.savesAny {
			t.Errorf("%s gets the wrong form of backup", name)
		}
	}
}
