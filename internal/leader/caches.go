package leader

import (
	"slices"
	"sync"
	"time"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/ledger/state"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/membership/placement"
	"github.com/quarrylabs/quarry/internal/wire"
)

// Every scheduler probes each cache node.
const (
	// ProbeTimeout lets a node that is frozen show within a second, together with the interval.
	ProbeTimeout = 800 * time.Millisecond
	// probeInterval bounds how long a node's restart goes unrecorded, for which its receipts do not count.
	probeInterval = 200 * time.Millisecond
	// eagerProbeInterval applies while a node waits to hear that its incarnation is recorded.
	eagerProbeInterval = 20 * time.Millisecond
)

// A CacheWatch holds what one scheduler's probes have shown of each cache node. It is safe for concurrent use.
type CacheWatch struct {
	members func() cluster.Members
	doubt   func()

	mu      sync.Mutex
	reports map[string]CacheReport // by cache node
}

// NewCacheWatch returns a CacheWatch that calls doubt whenever the cache may have lost something.
func NewCacheWatch(members func() cluster.Members, doubt func()) *CacheWatch {
	return &CacheWatch{members: members, doubt: doubt, reports: map[string]CacheReport{}}
}

// A Probe is one question to a cache node. A leader registers each new incarnation that it finds, and a later probe tells the node so.
type Probe struct {
	Request *wire.ProbeRequest

	watch  *CacheWatch
	ledger *state.State
	leader *Leader
	node   string
}

// Probe returns the next probe of a node. l is nil unless this scheduler leads as the probe begins.
func (c *CacheWatch) Probe(node string, ledger *state.State, l *Leader) Probe {
	last := c.Report(node).last
	request := new(wire.ProbeRequest)
	if l != nil {
		request.RecordedIncarnation, request.Horizon = l.registrar.Confirmed(node), uint32(l.timekeeper.Horizon())
		request.Tally = ledger.Tally(node)
		if last.GetAnchor() == "" {
			request.Anchors, request.Claim = ledger.Anchors(), ledger.Claim(node, l.registrar.era)
		}
	}
	request.Revision, request.Period, request.FirstStart = ledger.Members().GetRevision(), uint32(ledger.Period()), ledger.Starts(node) == 1
	return Probe{request, c, ledger, l, node}
}

// Answered takes the node's answer or nil, and returns how long to wait before the next probe.
func (p Probe) Answered(answer *wire.ProbeResponse, waited time.Duration) time.Duration {
	c := p.watch
	c.mu.Lock()
	last := c.reports[p.node]
	c.reports[p.node] = last.After(answer, min(waited, ProbeTimeout)+probeInterval) // a pause of this process does not count
	c.mu.Unlock()
	if last.Answer.GetIntact() != answer.GetIntact() || last.Answer.GetIncarnation() != answer.GetIncarnation() || last.Answer.GetLosses() != answer.GetLosses() {
		c.doubt()
	}
	if p.leader == nil || answer == nil {
		return probeInterval
	}
	if answer.GetPeriod() > p.Request.GetPeriod() { // a new incarnation gives no receipt until the calendar has caught up
		p.leader.timekeeper.hear(content.Period(answer.GetPeriod()))
		return eagerProbeInterval
	}
	if answer.GetIncarnation() == p.Request.GetRecordedIncarnation() {
		p.leader.registrar.HeardAnchor(p.node, answer.GetAnchor(), answer.GetClaim())
		return probeInterval
	}
	p.leader.registrar.Heard(p.node, answer.GetIncarnation())
	return eagerProbeInterval
}

// Report returns what is known of a node.
func (c *CacheWatch) Report(name string) CacheReport {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.reports[name]
}

// Undecided returns a node that is neither up nor known to be dead, or "".
func (c *CacheWatch) Undecided() string {
	for _, member := range c.members().Caches {
		if report := c.Report(member.Name); report.Answer == nil && !report.Dead() {
			return member.Name
		}
	}
	return ""
}

// Dead counts the nodes that have not answered for seconds.
func (c *CacheWatch) Dead() (dead int) {
	for _, member := range c.members().Caches {
		if c.Report(member.Name).Dead() {
			dead++
		}
	}
	return dead
}

// enough says whether the serving nodes that qualify can confirm a write.
func (c *CacheWatch) enough(qualifies func(*wire.ProbeResponse) bool) bool {
	return c.domains(qualifies) >= min(placement.Quorum, len(c.members().ServingCaches()))
}

// domains counts the failure domains in which a serving node qualifies.
func (c *CacheWatch) domains(qualifies func(*wire.ProbeResponse) bool) int {
	members := c.members()
	passed := slices.DeleteFunc(members.ServingCaches(), func(m cluster.Member) bool {
		return !qualifies(c.Report(m.Name).Answer)
	})
	return len(cluster.Domains(passed, members.Zoned()))
}

// Writable reports whether this scheduler could have a write confirmed.
func (c *CacheWatch) Writable() bool {
	return c.enough(func(answer *wire.ProbeResponse) bool {
		return answer != nil && !answer.GetFull() && !answer.GetCutOff()
	})
}

// isFailing reports whether the cache takes no writes, or has lost more than one node or zone.
func (c *CacheWatch) isFailing() bool {
	return c.domains(func(answer *wire.ProbeResponse) bool { return !answer.GetIntact() }) > 1 || !c.Writable()
}

// InDoubt reports whether several nodes are dead, and the others can prove no blob missing.
func (c *CacheWatch) InDoubt() bool {
	if c.Dead() < 2 {
		return false
	}
	members := c.members()
	lost := slices.DeleteFunc(members.HoldingCaches(), func(m cluster.Member) bool {
		return c.Report(m.Name).Answer.GetIntact()
	})
	return len(cluster.Domains(lost, members.Spread)) > 1
}

// Refuses says why too few nodes have room for a user's new build, or returns "".
func (c *CacheWatch) Refuses(user string) string {
	takesSome := func(answer *wire.ProbeResponse) bool {
		return !answer.GetFull() && (!answer.GetNearlyFull() || answer.GetTakesOthers())
	}
	isUser := func(refused []byte) bool { return string(refused) == user }
	takesUser := func(answer *wire.ProbeResponse) bool {
		return takesSome(answer) && !slices.ContainsFunc(answer.GetRefusedUsers(), isUser)
	}
	switch {
	case c.enough(takesUser):
		return ""
	case c.enough(takesSome):
		return "the cache is full: " + wire.OverShare
	}
	return "the cache is full"
}

// Silence returns how long all members that do not answer have not done so, or 0 if all answer.
func (c *CacheWatch) Silence() (shortest time.Duration) {
	for _, member := range c.members().Caches {
		if silence := c.Report(member.Name).silence; silence > 0 && (shortest == 0 || silence < shortest) {
			shortest = silence
		}
	}
	return shortest
}
