package dispatcher

import (
	"crypto/hmac"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// orphanWait is how long an adopted step runs, at least, before some build must want it. It covers an evaluator that
// has come to rest on a copy of the trace that lags, and costs only the slots of steps that nobody needs.
const orphanWait = 10 * time.Second

// A takeover is a new leader's adoption of the steps that builders were running.
type takeover struct {
	wantsHeldBack bool    // some inherited build has more wants than it has had room to state
	wantsPending  bool    // some inherited build has yet to state its wants
	abandoned     []*task // adopted steps whose waiters have all gone, and that run on while wants are pending

	// These are for the inherited builds that have yet to ask again.
	earlier      map[step.ID]runCounts
	failures     map[taskKey]lateFailure // of adopted steps that no build had asked for yet
	resumesUntil time.Duration           // the latest of those builds'
	noted        time.Duration           // when the latest was added
}

// handOver gives a task the counts that it had under earlier leaders. If it does not resume their work, since it is
// for a new build, it starts with none.
func (to *takeover) handOver(t *task, resumes bool) {
	if earlier := to.earlier[t.id]; resumes {
		t.failed, t.handBacks = max(t.failed, earlier.failed), max(t.handBacks, earlier.handBacks)
		if len(earlier.failedOn) > len(t.failedOn) {
			t.failedOn = earlier.failedOn
		}
	} else {
		t.failed, t.handBacks, t.uncounted = 0, 0, earlier.failed
	}
}

func (to *takeover) noteFailure(t *task, a *attempt, failure *step.Failure, now time.Duration) {
	runs := t.failed + t.uncounted
	to.earlier[t.id], to.noted = runCounts{failed: runs, handBacks: t.handBacks, failedOn: t.failedOn}, now
	to.failures[t.taskKey], a.keptLate = lateFailure{failure, runs, a.overShare}, true
}

// awaitsWants reports whether some inherited build may yet ask for a step that it waited for in an earlier epoch.
func (to *takeover) awaitsWants(now time.Duration) bool {
	return to.wantsPending || to.wantsHeldBack || now < to.resumesUntil
}

func (to *takeover) noteHandBack(t *task, now time.Duration) {
	if t.spec == nil {
		to.earlier[t.id], to.noted = runCounts{failed: t.failed, handBacks: t.handBacks, failedOn: t.failedOn}, now
	}
}

// restate takes a builder's word that it is still running a lease.
func (ls *leaseKeeper) restate(b *builder, lease *wire.Lease) {
	a := b.Work.attempts[toLeaseName(lease.GetName())]
	if a == nil {
		if a = ls.adopt(b, lease); a == nil {
			ls.Fleet.Outbox(b).Aborts = append(ls.Fleet.Outbox(b).Aborts, lease.GetName())
			return
		}
		a.occupy(max(int(lease.GetSlots()), 1))
	}
	if a.task == nil {
		ls.abort(a) // again, in case the last stream lost the message
	} else {
		ls.tellOwner(a, a.task.topBuild())
		ls.tellJoiners(a, lease.GetOrigin())
	}
}

// adopt returns an attempt for a lease that this dispatcher does not know, or
// nil if no leader gave it to that builder.
func (ls *leaseKeeper) adopt(b *builder, lease *wire.Lease) *attempt {
	key := taskKey{
		id: wire.ToDigest(lease.GetId()), rerun: lease.GetRerun(), against: wire.ToDigest(lease.GetAgainst()),
		audit: lease.GetAudit(), tentative: lease.GetTentative(), urls: lease.GetOrigin().GetUrls(),
	}
	families := wire.ToDigests(lease.GetFamilies())
	if !hmac.Equal(lease.GetToken(), ls.token(b.Name, key, families, routeOf(lease))) {
		return nil
	}
	a := &attempt{name: toLeaseName(lease.GetName()), key: key, families: families, origin: lease.GetOrigin(), builder: b, started: ls.now}
	a.saturated = b.Saturated
	a.failedRuns = int(min(lease.GetFailedRuns(), step.MaxAttempts-1))
	a.memory = min(max(lease.GetMemory(), 0), step.MaxMemory)
	b.Work.attempts[a.name] = a
	// A builder that was given up was paused or cut off, which may be why its step fails.
	lostHere := ls.gave(a.name)
	a.doubted = lostHere || !b.Awaited

	t := ls.tasks.get(key)
	if t == nil {
		if lostHere || key.audit || (!key.rerun && ls.mayBeRecorded(key.id)) {
			return a
		}
		t = ls.newTask(key)
		t.route = routeOf(lease)
		t.since, ls.orphans = ls.now, append(ls.orphans, t)
		ls.takeover.handOver(t, true)
	}
	if lostHere && !b.Leaving() {
		t.losses = max(t.losses-1, 0)
	}
	if more := a.failedRuns - t.failed; more > 0 {
		t.failed, t.uncounted = a.failedRuns, max(t.uncounted-more, 0)
	}
	t.backedUp = t.backedUp || lease.GetBackedUp()
	a.attach(t)
	t.beginRun(b, ls.now)
	ls.setState(t, running)
	if topBuild := t.topBuild(); topBuild != nil {
		a.charge(topBuild.shareIn(t.pool))
	}
	return a
}

// SetWantsPending says whether some inherited build has yet to state its wants. Until all have, no adopted step is stopped.
func (ls *leaseKeeper) SetWantsPending(wantsPending bool) {
	was := ls.takeover.wantsPending
	if ls.takeover.wantsPending = wantsPending; was && !wantsPending {
		ls.reclaimAll()
	}
}

// SetWantsHeldBack says whether some inherited build has more wants than it has had room to state. An adopted step that no
// build has asked for then goes by its owner.
func (ls *leaseKeeper) SetWantsHeldBack(wantsHeldBack bool) {
	ls.takeover.wantsHeldBack = wantsHeldBack
}

// statingLag lets an evaluator whose copy of the trace lags hear of a hit, and ask for what follows it.
const statingLag = time.Second

// Stated says that a build's evaluator has asked for all that it waits for.
func (bd *board) Stated(buildID string) {
	if b := bd.builds[buildID]; b != nil && b.resumesUntil == 0 {
		if b.resumesUntil = bd.now + statingLag; b.inherited {
			bd.takeover.resumesUntil = b.resumesUntil
		}
	}
}

// resumes reports whether b may have waited under an earlier leader for a step that it asks for now.
func (bd *board) resumes(b *build) bool {
	return b.inherited && (b.resumesUntil == 0 || bd.now < b.resumesUntil)
}

// keepForPendingWants spares an adopted step that has lost its last waiter, if another may yet come.
func (bd *board) keepForPendingWants(t *task) bool {
	if !bd.takeover.wantsPending || !slices.ContainsFunc(t.attempts, func(a *attempt) bool { return !bd.gave(a.name) }) {
		return false
	}
	bd.takeover.abandoned = append(bd.takeover.abandoned, t)
	return true
}

func (ls *leaseKeeper) dropOrphans() {
	if ls.takeover.wantsPending {
		return
	}
	for _, t := range ls.takeover.abandoned {
		if t.needed == 0 && t.state != ended {
			ls.end(t)
		}
	}
	if ls.takeover.abandoned = nil; ls.takeover.wantsHeldBack {
		ls.goByOwners()
		return
	}
	for ; len(ls.orphans) > 0; ls.orphans = ls.orphans[1:] {
		if t := ls.orphans[0]; t.spec == nil && t.state != ended {
			if ls.now-t.since < orphanWait {
				return
			}
			ls.end(t)
		}
	}
	if ls.now-ls.takeover.noted >= orphanWait {
		clear(ls.takeover.earlier)
		clear(ls.takeover.failures)
		ls.forgetUnwantedCounts()
	}
}
