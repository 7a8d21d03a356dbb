package fleet

import "time"

// stragglerWait is how long after the latest builder's return a new leader waits for the others.
const stragglerWait = 2 * time.Second

// Leases are not in the ledger. So that no running step starts again, a new
// leader hands out nothing until the last leader's builders have said what they run.
type rollCall struct {
	expected    int
	anyArrived  bool
	lastArrival time.Duration
}

// Expected returns how many of the last leader's builders are still waited for.
func (f *Fleet[B, P]) Expected() int { return f.rollCall.expected }

func (f *Fleet[B, P]) arrived(b *Builder[B, P]) {
	r := &f.rollCall
	if b.expected || !r.anyArrived {
		r.anyArrived, r.lastArrival = true, f.now
	}
	if b.Awaited = b.expected; b.expected {
		b.expected = false
		r.expected--
	}
}

// Departed names the builders whose connections to this scheduler closed before the
// term began. They get the time to reconnect, and no more.
func (f *Fleet[B, P]) Departed(names []string) {
	for _, name := range names {
		if b := f.builders[name]; b != nil {
			b.departed = true
		}
	}
}

func (f *Fleet[B, P]) checkRollCall() {
	r := &f.rollCall
	if r.expected == 0 || !r.anyArrived {
		return
	}
	waited := f.now - r.lastArrival
	for _, b := range f.roster {
		if b.expected && (waited >= stragglerWait || b.departed && waited >= reconnectWithin) {
			b.expected = false
			r.expected--
			f.publish(b, false)
		}
	}
}
