package sim

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quarrylabs/quarry/internal/builder/leases"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/leader"
	"github.com/quarrylabs/quarry/internal/ledger/state"
	"github.com/quarrylabs/quarry/internal/message"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
	"github.com/quarrylabs/quarry/test/model"
)

// A rule is something that a run must keep.
type rule string

const (
	ruleOutputs     rule = "promise 1 (outputs)"
	ruleWriteOnce   rule = "promise 2 (write once)"
	ruleInputsFirst rule = "promise 3 (inputs first)"
	ruleEnds        rule = "promise 4 (every build ends)"
	ruleKept        rule = "promise 5 (accepted is kept)"
	ruleOnce        rule = "the count of runs"
	ruleShares      rule = "the order of priorities and users"
	ruleNeeded      rule = "the stopping of steps that no build needs"
	rulePins        rule = "the keeping of pinned builds"
	ruleRoom        rule = "a builder's slots and memory"
	ruleAlive       rule = "the invariant (every wait is alive)"
	ruleAnswer      rule = "the interpreter"
	ruleScenario    rule = "the scenario"
)

// A checker sees all that happens, and applies each rule in every event that could break it.
//
// Its copy of the ledger follows the leader of the latest term. A new leader must have
// all of it, with one exception that the ledger's design allows: once a scheduler has
// lost its disk, facts that no barrier covered, and so no user was told of, may be gone.
type checker struct {
	cluster   *cluster
	violation error
	tally     map[string]int // of what happened, to show what the runs reach

	term      uint64
	ledger    *state.State // of that term's leader
	judged    *wire.Build  // the last to end
	index     uint64       // of the latest fact
	safe      uint64       // facts up to this one were covered by a barrier
	trace     map[step.ID]*step.Entry
	entries   []*step.Entry // in order, since maps have none
	builds    map[string]*wire.Build
	buildIDs  []string
	retries   []*order // with --again
	recipes   map[content.Ref]*model.Value
	cancelled map[string]bool
	imagesHad map[string][]content.Digest           // by build
	attempts  map[step.ID][]map[string]*model.Value // what each run made
	leases    map[step.ID][]*leaseFate
	loans     map[leases.Name]*loanFate
	starts    map[step.ID]int
	varying   map[step.ID]bool // by their commands, whatever their entries say
	idleSince map[*leader.Build]time.Duration

	granted, aborted []*leaseFate             // in this turn of a leader's loop
	lent             []message.Grant          // likewise
	quickest         map[string]time.Duration // of the runs with each command, and with each name
	quiet            *quietWatch              // nil if faults may strike
	progress         *progressWatch           // nil but in an overflowStorm
	stops            map[step.ID]uint32       // the most that a leader has counted

	below    map[content.Ref]func() []content.Ref
	promised map[content.Ref]rule
	kept     []content.Ref // the keys of promised, in order

	claims      map[string]*claim // by build
	fastestPace float64           // of any scheduler's timers so far
	inheriting  bool              // a new leader's state is being read, and its entries may be old

	schedulerDiskLost bool
	gaveUpInDoubt     bool             // a reader ran out of patience while two cache nodes counted as lost
	presumedInDoubt   bool             // a reader called a blob missing though one that said no was not intact, and another had not answered
	rerunInVain       map[step.ID]bool // a tentative rerun has differed
	bytesLost         bool             // more than one cache node has lost its disk at a time
	outage            bool             // every builder or most cache nodes were away for over a minute
}

func newChecker(c *cluster) *checker {
	return &checker{
		cluster: c, tally: map[string]int{}, trace: map[step.ID]*step.Entry{}, builds: map[string]*wire.Build{},
		recipes: map[content.Ref]*model.Value{}, cancelled: map[string]bool{}, loans: map[leases.Name]*loanFate{},
		varying: map[step.ID]bool{}, quickest: map[string]time.Duration{}, stops: map[step.ID]uint32{},
		attempts: map[step.ID][]map[string]*model.Value{}, leases: map[step.ID][]*leaseFate{}, starts: map[step.ID]int{}, idleSince: map[*leader.Build]time.Duration{},
		below: map[content.Ref]func() []content.Ref{}, promised: map[content.Ref]rule{}, claims: map[string]*claim{}, fastestPace: 1, rerunInVain: map[step.ID]bool{},
	}
}

func (k *checker) failf(broken rule, format string, args ...any) {
	if k.violation == nil {
		k.violation = fmt.Errorf("broke %s at %v: %s", broken, k.cluster.Now(), fmt.Sprintf(format, args...))
		k.cluster.Notef("%v", k.violation)
	}
}

func (k *checker) indexIn(term uint64) uint64 {
	if term != k.term {
		return 0
	}
	return k.index
}

func (k *checker) confirmed(index uint64) { k.safe = max(k.safe, index) }

func (k *checker) mayForget(index uint64) bool { return k.schedulerDiskLost && index > k.safe }

