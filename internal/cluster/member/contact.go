package member

// Contact is all that one node knows of its way to another. Its answers only steer calls and work.
// None says whether the other's copies count, so none may permit a deletion.
type Contact struct {
	Self   bool // the other is this node
	Leased bool // it is in touch with the catalog
	CutOff bool // and yet no witness could call it
	Silent bool // this node's calls to it have failed, and it has not been heard from since
	Late   bool // a ping to it is overdue, which is known long before that
}

// Reachable reports whether a call is likely to be answered. Work in hand stays on such a node.
func (c Contact) Reachable() bool { return c.Self || c.Leased && !c.CutOff && !c.Silent }

// Prompt reports whether a call is likely to be answered soon. New work goes to such nodes first.
func (c Contact) Prompt() bool { return c.Self || c.Reachable() && !c.Late }
