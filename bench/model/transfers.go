package main

import "slices"

// transfer is an activity that moves bytes. If a node that serves it crashes, it begins again with others.
type transfer struct {
	*activity
	begin func()
}

// transfer has an activity wait for all that move charges.
func (w *world) transfer(a *activity, then func(), move func(charge)) {
	t := &transfer{activity: a}
	t.begin = func() {
		move(func(r *resource, seconds float64) { w.ask(a, r, seconds) })
		a.await(func() {
			t.activity = new(activity) // a may go on to other things
			then()
		})
	}
	if w.CrashAt > 0 {
		w.transfers = append(w.transfers, t)
	}
	t.begin()
}

// send moves bytes between two nodes, in some number of requests.
func (j *job) send(c charge, from, to int, bytes, requests float64) {
	if a, b := j.machines[from], j.machines[to]; a != b {
		j.result.Wire += bytes / j.input.samples()
		c(&a.cpu, requests*a.request)
		c(&b.cpu, requests*b.request)
		c.link(a, &a.out, bytes)
		c.link(b, &b.in, bytes)
	}
}

func (j *job) read(c charge, from, to int, bytes, requests float64) {
	c.disk(j.machines[from], bytes, usual.Read)
	j.send(c, from, to, bytes, requests)
}

// holder picks the copy of a piece that a node reads: its own, or one that is not to be avoided, or one that is clearly less busy.
func (d *driver) holder(pair [2]int, reader int, avoid []int) int {
	backlog := func(node int) int { return d.machines[node].out.backlog() + d.machines[node].disk.backlog() }
	for _, worse := range []func(node, other int) bool{
		func(node, _ int) bool { return d.machines[node].down },
		func(node, _ int) bool { return node != reader },
		func(node, _ int) bool { return slices.Contains(avoid, node) },
		func(node, other int) bool { return backlog(node) > 2*backlog(other) },
	} {
		if first, second := worse(pair[0], pair[1]), worse(pair[1], pair[0]); first && !second {
			return pair[1]
		} else if second && !first {
			return pair[0]
		}
	}
	return pair[d.random.IntN(2)]
}

// sendCopy stores a second copy of a node's rows on the next of its mirror nodes, and returns that.
func (d *driver) sendCopy(c charge, from int, bytes float64, avoid []int) int {
	m, to := d.machines[from], from
	for tries := 0; to == from || d.machines[to].down || tries < d.Nodes && (to < d.Seats || slices.Contains(avoid, to)); tries++ {
		m.copiesSent++
		to = (from + d.Nodes/2 + m.copiesSent%min(d.Nodes, mirrorNodes) + tries/mirrorNodes*mirrorNodes) % d.Nodes
	}
	d.send(c, from, to, bytes, 1)
	c.disk(d.machines[to], bytes, usual.Write)
	return to
}