// leads compares a new leader's state with all that earlier leaders applied.
func (k *checker) leads(term uint64, ledger *state.State) {
	if term == k.term {
		k.failf(ruleWriteOnce, "term %d has two leaders", term)
	}
	if term <= k.term {
		return
	}
	k.term, k.index, k.ledger = term, 0, ledger
	k.tally["leaders"]++
	k.inheriting = true
	defer func() { k.inheriting = false }()
	earlier := k.entries
	k.trace, k.entries = map[step.ID]*step.Entry{}, nil
	k.cluster.must(ledger.EachEntry(func(entry *step.Entry) error {
		k.index = max(k.index, entry.Index)
		k.noteEntry(entry)
		return nil
	}))
	k.findReplacements(ledger)
	for _, id := range k.buildIDs {
		record, err := ledger.Build(id)
		k.cluster.must(err)
		if k.lapsed(id) && record.GetAcceptedIndex() != k.builds[id].GetAcceptedIndex() {
			k.builds[id] = nil
		}
		if record.GetResult() == nil && (record != nil || !k.lapsed(id)) {
			delete(k.claims, id)
		}
		k.inherit(k.builds[id], record)
		k.builds[id], k.index = record, max(k.index, record.GetAcceptedIndex(), record.GetFinishedIndex())
	}
	for _, entry := range earlier {
		if !sameEntry(entry, k.trace[entry.ID]) && !k.mayForget(entry.Index) {
			k.failf(ruleWriteOnce, "the leader of term %d has lost or changed the entry of %s", term, entry.ID)
		}
	}
}

func (k *checker) inherit(known, record *wire.Build) {
	if known != nil && !k.mayForget(known.GetAcceptedIndex()) && !proto.Equal(known.GetRequest(), record.GetRequest()) {
		k.failf(ruleKept, "the leader of term %d has lost or changed %s", k.term, known.GetId())
	}
	k.noteImages(record)
	switch {
	case record != nil && proto.Equal(known.GetResult(), record.GetResult()):
	case known.GetResult() != nil && !k.mayForget(known.GetFinishedIndex()):
		k.failf(ruleKept, "the leader of term %d has lost or changed the result of %s", k.term, known.GetId())
	case record.GetResult() != nil:
		k.judge(record)
	}
	if record != nil && !k.lapsed(record.GetId()) {
		k.keep(ruleKept, wire.ToRef(record.GetRequest().GetRecipe()))
		k.claim(record.GetId(), wire.ToRef(record.GetRequest().GetRecipe()))
	}
}

func sameEntry(a, b *step.Entry) bool {
	return a != nil && b != nil && a.Index == b.Index && a.Builder == b.Builder && slices.Equal(a.Outputs, b.Outputs)
}

// ordered notes a build that is about to be submitted.
func (k *checker) ordered(o *order) {
	k.recipes[o.recipe.Ref] = o.recipe
	if k.noteID(o.id()); o.again != 0 {
		k.retries = append(k.retries, o)
	}
}

func (k *checker) noteID(id string) {
	if !slices.Contains(k.buildIDs, id) {
		k.buildIDs = append(k.buildIDs, id)
	}
}

func (k *checker) applied(term uint64, ledger *state.State, outcomes []state.Outcome) {
	if term != k.term {
		return
	}
	for _, outcome := range outcomes {
		k.index = outcome.Index
		if result := outcome.Fact.GetStepSucceeded(); result != nil {
			k.cluster.Notef("fact %d: the result of %.4x is %s", outcome.Index, result.GetEntry().GetId(), outcome.Verdict)
			k.tally["results "+outcome.Verdict.String()]++
		}
		if outcome.Fact.GetBuildListed() != nil {
			continue
		}
		if outcome.Fact.GetBuildRestarted() != nil && outcome.Verdict == state.Recorded {
			k.cluster.Notef("fact %d: %s starts again", outcome.Index, outcome.Build.GetId())
			k.noteImages(outcome.Build)
			k.restarted(outcome.Fact.GetBuildRestarted().GetId())
			continue
		}
		if len(outcome.Fact.GetBuildAccepted().GetImages()) > 0 {
			k.tally[tallyCanaries]++
		}
		if outcome.Fact.GetTimePassed() != nil {
			k.checkRemembered(ledger)
		}
		if outcome.Entry != nil {
			k.noteEntry(outcome.Entry)
			k.checkRejection(ledger, outcome)
		}
		if lapse := outcome.Fact.GetEntriesLapsed(); lapse != nil && outcome.Verdict == state.Recorded {
			k.checkLapse(outcome.Build, lapse)
		} else if record := outcome.Build; record != nil && outcome.Verdict == state.Recorded {
			k.cluster.Notef("fact %d: %s, ended: %t %s", outcome.Index, record.GetId(), record.GetResult() != nil, record.GetResult().GetFailure().GetName())
			k.noteBuild(record)
		}
	}
}

