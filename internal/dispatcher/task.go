package dispatcher

import (
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/cell/route"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/dispatcher/fleet"
	"github.com/quarrylabs/quarry/internal/dispatcher/likes"
	"github.com/quarrylabs/quarry/internal/dispatcher/placement"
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
	lent      bool // it stands in line for a loan to another cell
}

func keyOf(want step.Want) taskKey {
	return taskKey{id: want.ID, rerun: want.Rerun, against: want.Against, tentative: want.Tentative}
}

type taskState uint8

const (
	idle     taskState = iota // between the others
	queued                    // waits for a slot
	parked                    // waits for a builder that could run it at all
	reserved                  // waits for one builder to free enough slots
	asking                    // waits for room on a builder of another cell
	held                      // waits for fewer fetches to ask its server
	running                   // has an attempt that is not aborted
	ended
)

type task struct {
	// One more waiter touches only these, so they lie together.
	state     taskState
	roams     bool          // see roaming.go
	needed    int           // waiters that are not dropped
	attended  int           // those of them that are above batch
	failed    int           // runs that have failed by themselves
	retried   bool          // it has had more than one attempt
	due       time.Duration // when its first attempt should end, while it runs, or 0 if that is not known
	listed    []waiter      // but for the heirs of its groups: see waiters. Dropped builds stay in the list
	groups    []membership
	remaining time.Duration // the longest that a build has given
	fetch     *fetching     // nil for a step of another kind
	pool      *pool
	attempts  []*attempt

	taskKey
	spec  *step.Task   // nil until a build wants it
	specs []*step.Task // its keys in bySpec
	need  fleet.Size   // see size.go
	appetite
	created time.Duration

	since       time.Duration   // when it was parked, set aside or adopted
	enqueued    time.Duration   // when it last began to wait for a slot
	excused     time.Duration   // when it last waited for a builder that was reading its system
	inputs      *placement.Step // see describe
	likeKey     likes.Key       // likewise
	usual       time.Duration   // of the same step in earlier commits, or 0; likewise
	speculative bool            // it was started for a guess
	guesses     []*Guess        // that listen
	backedUp    bool
	borrowing   *borrowing // while it is asking, also for a backup
	route       route.Key  // see routeOf
	loan        *loan      // if it is lent
	heldFailure func()     // takes the failure of one twin, once the other has ended
	awaited     *builder   // for whose slot it was set aside, since that one has its inputs
	failedOn    []string   // the builder of each failed run
	uncounted   int        // more failed runs, under earlier leaders, which count only for inherited builds
	losses      int        // attempts that their builder did not see through
	handBacks   int        // attempts whose builder left in order
	cohort      *cohort    // of its latest loss, from halveAfterLosses on
	recalls     int        // attempts that their builder gave back
	kills       int        // attempts that SIGKILL ended
	hearsay     int        // those of them of which only the log tells
	stalls      int        // attempts that waited in vain for the cache
	blame
	discarded     map[*builder]int // runs under which the system changed
	delays        delays           // since the first of those, while its image stayed or came back
	run           *step.Run        // of its latest attempt
	start         *step.Start      // see activity.go
	listedStoring bool             // likewise
	tried         time.Duration    // for which it had been on builders, when it was last clocked
	clocked       time.Duration
}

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

type build struct {
	id, user         string
	serial           uint64
	invocation       string // its name, if it is one: see AddInvocation
	priority         wire.Priority
	heir             *build  // see Bequeath
	legacy           []*task // bequeathed to it
	rested           bool
	inherited        bool           // accepted under an earlier leader
	resumesUntil     time.Duration  // see resumes
	invoked          bool           // see AddInvocation
	backdate         content.Period // see Backdate
	canary           bool           // see MarkCanary
	dropped          bool
	foreign          bool           // it is a claimant
	restating        bool           // see Restate
	restarting       bool           // a BuildRestarted is on its way into the ledger
	restarts         map[string]int // by platform, under this leader
	outgrown         []platformNeed // of the steps that caused those
	movedFor         fleet.Size     // the need of the step for which this cell last asked for one
	stranded         delays         // of the wait that it ends
	delays           delays         // before its new starts
	shares           []*share
	tasks            []*task // but for those of its groups: see allTasks
	groups           []*group
	running          int
	left             int             // see SetLeft
	started          []*task         // all that are running, and some that were
	followed         bool            // see activity.go
	untold           []*task         // likewise
	parked           []*task         // see noteParked
	unknownPlatforms map[string]bool // see refusesPlatform
	added            time.Duration
	inLine           inLine
	pace             pace
	bookings         map[string]*placement.Booking // by the step's full name
	answers          []*step.Answer
	timing           *wire.Timing // of the steps that were run at its turn
}
