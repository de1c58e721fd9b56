package main

import (
	"cmp"
	"container/heap"
	"math"
	"slices"
)

// bytesShare is the most of a node's processors that bytes take from arithmetic, whose threads have a ninth of their weight.
const bytesShare = 0.9

// A resource is shared equally by the demands of its first lane. No demand gets more than one of its units, and later lanes get those left over.
type resource struct {
	units, speed float64
	// It has a lane for each deadline, or those for arithmetic behind one for the rest, or else one for all.
	byDeadline, bytesFirst bool
	lanes                  []*lane        // the earliest due first; none is empty
	at                     float64        // when it was last brought up to date
	used                   float64        // the seconds of its units that have been taken, until then
	next                   entry[*demand] // when its next demand will be met
}

// lane has the demands that are due at one time.
type lane struct {
	due          float64
	served, rate float64 // what each has had, and gets a second
	demands      queue[*demand]
}

type demand struct {
	entry[*demand] // its lane's served, once it is met
	on             *resource
	lane           *lane
	by             *activity
}

// backlog counts the demands.
func (r *resource) backlog() (n int) {
	for _, l := range r.lanes {
		n += len(l.demands)
	}
	return n
}

func (r *resource) laneOf(a *activity) *lane {
	var due float64
	if r.byDeadline {
		due = a.due
	} else if r.bytesFirst && a.computing {
		due = 1 + a.due
	}
	i, found := slices.BinarySearchFunc(r.lanes, due, func(l *lane, due float64) int { return cmp.Compare(l.due, due) })
	if !found {
		r.lanes = slices.Insert(r.lanes, i, &lane{due: due})
	}
	return r.lanes[i]
}

// An activity asks for some resources at once, and goes on when it has had them all.
type activity struct {
	due       float64
	computing bool
	asked     []*demand
	waits     int
	then      func()
}

// clock runs the resources in simulated time.
type clock struct {
	now   float64
	busy  queue[*demand]
	delay resource
}

func newClock() clock { return clock{delay: resource{units: math.Inf(1), speed: 1}} }

// ask adds to what an activity waits for. The amount is in seconds at a speed of 1.
func (c *clock) ask(a *activity, r *resource, amount float64) {
	if amount <= 0 {
		return
	}
	c.change(r, func() {
		d := &demand{on: r, lane: r.laneOf(a), by: a}
		d.lane.demands.add(&d.entry, d, d.lane.served+amount)
		a.waits, a.asked = a.waits+1, append(a.asked, d)
	})
}

// await calls then once the activity has had all that it asked for.
func (a *activity) await(then func()) {
	a.then = then
	if a.waits == 0 {
		a.asked = nil
		then()
	}
}

// after calls then some seconds from now, unless the activity is cancelled.
func (c *clock) after(seconds float64, then func()) *activity {
	a := new(activity)
	c.ask(a, &c.delay, max(seconds, 1e-9))
	a.await(then)
	return a
}

// cancel withdraws an activity's demands, so that it never goes on.
func (c *clock) cancel(a *activity) {
	for _, d := range a.asked {
		c.change(d.on, func() { d.lane.demands.remove(&d.entry) })
	}
	a.asked, a.waits = nil, 0
}

// slow divides a resource's speed.
func (c *clock) slow(r *resource, by float64) { c.change(r, func() { r.speed /= by }) }

// change brings a resource up to date, alters it, and works out when its next demand is met.
func (c *clock) change(r *resource, alter func()) {
	for _, l := range r.lanes {
		l.served += (c.now - r.at) * l.rate
		r.used += (c.now - r.at) * l.rate * float64(len(l.demands)) / r.speed
	}
	r.at = c.now
	alter()
	r.lanes = slices.DeleteFunc(r.lanes, func(l *lane) bool { return len(l.demands) == 0 })
	var next *demand
	units, soonest := r.units, math.Inf(1)
	for _, l := range r.lanes {
		demands := float64(len(l.demands))
		taken := min(demands, units)
		if r.bytesFirst && l.due == 0 && len(r.lanes) > 1 {
			taken = min(demands, bytesShare*units)
		}
		l.rate, units = r.speed*taken/demands, units-taken
		if seconds := max(0, l.demands[0].key-l.served) / l.rate; seconds < soonest {
			next, soonest = l.demands[0].value, seconds
		}
	}
	if next != nil {
		c.busy.add(&r.next, next, c.now+soonest)
	} else {
		c.busy.remove(&r.next)
	}
}

// step meets the next demand. There must be one.
func (c *clock) step() {
	d := c.busy[0].value
	c.now = d.on.next.key
	c.change(d.on, func() { d.lane.demands.remove(&d.entry) })
	d.by.waits--
	d.by.await(d.by.then)
}

// queue is a heap with the least key first.
type queue[T any] []*entry[T]

type entry[T any] struct {
	value T
	key   float64
	place int // its index plus 1, or 0 if it is not queued
}

// add queues an entry, or moves it if it is queued.
func (q *queue[T]) add(e *entry[T], value T, key float64) {
	if e.value, e.key = value, key; e.place > 0 {
		heap.Fix(q, e.place-1)
	} else {
		heap.Push(q, e)
	}
}

func (q *queue[T]) remove(e *entry[T]) {
	if e.place > 0 {
		heap.Remove(q, e.place-1)
	}
}

func (q queue[T]) Len() int           { return len(q) }
func (q queue[T]) Less(i, j int) bool { return q[i].key < q[j].key }

func (q queue[T]) Swap(i, j int) {
	q[i], q[j] = q[j], q[i]
	q[i].place, q[j].place = i+1, j+1
}

func (q *queue[T]) Push(e any) {
	*q = append(*q, e.(*entry[T]))
	e.(*entry[T]).place = len(*q)
}

func (q *queue[T]) Pop() any {
	last := (*q)[len(*q)-1]
	*q, last.place = (*q)[:len(*q)-1], 0
	return last
}
