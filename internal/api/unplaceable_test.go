package api

import (
	"strings"
	"testing"
)

func TestAPlanThatCannotFitIsShownWithNoPrice(t *testing.T) {
	e := Explanation{Plans: []Plan{{Placement: Stay, Price: 1, Chosen: true}, {Placement: Spread, Price: Unplaceable}}}
	e.Why = Why(e.Plans, 0)
	if text := e.Text() + strings.Join(e.Motions(), "\n"); strings.Contains(text, "797693") || !strings.Contains(e.Why, "too little disk") {
		t.Error(text)
	}
}
