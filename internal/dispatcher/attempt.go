package dispatcher

import (
	"cmp"
	"hash"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/dispatcher/fleet"
	"github.com/quarrylabs/quarry/internal/dispatcher/placement"
	"github.com/quarrylabs/quarry/internal/message"
	"github.com/quarrylabs/quarry/internal/wire"
)

const (
	// MaxLosses is how many builders may die under one step.
	MaxLosses = 5
	// MaxKills is how many of a step's runs SIGKILL must end before that counts as its failure.
	MaxKills = 3
	// stuckAfter is how long past its timeout a step may take, with its staging and storing. Those take minutes
	// for gigabytes on a slow link, and only a builder with a bug is ever stuck, so the wait is generous.
	stuckAfter = 10 * time.Minute
)

type leaseName struct{ term, serial uint64 }

func toLeaseName(name *wire.LeaseName) leaseName { return leaseName{name.GetTerm(), name.GetSerial()} }

func (n leaseName) wire() *wire.LeaseName { return &wire.LeaseName{Term: n.term, Serial: n.serial} }

func (n leaseName) compare(other leaseName) int {
	return cmp.Or(cmp.Compare(n.term, other.term), cmp.Compare(n.serial, other.serial))
}

// gave reports whether a lease is of this epoch.
func (ep *epoch) gave(name leaseName) bool {
	return message.EpochOf(name.term, name.serial) == ep.config.Epoch
}

// An attempt lasts from a lease to the acknowledgement of its report.
type attempt struct {
	name       leaseName
	key        taskKey
	families   []content.Digest // in which its result may be filed
	failedRuns int              // of its step, before it
	origin     *wire.Origin     // of a rerun or an adopted attempt, as in its lease

	overShare string // the user for whom the cache had no room, as its report says

	task    *task // nil once nobody waits for it
	builder *builder
	owner   *build        // the one build of which its builder knows, for the next epoch; nil if there is none
	share   *share        // that its slots count for; nil until a build wants it, if it was adopted
	cohort  *cohort       // of its task, when it began
	slots   int           // 0 once it is storing or has reported
	memory  int64         // set aside for it while it has slots
	placed  placement.Run // what placement counts for it; zero if it was adopted or is borrowed
	final   *pool         // in which it counts as unstoppable, since its step has had all its stops; or nil
	listed  bool          // it is in its pool's list of batch attempts
	short   bool          // it has one of the slots that a large build uses for short steps

	starting *int          // its tick's count in the window of starts, or nil
	started  time.Duration // when it was leased, adopted or aborted
	repeated time.Duration // when its builder last began the step again, with a whole timeout
	began    time.Duration // when its builder said that its latest process had started, or 0
	storing  time.Duration // when its builder said that the process had ended, or 0

	// These judge whether it is late.
	saturated  time.Duration // its builder's Saturated, when it was leased
	foundLate  time.Duration // when its process was first seen to be late, or 0
	vote       fleet.Vote    // what it has said of its builder so far
	elsewhere  float64       // the lateness that its command has reached on half of the other builders
	widespread bool          // the same step of another commit has been late beside it, on another builder
	paced      *pace         // that held its step back, until its time shows whether that was right

	charged int // the credit that its result takes, on the way into the ledger

	// These follow a result whose receipts the ledger refuses.
	refused      *content.Period // the oldest of the receipts that were last refused
	firstRefused time.Duration   // when the first were
	outdatings   int             // refusals for the receipts' age; MaxOutdated fail the step

	proposed  bool // its result or failure is on the way into the ledger
	keptLate  bool // its failure is kept for inherited builds that have yet to ask
	stopping  bool // its stop is on the way into the ledger
	doubted   bool // a failure that it reports may be the farm's
	repeats   bool // its report may have been counted before it was adopted
	onSuspect bool // its builder had faulted before it began
}

func compareAttempts(a, b *attempt) int { return a.name.compare(b.name) }

func (a *attempt) attach(t *task) { a.task, t.attempts, t.offered = t, append(t.attempts, a), 0 }

