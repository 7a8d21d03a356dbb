package dispatcher

import (
	"strings"
	"time"

	"github.com/quarrylabs/quarry/internal/dispatcher/fleet"
	"github.com/quarrylabs/quarry/internal/dispatcher/placement"
	"github.com/quarrylabs/quarry/internal/dispatcher/queue"
	"github.com/quarrylabs/quarry/internal/message"
	"github.com/quarrylabs/quarry/internal/step"
)

// NoBuilderAfter is how long a step may wait for a builder that could run it, by default. It covers the restart
// of a builder's machine, and still tells a user soon of a platform that is misspelt.
const NoBuilderAfter = 60 * time.Second

// MaxUnknownPlatforms bounds the platforms that no builder has ever had, for which one build may wait.
const MaxUnknownPlatforms = 256

type pool = fleet.Pool[builderWork, poolWork]

// poolWork is the steps that wait for a pool.
type poolWork struct {
	tasks            int                    // that have not ended
	groups           map[*step.Group]*group // that have a member left
	queue            queue.Queue[*task, *buildInPool]
	queued           int    // the tasks in that
	grown            bool   // queued has risen since wakeContested last acted
	demand, stranded demand // of the steps that wait, and of those that are parked
	aboveBatch       int    // the steps of demand that a higher priority needs
	line             line
	full             fullness
	searched         time.Duration // when assign last ran
	parked           []*task       // oldest first; some may have moved on
	delays           delays        // since it last had none parked
	reserving        []*builder    // that are kept for wide steps
	lastTries        []*task       // all that have a builder to themselves, and some that had
	guesses          guesses
	audits           audits

	// These pace the steps that have slack.
	speedup speedup
	starts  starts
	paced   []*share // passed over until the next tick, or until they have more steps or credit

	// These keep priorities and fair shares.
	batch       []*attempt             // all that could be preempted, oldest first, and some that no longer can
	unstoppable int                    // the slots of batch steps that have had all their stops
	vacated     time.Duration          // when a step above batch last ended, or 0
	relieved    time.Duration          // when a step of a starved build last ended, or 0
	hungry      map[*userInPool]hunger // the users who wait and hold no slot, as of the last second
	starved     []*share               // that have been found so here, and some that are no longer

	// These compare its builders.
	proven           []*placement.Builder // the latest to end a run on time; at most maxProven
	untried          int                  // members that have yet to
	overruns         [2]overrun           // the two largest of its members', but for stragglers
	overrunElsewhere time.Duration        // the largest in other cells

	// These are for other cells.
	searchedOffers time.Duration // when borrowSpare last ran
	offered        bool          // it had spare slots, when they were last told
	turnover       float64       // how fast its line moves, as in message.Offer
}

// refusesPlatform reports whether a want is for one unknown platform too many.
func (bd *board) refusesPlatform(b *build, want step.Want) bool {
	platform, _ := want.Command.Placement()
	if b.unknownPlatforms[platform] || bd.Fleet.Knows(platform) {
		return false
	}
	if len(b.unknownPlatforms) == MaxUnknownPlatforms {
		return true
	}
	if b.unknownPlatforms == nil {
		b.unknownPlatforms = map[string]bool{}
	}
	b.unknownPlatforms[strings.Clone(platform)] = true
	return false
}

func (bd *board) unpark(p *pool) {
	waiting := p.Work.parked
	p.Work.parked = nil
	for _, t := range waiting {
		if t.state == parked && (p.Holds(t.need) || bd.isHeldElsewhere(t)) {
			if t.discarded != nil {
				t.delays.add(p.Work.delays.upTo(bd.now - t.since))
			}
			bd.enqueue(t)
		} else if t.state == parked {
			p.Work.parked = append(p.Work.parked, t)
		}
	}
	if len(p.Work.parked) == 0 {
		p.Work.delays = delays{}
	}
}

// park is for a step that no builder of this cell can run.
func (bd *board) park(t *task) {
	if bd.isHeldElsewhere(t) {
		bd.ask(t, message.InLine)
		return
	}
	bd.setState(t, parked)
	t.since = bd.now
	t.pool.Work.parked = append(t.pool.Work.parked, t)
	if t.lent {
		bd.toDecline = append(bd.toDecline, t)
	}
	for _, w := range t.waiters() {
		w.build.noteParked(t)
	}
}

// failParked waits one tick more than NoBuilderAfter, since a step is parked at the time of the tick before.
func (rs *restarter) failParked(p *pool) {
	var excused []*task
	for len(p.Work.parked) > 0 && (p.Work.parked[0].state != parked || rs.now-p.Work.parked[0].since > rs.config.NoBuilderAfter) {
		t := p.Work.parked[0]
		switch p.Work.parked = p.Work.parked[1:]; {
		case t.state != parked:
		case rs.now-t.excused <= rs.config.NoBuilderAfter:
			excused = append(excused, t)
		case t.hasOutgrown():
			rs.failStarved(t)
		default:
			rs.conclude(t, step.Answer{Failure: rs.whyNoBuilder(t)})
		}
	}
	if excused != nil {
		p.Work.parked = append(excused, p.Work.parked...)
	}
}

func (rs *restarter) whyNoBuilder(t *task) *step.Failure {
	p := t.pool
	switch name := p.Platform.Name; {
	case p.Platform.Slots() > 0:
		return step.Fail(step.NoBuilder, "the step %s", t.describeLack())
	default:
		return step.Fail(step.NoBuilder, "platform %.200q has had no working builder for %s",
			name, rs.config.NoBuilderAfter)
	}
}
