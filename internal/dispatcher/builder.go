package dispatcher

import (
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/dispatcher/placement"
	"github.com/quarrylabs/quarry/internal/wire"
)

const (
	// forgetAfter is how long one leader lists a builder that is away.
	forgetAfter = 15 * time.Minute

	// A builder that faults gets no work for a time that doubles up to longestBackoff.
	shortestBackoff = time.Second
	longestBackoff  = 30 * time.Second
)

type builder struct {
	placement.Builder

	seen       *wire.BuilderSeen // as last proposed
	expected   bool              // was up under the last leader, and is not back yet
	departed   bool              // while expected: its connection to this scheduler had closed
	awaited    bool              // was expected when its stream began
	connection Connection
	heard      time.Duration
	late       bool // see lateAfter
	outbox     *wire.LeaderMessage

	platform   *platform // nil while it is not connected
	image      content.Digest
	changed    time.Duration // when its state last did
	executions int64
	problem    string
	health     health
	leaving    bool // by its own wish, for as long as its process lives
	draining   bool // by an admin's, until that is undone

	pool        *pool // nil unless it is fit for work
	at          int
	short       int // of the steps that use its slots, those that shortStep chose
	lastLeased  uint64
	attempts    map[leaseName]*attempt
	reservation reservation

	backoff    time.Duration // 0 unless it has faulted since its last good run
	resting    bool
	restsUntil time.Duration
}

func (b *builder) free() int     { return b.Slots - b.Used }
func (b *builder) suspect() bool { return b.backoff > 0 }

func (b *builder) shunned() bool { return b.suspect() || b.late || b.health.impairment != "" }

// Rank implements queue.Ranked.
func (b *builder) Rank() *int { return &b.at }

// Before implements queue.Ranked.
func (b *builder) Before(other *builder) bool {
	switch {
	case b.shunned() != other.shunned():
		return other.shunned()
	case b.free() != other.free():
		return b.free() > other.free()
	}
	return b.lastLeased > other.lastLeased // its caches are the warmer
}

func (b *builder) rerank() {
	if b.pool != nil {
		b.pool.free.Set(b, b.free() > 0 && b.reservation.task == nil && !b.resting)
	}
}

func (d *Dispatcher) builder(name string) *builder {
	b := d.builders[name]
	if b == nil {
		b = &builder{Builder: placement.Builder{Name: name}, attempts: map[leaseName]*attempt{}}
		d.placer.Register(&b.Builder)
		d.builders[name], d.roster = b, append(d.roster, b)
	}
	return b
}

// Connect takes the first message of a builder's stream, which replaces all
// that was known of the builder.
func (d *Dispatcher) Connect(name string, connection Connection, hello *wire.BuilderMessage) {
	b := d.builder(name)
	d.hangUp(b)
	b.connection, d.connections[connection] = connection, b
	d.takeover.arrived(b, d.now)

	restated := map[leaseName]bool{}
	for _, lease := range hello.GetRunning() {
		restated[toLeaseName(lease.GetName())] = true
	}
	for _, report := range hello.GetReports() {
		restated[toLeaseName(report.GetLease().GetName())] = true
	}
	for _, a := range b.sortedAttempts() {
		if !restated[a.name] {
			d.lose(a)
		}
	}
	for _, lease := range hello.GetRunning() {
		d.restate(b, lease)
	}
	d.Receive(connection, hello)
}

// Receive takes a later message.
func (d *Dispatcher) Receive(connection Connection, message *wire.BuilderMessage) {
	b := d.connections[connection]
	if b == nil {
		return
	}
	d.hear(b)
	d.update(b, message.GetState())
	for _, name := range message.GetStoring() {
		if a := b.attempts[toLeaseName(name)]; a != nil {
			a.occupy(0)
		}
	}
	for _, serial := range message.GetPrefetched() {
		d.placer.Prefetched(&b.Builder, serial)
	}
	for _, report := range message.GetReports() {
		d.report(b, report)
	}
	d.hearHealth(b, message)
	if b.leaving {
		d.dismissIfIdle(b)
	}
}

// Disconnect tells of a stream's end.
func (d *Dispatcher) Disconnect(connection Connection) {
	if b := d.connections[connection]; b != nil {
		d.hangUp(b)
		b.heard = d.now
	}
}

func (d *Dispatcher) hangUp(b *builder) {
	if b.connection != 0 {
		d.effects.HangUp = append(d.effects.HangUp, b.connection)
		delete(d.connections, b.connection)
		b.connection = 0
		b.Disconnected()
	}
	if b.outbox != nil {
		b.outbox.Reset()
	}
	d.withdraw(b)
}

