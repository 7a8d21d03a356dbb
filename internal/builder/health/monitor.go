// Package health judges whether a builder can do its job, by its probes of the cache and by how its
// transfers and its disk are getting on. It has no I/O, clock or goroutine: time passes by Tick, so a
// process that was paused blames nothing for it.
//
// A verdict is only the builder's own view. The leader acts on it if other builders fare better.
package health

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// TickInterval is the time that one Tick stands for.
const TickInterval = 250 * time.Millisecond

const (
	// A transfer that has lasted doubtfulTicks calls for probes, and what has lasted overdueTicks impairs the builder.
	doubtfulTicks, overdueTicks = 2, 6
	// Steps that have started are given up only later, by when every builder has noticed trouble that all share.
	slowUploadTicks, severeTicks = 9, 14
	// A machine that is short of processors makes all slow, and a step that is given up runs twice.
	// So for overloadTicks after that was seen, it takes overloadFactor times as long, unless the kernel has seen a bad link in that time.
	overloadTicks, overloadFactor = 40, 8

	// The uplink is full if a probe and a message to the leader both wait so long. That is said at once, since saying
	// it takes as long again, and even on an overloaded machine, since it is the kernel that acknowledges the message.
	fullUplink = doubtfulTicks * TickInterval * 9 / 10 // ticks are not exact

	// So many probes in a row must be slow. One that takes queuedProbe has waited behind the
	// builder's own traffic, which tells a slow link from a busy cache.
	slowProbes                = 3
	queuedProbe, distantProbe = 75 * time.Millisecond, 200 * time.Millisecond

	// A link to the scheduler is clear if the kernel's round trip is below this, which covers a delayed acknowledgement.
	clearRoundTrip = 50 * time.Millisecond

	// Bytes a second. At ampleRate the link is good, however full.
	ampleRate, trickleRate = 32 << 20, 4 << 20
	// minFileBytes is what a small file counts as, since it takes as long.
	minFileBytes = 16 << 10
	// packetBytes is less than one full packet, and more than a node's answers to probes and pulses in a tick.
	packetBytes = 1000

	// A builder that has given steps back has nothing left to be slow at. So it stays
	// impaired for a time, which doubles while that recurs within relapseTicks.
	firstProbationTicks, maxProbationTicks, relapseTicks = 40, 320, 1200
)

// An Operation is something that a builder waits for.
type Operation uint8

// The operations.
const (
	Fetch Operation = iota
	Upload
	Probe
	DiskTest
	operations
)

// A Verdict says what holds steps up.
type Verdict struct {
	Impairment string // empty if nothing does
	BadLink    bool   // the leader's messages may be held up too
	CutOff     bool   // from the cache
	Severe     bool   // steps that have started cannot finish either
	Uploads    bool   // outputs take long to leave
}

// A Monitor is safe for concurrent use. Its zero value is ready.
type Monitor struct {
	moved atomic.Int64

	mu           sync.Mutex
	tick         int
	overloadEnds int                     // a tick
	badLinkEnds  int                     // the same for a bad link
	fullUntil    int                     // the tick up to which outputs count as filling the uplink
	clearUntil   int                     // the same for a link to the scheduler that is clear
	flowsUntil   int                     // and for bytes that come from the cache
	lastEnded    int                     // the tick in which a step last did
	pending      [operations]map[int]int // how many of them began at each tick
	movedBy      [overdueTicks]int64     // at each of the last ticks
	probes       [slowProbes]time.Duration
	probation    struct{ length, end int }
}

// Begin notes an operation, until end is called.
func (m *Monitor) Begin(operation Operation) (end func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.pending[operation] == nil {
		m.pending[operation] = map[int]int{}
	}
	pending, began := m.pending[operation], m.tick
	pending[began]++
	return func() {
		m.mu.Lock()
		defer m.mu.Unlock()
		if pending[began]--; pending[began] == 0 {
			delete(pending, began)
		}
	}
}

// Moved notes a file, or a piece of one, that came from the cache or goes there.
func (m *Monitor) Moved(bytes int) { m.moved.Add(int64(max(bytes, minFileBytes))) }

// StepEnded notes that a step has got as far as storing its outputs. A builder where steps still do is busy, not stuck.
func (m *Monitor) StepEnded() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.lastEnded = m.tick
}

// Probed notes how long the cache took to answer, and reports whether that was slow.
func (m *Monitor) Probed(took time.Duration) (slow bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.probes = [slowProbes]time.Duration(append(m.probes[1:], took))
	return took >= queuedProbe
}