func (k *checker) noteEntry(entry *step.Entry) {
	if known := k.trace[entry.ID]; known != nil {
		if !sameEntry(known, entry) {
			k.failf(ruleWriteOnce, "the entry of %s has changed", entry.ID)
		}
		return
	}
	k.trace[entry.ID], k.entries = entry, append(k.entries, entry)
	if entry.Unreproducible != k.varying[entry.ID] {
		k.failf(ruleWriteOnce, "the entry of %s is wrong about whether its step is reproducible", entry.ID)
	}
	if k.recordedAttempt(entry.ID) == nil {
		k.failf(ruleWriteOnce, "the outputs in the entry of %s are not those of one attempt", entry.ID)
	}
	for _, output := range entry.Outputs {
		k.keep(ruleOutputs, output.Ref)
	}
}

const tallyTentative = "tentative results"

// checkRejection demands that a result is flagged if, and only if, it differs from the trace.
// A tentative one need not be, and only a build that could not prove a miss asks for that.
func (k *checker) checkRejection(ledger *state.State, outcome state.Outcome) {
	reported := wire.ToOutputs(outcome.Fact.GetStepSucceeded().GetEntry().GetOutputs())
	differs, flagged := !slices.Equal(reported, outcome.Entry.Outputs) && !outcome.Entry.Unreproducible, false
	if outcome.Verdict != state.Recorded {
		k.cluster.must(ledger.EachConflict(func(conflict *wire.Conflict) error {
			flagged = flagged || wire.ToDigest(conflict.GetId()) == outcome.Entry.ID && slices.Equal(wire.ToOutputs(conflict.GetRejected()), reported)
			return nil
		}))
	}
	if outcome.Fact.GetStepSucceeded().GetTentative() {
		if k.tally[tallyTentative]++; !k.presumedInDoubt {
			k.failf(ruleWriteOnce, "a result of %s is tentative, though every miss could be proved", outcome.Entry.ID)
		}
		if differs {
			k.rerunInVain[outcome.Entry.ID] = true
		}
		flagged = flagged || differs
	}
	if differs != flagged {
		k.failf(ruleWriteOnce, "a result of %s differs: %t, and is flagged: %t", outcome.Entry.ID, differs, flagged)
	}
}

func (k *checker) noteBuild(record *wire.Build) {
	known := k.builds[record.GetId()]
	if k.lapsed(record.GetId()) && record.GetResult() == nil { // its key is free again
		known = nil
		delete(k.claims, record.GetId())
	}
	if known.GetResult() != nil || (known == nil) != (record.GetResult() == nil) {
		k.failf(ruleKept, "%s was accepted or finished twice", record.GetId())
	}
	if k.builds[record.GetId()] = record; record.GetResult() == nil {
		k.noteReplacement(record)
		k.noteImages(record)
		k.keep(ruleKept, wire.ToRef(record.GetRequest().GetRecipe()))
		k.claim(record.GetId(), wire.ToRef(record.GetRequest().GetRecipe()))
	} else {
		k.tally["builds "+cmp.Or(record.GetResult().GetFailure().GetName(), "succeeded")]++
		if record.GetResult().GetMatches() != nil {
			k.tally["builds that reused by observation"]++
		}
		k.judge(record)
	}
}

// recordedAttempt returns the run that made a step's entry, or nil.
func (k *checker) recordedAttempt(id step.ID) map[string]*model.Value {
	for _, outputs := range k.attempts[id] {
		if entry := k.trace[id]; entry != nil && slices.Equal(entry.Outputs, model.Entries(outputs)) {
			return outputs
		}
	}
	return nil
}

func (k *checker) toldVerdict(o *order, verdict state.Verdict) {
	record := k.builds[o.id()]
	if k.lapsed(o.id()) {
		return
	}
	if record == nil || proto.Equal(record.GetRequest(), o.request()) == (verdict == state.Differs) {
		k.failf(ruleKept, "a user was told that %s is %s, and the ledger has %v", o.id(), verdict, record.GetRequest())
	}
	k.confirmed(record.GetAcceptedIndex())
}

func (k *checker) toldEnding(o *order, told leader.Ending) {
	record := k.builds[o.id()]
	switch {
	case k.lapsed(o.id()):
	case told.Result == nil:
		k.failf(ruleKept, "a user was told that there is no %s", o.id())
	case !proto.Equal(told.Result, record.GetResult()):
		k.failf(ruleKept, "a user was told a result of %s that the ledger does not have", o.id())
	default:
		k.confirmed(record.GetFinishedIndex())
	}
}

// schedulersAgree reports whether every scheduler holds just what the leaders applied.
func (k *checker) schedulersAgree() bool {
	for _, s := range k.cluster.schedulers {
		ledger, count, same := s.life.replica.State(), 0, true
		k.cluster.must(ledger.EachEntry(func(entry *step.Entry) error {
			count, same = count+1, same && sameEntry(entry, k.trace[entry.ID])
			return nil
		}))
		for _, id := range k.buildIDs {
			record, err := ledger.Build(id)
			k.cluster.must(err)
			same = same && (k.lapsed(id) || proto.Equal(record.GetResult(), k.builds[id].GetResult()))
		}
		if !same || count != len(k.trace) {
			return false
		}
	}
	return true
}