func (d *Dispatcher) withdraw(b *builder) {
	if b.platform == nil {
		return
	}
	d.leavePool(b)
	b.platform.builders--
	b.platform.unsettled = slices.DeleteFunc(b.platform.unsettled, func(other *builder) bool { return other == b })
	d.reconsiderImage(b.platform)
	b.platform = nil
}

func (d *Dispatcher) update(b *builder, state *wire.BuilderState) {
	if state.GetExecutions() < b.executions {
		b.Cool() // it has restarted
	}
	b.executions, b.Cores = state.GetExecutions(), max(int(state.GetCores()), 1)
	image, slots := wire.ToDigest(state.GetImage()), max(int(state.GetSlots()), 1)
	if b.platform != nil && b.platform.name == state.GetPlatform() && b.image == image && b.Slots == slots &&
		b.problem == state.GetProblem() && b.leaving == state.GetLeaving() {
		return
	}
	d.withdraw(b)
	b.platform, b.image, b.Slots, b.problem = d.platform(state.GetPlatform()), image, slots, state.GetProblem()
	b.changed, b.leaving = d.now, state.GetLeaving()
	b.platform.builders++
	if image == (content.Digest{}) {
		b.platform.unsettled = append(b.platform.unsettled, b)
	}
	d.reconsiderPool(b)
	d.publishBuilder(b, true)
}

// reconsiderPool puts a connected builder in its pool if it is fit for work, and else takes it out.
func (d *Dispatcher) reconsiderPool(b *builder) {
	if b.image == (content.Digest{}) || b.problem != "" || b.health.ejected || b.draining || b.leaving {
		d.leavePool(b)
	} else if b.pool == nil {
		d.joinPool(b, d.pool(b.platform.name, b.image))
	}
	d.reconsiderImage(b.platform)
}

func (d *Dispatcher) publishBuilder(b *builder, up bool) {
	if b.seen.GetUp() != up || int(b.seen.GetSlots()) != b.Slots || b.seen.GetDraining() != b.draining || b.WarmthChanged() {
		b.seen = &wire.BuilderSeen{Name: b.Name, Up: up, Slots: int32(b.Slots), Draining: b.draining, Warm: fromLineages(b.Warmth())}
		d.propose(&wire.Fact{Kind: &wire.Fact_BuilderSeen{BuilderSeen: b.seen}})
	}
}

func (d *Dispatcher) checkBuilder(b *builder, everySecond bool) {
	if b.resting && d.now >= b.restsUntil {
		b.resting = false
		b.rerank()
	}
	switch {
	case b.expected || !b.seen.GetUp():
	case d.isGone(b):
		d.hangUp(b)
		for _, a := range b.sortedAttempts() {
			d.lose(a)
		}
		d.publishBuilder(b, false)
	case b.connection != 0 && everySecond:
		d.outbox(b) // a heartbeat
		d.dropStuck(b)
		d.publishBuilder(b, true)
	}
}

// blame rests a builder for a fault of its own.
func (d *Dispatcher) blame(b *builder) {
	if !b.resting {
		b.backoff = min(max(2*b.backoff, shortestBackoff), longestBackoff)
		b.resting, b.restsUntil = true, d.now+b.backoff
		b.rerank()
	}
}

func (b *builder) absolve() {
	if b.suspect() && !b.resting {
		b.backoff = 0
		b.rerank()
	}
}

func (b *builder) sortedAttempts() []*attempt {
	attempts := make([]*attempt, 0, len(b.attempts))
	for _, a := range b.attempts {
		attempts = append(attempts, a)
	}
	slices.SortFunc(attempts, compareAttempts)
	return attempts
}

// Builders describes the builders that have not been away for forgetAfter.
func (d *Dispatcher) Builders() []*wire.NodeStatus {
	statuses := make([]*wire.NodeStatus, 0, len(d.roster))
	for _, b := range d.roster {
		if b.connection == 0 && d.now-b.heard >= forgetAfter {
			continue
		}
		status := &wire.NodeStatus{Name: b.Name, Slots: int32(b.Slots), Executions: b.executions, State: b.drainState()}
		if status.Up = b.connection != 0 && d.now-b.heard <= quietAfter; status.GetUp() {
			status.Problem = b.whyIdle()
			status.Platform, status.Busy = []byte(b.platform.name), int32(b.Used)
			status.Synced = status.GetProblem() == ""
		}
		statuses = append(statuses, status)
	}
	return statuses
}

func (b *builder) whyIdle() string {
	switch {
	case b.problem != "":
		return b.problem
	case b.health.ejected || b.health.cutOff:
		return b.health.impairment
	case b.image == (content.Digest{}):
		return "it is reading its system directories"
	case b.image != b.platform.recorded:
		return "its system image is not the one that new builds use"
	case b.resting:
		return "it rests after a fault"
	}
	return ""
}
