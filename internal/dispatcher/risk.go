package dispatcher

import (
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/dispatcher/placement"
)

// A backup may start only after twice a step's time, which is too late for a critical path. So a step that cannot
// spare that time prefers a builder that has shown its speed since the build began. The others show theirs with the
// steps that can. It is one more term of placement's estimate, so it holds back no step, and adds no run.
// See journal/stragglers.md.
const (
	// slowOdds are against a builder being slow, while it has shown nothing to a build. In a large pool they are those
	// against its being the one. newOdds hold while its process has shown nothing at all, and most others have.
	slowOdds, newOdds = 32, 8
	// A slow builder is taken to be slowFactor times slower. Steps shorter than leastStaked lose little even so.
	slowFactor  = 10
	leastStaked = 15 * time.Millisecond
	// busyCost is what a step loses in staging and storing if it finds no processor free.
	// It is a guess, of about what those two take on a calm builder.
	busyCost = 100 * time.Millisecond
	// Of a step on a builder that drags, its staging and storing are exposed, which take about aroundRun, and its run.
	// But mostExposed bounds that: a long step would otherwise fetch gigabytes for the sake of a few percent.
	aroundRun, mostExposed = 200 * time.Millisecond, 2 * time.Second
	// maxProven bounds the builders that are considered for having ended a run on time.
	maxProven = 4
	// proofLasts is how far back a long build looks.
	proofLasts = 30 * time.Second
)

func (a *attempt) noteOnTime() {
	b, proven := a.builder, &a.task.pool.Work.proven
	if b.Work.punctual = max(b.Work.punctual, a.started); !slices.Contains(*proven, &b.Builder) {
		*proven = append((*proven)[max(len(*proven)+1-maxProven, 0):], &b.Builder)
	}
}

// isProven reports whether b has begun and ended a run on time since then, and has had none that was overdue.
func isProven(b *builder, since time.Duration) bool {
	return b.Work.punctual >= since && b.Work.overdue < since
}

// stake returns what t's build would lose if t ran on a slow builder, with or without a backup.
func (t *task) stake(slack time.Duration) time.Duration {
	if t.usual < leastStaked {
		return 0
	}
	return max(min((slowFactor-1)*t.usual, 2*t.usual+overdueMargin)-slack, 0)
}

// exposure returns placement.Options.Exposed for a critical step that usually runs for so long.
func exposure(usual time.Duration) time.Duration { return min(usual+aroundRun, mostExposed) }

func (ep *epoch) weighRisk(options *placement.Options, p *pool, stake, since time.Duration) {
	options.Proven = p.Work.proven
	options.Risk = func(candidate *placement.Builder) time.Duration {
		b := ep.Fleet.Named(candidate.Name)
		return riskOfSlowness(b, stake, since) + time.Duration(b.OddsOfWaiting(b.Busy)*float64(busyCost))
	}
}

func riskOfSlowness(b *builder, stake, since time.Duration) time.Duration {
	switch members := len(b.Pool.Members); {
	case b.Straggling(): // it is a candidate only when its trial is overdue
		return 0
	case b.Work.punctual == 0 && 2*b.Pool.Work.untried < members:
		return stake / newOdds
	case isProven(b, since) && 2*b.Used < b.Slots: // a record says nothing of a builder that is crowded
		return 0
	default:
		return stake / time.Duration(max(slowOdds, members))
	}
}
