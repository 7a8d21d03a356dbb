package fleet

import "time"

// stragglerWait is how long after the latest builder's return a new leader waits for the others. Living builders
// come within a fraction of a second of each other, and no step starts meanwhile, so a dead one must not cost more.
const stragglerWait = 2 * time.Second

// firstBuilderWait is how long a cell waits for its first builder, once one has come to another cell.
// A builder that cannot reach this cell's host needs up to 4 s to find a way through the leader.
const firstBuilderWait = 5 * time.Second

// Leases are not in the ledger. So that no running step starts again, a new
// leader hands out nothing until the last leader's builders have said what they run.
type rollCall struct {
	expected    int           // builders that are still waited for
	begun       bool          // a builder has come to some cell
	anyArrived  bool          // one has come to this cell
	lastArrival time.Duration // from when the wait for the others counts
}

// Expected returns how many of the last leader's builders are still waited for.
func (f *Fleet[B, P]) Expected() int { return f.rollCall.expected }

func (f *Fleet[B, P]) arrived(b *Builder[B, P]) {
	r := &f.rollCall
	if b.expected || !r.anyArrived {
		r.begun, r.anyArrived, r.lastArrival = true, true, f.now
	}
	b.Awaited = b.expected
	f.answerRollCall(b)
}

func (f *Fleet[B, P]) answerRollCall(b *Builder[B, P]) {
	if b.expected {
		b.expected = false
		f.rollCall.expected--
	}
}

// RollCallBegun reports whether any builder has come, to this cell or to another.
func (f *Fleet[B, P]) RollCallBegun() bool { return f.rollCall.begun }

// BeginRollCall says that a builder has come to another cell. Without that, a cell whose builders have all died would
// hold up the others for ever.
func (f *Fleet[B, P]) BeginRollCall() {
	if r := &f.rollCall; !r.begun {
		r.begun, r.lastArrival = true, f.now
	}
}

// Departed names the builders whose connections to this scheduler closed before the
// epoch began. They get the time to reconnect, and no more.
func (f *Fleet[B, P]) Departed(names []string) {
	for _, name := range names {
		if b := f.builders[name]; b != nil {
			b.departed = true
		}
	}
}

func (f *Fleet[B, P]) checkRollCall() {
	r := &f.rollCall
	if r.expected == 0 || !r.begun {
		return
	}
	waited, patience := f.now-r.lastArrival, stragglerWait
	if !r.anyArrived {
		patience = firstBuilderWait
	}
	for _, b := range f.roster {
		if b.expected && (waited >= patience || b.departed && waited >= reconnectWithin) {
			f.answerRollCall(b)
			f.publish(b, false)
		}
	}
}