// detach returns the task that was waiting for the attempt, if any.
func (a *attempt) detach() *task {
	t := a.task
	if t != nil {
		a.task, t.attempts = nil, slices.DeleteFunc(t.attempts, func(other *attempt) bool { return other == a })
	}
	return t
}

// size returns what the attempt takes now.
func (a *attempt) size() fleet.Size {
	return fleet.Size{Slots: a.slots, Memory: a.memory * int64(count(a.slots > 0))}
}

// isBorrowed reports whether the attempt is on another cell's builder. Its slots then count in that cell's shares.
func (a *attempt) isBorrowed() bool { return a.builder.Work.lender != nil }

// occupy sets the number of slots that the attempt takes. Its memory goes with them.
func (a *attempt) occupy(slots int) {
	a.builder.Work.short += count(a.short) * (count(slots > 0) - count(a.slots > 0))
	if a.cohort != nil {
		a.cohort.running[a.builder] += count(slots > 0) - count(a.slots > 0)
	}
	if slots == 0 {
		a.placed.Release()
		a.uncountStart()
	}
	before, change := a.size(), slots-a.slots
	a.slots = slots
	a.builder.Occupy(a.size().Minus(before))
	if a.final != nil {
		a.final.Work.unstoppable += change
	}
	if a.share != nil && !a.isBorrowed() {
		a.share.Hold(change)
	}
}

// A leaseKeeper vouches for leases, adopts those of earlier leaders, and gives up on those that are lost.
type leaseKeeper struct {
	*board

	signer hash.Hash // of the tokens by which a later epoch knows a lease for genuine
}

// abort stops an attempt. It keeps its slots until the builder reports.
func (ep *epoch) abort(a *attempt) {
	a.detach()
	a.started = ep.now
	if !a.proposed && !a.stopping {
		outbox := ep.Fleet.Outbox(a.builder)
		outbox.Aborts = append(outbox.Aborts, a.name.wire())
	}
}

// hasArrived reports whether the builder has said that it has the lease.
func (ep *epoch) hasArrived(a *attempt) bool {
	return !ep.gave(a.name) || a.name.serial <= a.builder.Work.received
}

// abandon forgets an attempt, and returns the task that must do without it, if any.
func (a *attempt) abandon() *task {
	delete(a.builder.Work.attempts, a.name)
	a.occupy(0)
	if a.proposed {
		return nil // the ledger's verdict will settle it
	}
	return a.detach()
}

// lose gives up on an attempt. A builder that has died may have had no time to say that the lease arrived.
func (ls *leaseKeeper) lose(a *attempt, died bool) {
	if t := a.abandon(); t != nil {
		if a.builder.Leaving() {
			ls.handBack(t, a)
			return
		}
		if died || ls.hasArrived(a) {
			t.losses += count(ls.countsAgainst(t, a.builder))
			ls.fellWith(t, a.builder)
			t.unreached.count, t.unreached.time = 0, 0
		} else {
			ls.neverArrived(t, a)
		}
		ls.retryIfIdle(t)
	}
}

// dropStuck gives up on steps that a living builder will never report.
func (ls *leaseKeeper) dropStuck(b *builder) {
	var stuck []*attempt
	for _, a := range b.Work.attempts {
		// The timeout of a step that nobody has wanted yet is unknown here.
		if unclaimed := a.task != nil && a.task.spec == nil; (!unclaimed || !ls.takeover.wantsPending) && a.isStuck(ls.now) {
			stuck = append(stuck, a)
		}
	}
	slices.SortFunc(stuck, compareAttempts)
	for _, a := range stuck {
		ls.Fleet.Blame(b)
		ls.Fleet.Outbox(b).Aborts = append(ls.Fleet.Outbox(b).Aborts, a.name.wire())
		ls.lose(a, true)
	}
}

func (a *attempt) isStuck(now time.Duration) bool {
	overdue := now - max(a.started, a.repeated) - stuckAfter
	if overdue <= 0 || a.proposed {
		return false
	}
	if a.task == nil || a.task.spec == nil {
		return true
	}
	command, err := a.task.spec.Command.Decode()
	return err != nil || overdue > command.Timeout
}
