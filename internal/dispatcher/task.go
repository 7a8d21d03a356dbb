package dispatcher

import (
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/dispatcher/fleet"
	"github.com/quarrylabs/quarry/internal/dispatcher/history"
	"github.com/quarrylabs/quarry/internal/dispatcher/placement"
	"github.com/quarrylabs/quarry/internal/route"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// A rerun is other work than a first run, and answers only those who asked for it.
type taskKey struct {
	id        step.ID
	rerun     bool
	against   step.ID // see step.Task
	audit     bool
	tentative bool
	lent      bool   // it stands in line for a loan to another cell
	urls      uint64 // a hash of them, for a fetch; otherwise 0
}

func keyOf(want step.Want) taskKey {
	return taskKey{
		id: want.ID, rerun: want.Rerun, against: want.Against, tentative: want.Tentative, urls: urlsOf(want.Command),
	}
}

type taskState uint8

const (
	idle     taskState = iota // between the others
	queued                    // waits for a slot
	parked                    // waits for a builder that could run it at all
	reserved                  // waits for one builder to free enough slots
	asking                    // waits for room on a builder of another cell
	held                      // may not stand in line yet: see fetches.go and unstoppable.go
	running                   // has an attempt that is not aborted
	ended
)

// A task is one step that is to run, for all the builds that want it. It lasts from the first want to the answer.
// Its times count from the beginning of the epoch.
type task struct {
	// One more waiter touches only the fields of this paragraph, so they lie together.
	state      taskState
	roams      bool          // it has an image of its own, so any pool of its platform can run it
	offered    uint8         // see offerOwner; 0 when its attempts or their owners have changed
	serial     uint64        // its bit in a taskSet, or 0 if it is in no taskTable, so that no build can want it
	needed     int           // its waiters whose builds have not ended
	aboveBatch int           // those of them whose priority is above batch. While there is one, it is not preempted
	failed     int           // runs that have failed by themselves; at most step.MaxAttempts
	retried    bool          // it has had more than one attempt
	due        time.Duration // when its first attempt should end, while it runs, or 0 if that is not known
	listed     []waiter      // one for each build, ended ones too, but for those that wait through its groups
	groups     []membership  // its places in groups, through which further builds wait for it
	remaining  time.Duration // from its start to a build's end: the longest that any has estimated
	fetch      *fetching     // nil for a step of another kind
	pool       *pool         // nil while it is adopted, and no build has wanted it
	attempts   []*attempt    // those that are not aborted: one, or two with a backup

	taskKey
	spec  *step.Task   // nil until a build wants it, and once it has ended
	specs []*step.Task // its keys in board.bySpec; at most maxSpecs
	need  fleet.Size   // the least that a builder must have for it
	memoryEstimate
	route route.Key // the hash of its command, or 0 until routeOf has been asked

	created  time.Duration // when it was first wanted, or adopted
	since    time.Duration // when it was parked, set aside or adopted
	enqueued time.Duration // when it last began to wait for a slot
	excused  time.Duration // when it last waited for a builder that will be back, which no_builder does not count

	// These are for the wait for a next attempt. See retry.go.
	listedRetry   bool                       // it is in board.retries
	keptOff       map[*builder]time.Duration // for how long batch steps that cannot be stopped have left it no room there
	askedForRetry bool                       // it has turned to the other cells because of that

	// describe sets these three when the task first comes to the front of the line.
	inputs     *placement.Step
	historyKey history.Key
	usual      time.Duration // that the same step took in earlier commits, or 0

	speculative bool         // it was started for a guess, and no build has wanted it since
	guesses     []*Guess     // that will hear how it ends
	backedUp    bool         // it has had its one backup
	heldFailure func()       // takes the failure of one of its two runs, once the other has ended
	borrowing   *borrowing   // its search for room in another cell, or nil
	loan        *loan        // for which it stands, if it is lent
	unstoppable *unstoppable // nil until its step has had all its stops
	awaited     *builder     // for whose slot it was set aside, since that one has its inputs

	booked *placement.Builder // that has fetched for it, or nil

	// These count the runs that came to nothing.
	failedOn      []string         // the builder of each failed run
	uncounted     int              // more failed runs, under earlier leaders, which count only for inherited builds
	losses        int              // attempts that their builder did not see through; MaxLosses fail it
	handBacks     int              // attempts whose builder left in order; MaxHandBacks fail it
	recalls       int              // attempts that their builder gave back; after maxRecalls none is asked to
	kills         int              // attempts that SIGKILL ended; MaxKills fail it
	inferredKills int              // those of them that were only inferred from the step's log
	stalls        int              // attempts that waited in vain for the cache; MaxLosses fail it
	discarded     map[*builder]int // runs under which the system changed; over MaxRestarts on one builder fail it
	delays        delays           // since the first of those, while its image stayed or came back
	cohort        *cohort          // of its latest loss, from halveAfterLosses on
	blame

	// These are for those who watch its builds.
	run           *step.Run     // of its latest attempt
	start         *step.Start   // as last given to followers, which share it
	listedStoring bool          // it is in board.storing
	tried         time.Duration // for how long it had been on builders, at the time clocked
	clocked       time.Duration // when its state last changed
}

// A waiter is one build's want of a task.
type waiter struct {
	build    *build
	label    *step.Label // in its recipe
	memory   int64       // that its recipe asks for
	attempts int8        // that its recipe allows
	missed   int8        // failed runs before it came
}

func waiterFor(b *build, want step.Want) waiter {
	asked := want.Command.Handling()
	return waiter{build: b, label: want.Label(), memory: asked.Memory, attempts: int8(asked.Retries + 1)}
}

func (w waiter) retries() int { return int(w.attempts) - 1 }

// isUnderWay reports whether a run of t has yet to be reported.
func (t *task) isUnderWay() bool {
	return slices.ContainsFunc(t.attempts, func(a *attempt) bool { return !a.proposed })
}

// A build is all that waits for tasks: a build of the ledger, an invocation, or what stands for another cell's build.
type build struct {
	// Each step that it waits for touches only the fields of this paragraph, so they lie together.
	dropped bool // it has ended. Tasks may still list it
	foreign bool // it stands for a build of another cell, which borrows slots here
	invoked bool // it is the actions of one run of a tool such as Bazel, which the ledger does not know
	running int  // of its tasks
	inLine  inLine
	outbox
	activity
	started []*task // all that are running, and at most about as many that were
	pace    pace

	id, user   string
	serial     uint64        // orders builds by when they were added
	added      time.Duration // when this epoch heard of it
	priority   wire.Priority
	backdate   content.Period // with which its steps stamp their outputs, or 0 for the present
	canary     bool           // it may not move to builders of an earlier behaviour
	invocation string         // the name of its tool's run, if it is invoked

	// These spare running steps until the builds that may want them have said so.
	successor    *build        // that supersedes it, or nil
	handedOver   []*task       // the running steps of builds that it has superseded, until wantsSent
	wantsSent    bool          // it has once stated all the wants that it could
	inherited    bool          // it was accepted before this epoch
	resumesUntil time.Duration // when its wants cease to be those of an earlier epoch; 0 until it has stated them all

	// These are for starting again on another system image.
	restarting bool           // a BuildRestarted is on its way into the ledger
	restarts   map[string]int // by platform, in this epoch; at most MaxRestarts
	outgrown   []platformNeed // of the steps that caused those
	stranded   delays         // of the wait that the coming restart ends
	delays     delays         // before its earlier restarts; MaxDelay fails it

	shares           []*share                      // its place in line: one for each pool in which it has wanted a step
	tasks            []*task                       // all that it has wanted outside its groups, ended ones too
	wanted           taskSet                       // all for which it waits, in either way, and some that have ended
	groups           []*group                      // through which it waits for more
	left             int                           // its unfinished steps in all cells, as its owner last said
	parked           []*task                       // one for each pool in which it has any
	unknownPlatforms map[string]bool               // of its steps, that no builder had; see MaxUnknownPlatforms
	bookings         map[string]*placement.Booking // by the step's full name; its evaluator bounds its hints
	longestHint      time.Duration                 // that any of those usually takes

	timing *wire.Timing // of the steps that were run at its turn
}