// InDoubt reports whether a transfer has lasted so long that the next probe should not wait.
func (m *Monitor) InDoubt() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return max(m.age(Fetch), m.age(Upload)) >= doubtfulTicks
}

// AwaitsProbe reports whether a probe has lasted for a whole tick.
func (m *Monitor) AwaitsProbe() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.age(Probe) > 0
}

// Overloaded notes that the machine has far more threads to run than processors.
func (m *Monitor) Overloaded() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.overloadEnds = m.tick + overloadTicks
}

// SawBadLink notes that the kernel's packets to the cache are lost or held up, which no overload explains.
func (m *Monitor) SawBadLink() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.badLinkEnds = m.tick + overloadTicks
}

// SawRoundTrip notes the kernel's round trip to the scheduler, before a Tick. That crosses the builder's own link too.
// So while it is short, a slow probe has waited for a processor, or for the cache nodes, as it would on any builder.
func (m *Monitor) SawRoundTrip(roundTrip time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if roundTrip > 0 && roundTrip < clearRoundTrip {
		m.clearUntil = m.tick + 1
	}
}

// SawBytes notes what the kernel has had from one cache node since the last Tick. On a full link, that is long before
// a file has come, or the answer to a probe that waits behind it.
func (m *Monitor) SawBytes(bytes int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if bytes >= packetBytes {
		m.flowsUntil = m.tick + overdueTicks
	}
}

// GaveBack notes that steps were given up. A link that is only slow can look like a cut, so that counts too.
func (m *Monitor) GaveBack() {
	m.mu.Lock()
	defer m.mu.Unlock()
	switch p := &m.probation; {
	case m.tick < p.end:
	case p.length == 0 || m.tick > p.end+relapseTicks:
		p.length, p.end = firstProbationTicks, m.tick+firstProbationTicks
	default:
		p.length = min(2*p.length, maxProbationTicks)
		p.end = m.tick + p.length
	}
}

// Tick lets time pass. backlog is how long the leader's machine has left a message unacknowledged.
func (m *Monitor) Tick(backlog time.Duration) Verdict {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.tick++
	moved := m.moved.Load()
	rate, lately := m.rate(moved, overdueTicks), m.rate(moved, doubtfulTicks) // an upload's first megabytes only fill buffers
	m.movedBy[m.tick%overdueTicks] = moved

	quickest := slices.Min(m.probes[:])
	probe, disk, fetch, upload := m.age(Probe), m.age(DiskTest), m.age(Fetch), m.age(Upload)
	if probe >= overdueTicks {
		quickest = time.Duration(probe) * TickInterval
	}
	slowUpload, severe := slowUploadTicks, severeTicks
	if m.tick < m.overloadEnds && m.tick >= m.badLinkEnds {
		slowUpload, severe = overloadFactor*slowUpload, overloadFactor*severe
	}
	if min(upload, probe) >= doubtfulTicks && backlog >= fullUplink && lately < trickleRate {
		m.fullUntil = m.tick + overdueTicks
	}
	full := m.tick < m.fullUntil && upload > 0
	uploads := full || upload >= slowUpload
	if m.tick <= m.clearUntil && backlog == 0 {
		quickest = 0
	}
	switch queued := quickest >= queuedProbe; {
	case probe >= overdueTicks && rate == 0 && m.tick > m.flowsUntil:
		return Verdict{Impairment: "it cannot reach the cache", BadLink: true, CutOff: true, Severe: probe >= severe, Uploads: uploads}
	case disk >= overdueTicks:
		return Verdict{Impairment: "its disk or sandbox is slow to answer", Severe: disk >= severe && m.tick-m.lastEnded >= overdueTicks}
	case full || upload >= overdueTicks && queued && rate < trickleRate:
		return Verdict{Impairment: "its link to the cache is slow", BadLink: true, Uploads: uploads}
	case rate < ampleRate && (quickest >= distantProbe || fetch >= overdueTicks && queued):
		return Verdict{Impairment: "its link to the cache is slow", BadLink: true}
	case m.tick < m.probation.end:
		return Verdict{Impairment: "it was slow a moment ago"}
	}
	return Verdict{}
}

// rate returns the bytes a second of the last ticks, up to overdueTicks of them.
func (m *Monitor) rate(moved int64, ticks int) int64 {
	return (moved - m.movedBy[(m.tick+overdueTicks-ticks)%overdueTicks]) * int64(time.Second/TickInterval) / int64(ticks)
}

// age returns the ticks for which the oldest such operation has lasted.
func (m *Monitor) age(operation Operation) (ticks int) {
	for began := range m.pending[operation] {
		ticks = max(ticks, m.tick-began)
	}
	return ticks
}
