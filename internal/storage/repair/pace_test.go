package repair

import (
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
)

func TestARebuildRestsLessAsItsMarginFalls(t *testing.T) {
	stripe := &replica.Stripe{K: 9, Members: make([]replica.Member, 12)}
	for role := range stripe.Members {
		stripe.Members[role].Node = role
	}
	for lost, want := range []int{0, 4, 2, 0, 0} { // with none lost, it is only copied
		serves := func(c replica.Copy) bool { return c.Node >= lost }
		if got := restsFor(stripe.File(0), replica.Copy{Site: replica.Site{Node: 12}}, serves); got != want {
			t.Errorf("with %d nodes lost it rests %d times as long, want %d", lost, got, want)
		}
	}
}
