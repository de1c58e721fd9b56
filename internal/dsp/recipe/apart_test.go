package recipe

import "testing"

func TestCutOutsAreApartByWhatTheyMean(t *testing.T) {
	for pair, apart := range map[[2]Selection]bool{
		{{Band: "1394:1402"}, {Band: "1394.0:1402.0"}}:                       false,
		{{Band: "1394:1402"}, {Band: "1396:1404"}}:                           false,
		{{Band: "1394:1402"}, {Band: "1402:1410"}}:                           true,
		{{Band: "1394:1402"}, {}}:                                            false,
		{{From: "1"}, {From: "1.0"}}:                                         false,
		{{From: "0"}, {Duration: 2}}:                                         false,
		{{From: "1"}, {Duration: 2}}:                                         true,
		{{From: "1"}, {}}:                                                    false,
		{{From: "1"}, {From: "2025-01-01T00:00:01Z"}}:                        false,
		{{From: "2025-01-01T00:00:01"}, {From: "2025-01-01T00:00:01.000Z"}}:  false,
		{{From: "2025-01-01T00:00:01Z"}, {From: "2025-01-01T00:00:01.001Z"}}: true,
	} {
		if pair[0].IsApartFrom(pair[1]) != apart || pair[1].IsApartFrom(pair[0]) != apart {
			t.Errorf("%+v should be apart: %t", pair, apart)
		}
	}
}
