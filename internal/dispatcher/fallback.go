package dispatcher

import (
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/dispatcher/fleet"
	"github.com/quarrylabs/quarry/internal/step"
)

const (
	// strandedAfter lets a builder that has the old image reconnect, since a restart repeats a whole build.
	strandedAfter = time.Second
	// tooWideAfter is the same for a move to an image that new builds do not use.
	// That gives up more, so it waits longer: about as long as a silent builder is waited for.
	tooWideAfter = 5 * time.Second
	// MaxSplit is how long a build waits for the kinds of builder that it needs to come to one image.
	// That leaves an admin time to upgrade the remaining builders.
	MaxSplit = time.Hour
)

type platformNeed struct {
	platform string
	need     fleet.Size
}

// needsWith returns what a pool must hold if b is to start again there for t: its need, and those that have moved b
// before. One that no builder meets any more is left out, since its step may be a hit.
func (b *build) needsWith(t *task) []fleet.Size {
	needs, platform := []fleet.Size{t.need}, t.pool.Platform
	for _, earlier := range b.outgrown {
		if earlier.platform == platform.Name && platform.Holding(earlier.need) != nil {
			needs = append(needs, earlier.need)
		}
	}
	return needs
}

// fallbackPool returns the pool on whose image a build with those needs should start again for a parked step, or nil.
func (ep *epoch) fallbackPool(t *task, behaviour int, needs []fleet.Size) *pool {
	platform := t.pool.Platform
	current := ep.Fleet.Pool(platform.Name, platform.Image)
	if current.HoldsEach(needs) && step.BehaviourOf(current.Image) >= behaviour {
		return current
	}
	if ep.now-t.since >= tooWideAfter {
		return platform.HoldingFrom(behaviour, needs)
	}
	return nil
}

// MarkCanary keeps a build from moving to builders of an earlier behaviour, on which its success would prove nothing.
func (bd *board) MarkCanary(buildID string) { bd.builds[buildID].canary = true }

// leastBehaviour returns the earliest to which b may move from a pool.
func (ep *epoch) leastBehaviour(b *build, from *pool) int {
	if b.canary && !ep.Fleet.IsLeftBehind(from) {
		return step.BehaviourOf(from.Image)
	}
	return 0
}

// awaitNewBuilder is for a canary's step that only older builders could run.
func (rs *restarter) awaitNewBuilder(b *build, t *task) {
	if rs.now-max(t.since, t.excused) > rs.config.NoBuilderAfter {
		rs.withdraw(b, func(other *task) bool { return other == t }, step.Fail(step.NoBuilder,
			"the build is a canary, and for %s only builders of an earlier release could have run this step",
			rs.config.NoBuilderAfter))
	}
}

// awaitOneImage is for a build whose steps need builders that have different images, as during an upgrade.
func (rs *restarter) awaitOneImage(b *build, t *task) {
	if t.excused = rs.now; rs.waited(b, t) > MaxSplit {
		rs.withdraw(b, func(other *task) bool { return other == t }, step.Fail(step.NoBuilder,
			"for %s, the builders of platform %.200q that this step needs have had another system image than those "+
				"that the build's other steps need", MaxSplit, t.pool.Platform.Name))
	}
}

// awaitRestarting excuses the parked steps for which a builder is only busy, with the last steps before its restart.
func (rs *restarter) awaitRestarting(p *pool) {
	if len(p.Work.parked) == 0 {
		return
	}
	sizes := rs.Fleet.Finishing(p.Platform)
	if len(sizes) == 0 {
		return
	}
	for _, t := range p.Work.parked {
		if slices.ContainsFunc(sizes, func(s fleet.Size) bool { return s.Holds(t.need) }) {
			t.excused = rs.now
		}
	}
}
