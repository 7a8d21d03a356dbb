package rejoin

import (
	"time"

	"github.com/quarrylabs/quarry/internal/wire"
)

// A poll is a scheduler's questions to the witnesses.
//
// They know the confirmed position, but not what is on its way to them. So a node that relies on them
// first fences them: it has them record a term of a new epoch, after which no earlier leader can
// confirm anything through them. That costs an election, so it is tried only when there is no leader.
type poll struct {
	call    func(witness string, told *wire.Attestation)
	names   []string // of the witnesses
	began   time.Duration
	asked   time.Duration                // when they were last called
	replies map[string]*wire.Attestation // the latest of each
	fence   uint64                       // the term being recorded; 0 while only reading
}

func (p *poll) ask(now time.Duration) {
	p.asked = now
	for _, name := range p.names {
		p.call(name, &wire.Attestation{Term: p.fence})
	}
}

// repeat asks again: soon at first, since the cache nodes may be starting too.
func (p *poll) repeat(now time.Duration) {
	if now-p.asked >= min(grace, (now-p.began)/4) {
		p.ask(now)
	}
}

func (p *poll) note(witness string, reply *wire.Attestation) {
	if p.replies == nil {
		p.replies = map[string]*wire.Attestation{}
	}
	if p.replies[witness] = reply; p.fence != 0 && reply.GetPosition().GetTerm() >= p.fence {
		p.endFence() // a leader has come since, perhaps before this node started, and needs a higher one
	}
}

func (p *poll) startFence(term uint64, now time.Duration) {
	p.fence = term
	p.ask(now)
}

func (p *poll) endFence() { p.fence = 0 }

func (p *poll) readyToFence() bool { return p.fence == 0 && p.conclusive() }

func (p *poll) fenced() bool { return p.fence != 0 && p.covers(p.fence) }

func (p *poll) conclusive() bool { return p.covers(0) }

// covers reports whether the witnesses that have a term include one of every majority that a leader wrote to.
// One of them may have an old disk, so it takes one more, unless leaders have refilled them since they started.
func (p *poll) covers(term uint64) bool {
	needed := len(p.names)/2 + 1 // half of an even number would do for this list, but not for the next
	has := func(reply *wire.Attestation) bool { return reply.GetTerm() >= term }
	vouching := p.count(func(reply *wire.Attestation) bool { return has(reply) && !reply.GetDoubted() })
	refilled := p.count(func(reply *wire.Attestation) bool { return has(reply) && reply.GetRefilled() })
	return refilled >= needed || vouching > needed || vouching == needed && p.count(has) == len(p.names)
}

func (p *poll) mostVouch() bool {
	return 2*p.count(func(reply *wire.Attestation) bool { return !reply.GetDoubted() }) > len(p.names)
}

func (p *poll) allReplied() bool {
	return p.count(func(*wire.Attestation) bool { return true }) == len(p.names)
}

func (p *poll) allDoubted() bool { return p.count((*wire.Attestation).GetDoubted) == len(p.names) }

func (p *poll) count(test func(*wire.Attestation) bool) (count int) {
	for _, name := range p.names {
		if reply := p.replies[name]; reply != nil && test(reply) {
			count++
		}
	}
	return count
}

// term returns the highest that a witness has.
func (p *poll) term() (term uint64) {
	for _, reply := range p.replies {
		term = max(term, reply.GetTerm())
	}
	return term
}
