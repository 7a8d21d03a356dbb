// Package leases is the builder's side of the work protocol: a state machine
// with no I/O, clock or goroutine.
//
// Invariants:
//   - A lease is in the table from its arrival until its report is acknowledged.
//   - It has at most one report. Only a stale acknowledgement withdraws that.
//   - The first message after Connect names every lease in the table, and all
//     reports follow it. Losing a stream therefore loses nothing.
//   - Each lease in Effects.Start later appears once in Settle or in Discard.
package leases

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// A message takes no further report once it has batchBytes of them.
const batchBytes = 1 << 20

// A Name identifies a lease, across leaders.
type Name struct{ Term, Serial uint64 }

// NameOf converts a lease's name.
func NameOf(name *wire.LeaseName) Name { return Name{name.GetTerm(), name.GetSerial()} }

func (n Name) compare(other Name) int {
	return cmp.Or(cmp.Compare(n.Term, other.Term), cmp.Compare(n.Serial, other.Serial))
}

// Effects is what the runtime must do after an event.
type Effects struct {
	Start    []*wire.Lease // run it, then call Finish
	Stop     []Name        // interrupt it; it still calls Finish
	Reupload []Name        // upload the same outputs again, then call Finish
	Settle   []Name        // its success was accepted: settle the upload and clean up
	Discard  []Name        // interrupt it if need be, and clean up
}

type phase uint8

const (
	running     phase = iota
	stopping          // aborted, and not yet finished
	reuploading       // finished, with stale receipts
	reported
)

type entry struct {
	stub    *wire.Lease // without step name, command or inputs
	phase   phase
	report  *wire.Report
	bytes   int  // of the report
	working bool // the runtime holds something for it
	started bool
	ran     bool // it has only its outputs left to store
	storing bool // it has given up its slots, and has no report yet
	doubted bool // it was here when rot was found
}

// join makes copies, since the stub and the report may be on their way.
func (e *entry) join(builds []string) {
	e.stub = proto.CloneOf(e.stub)
	proto.Merge(e.stub, &wire.Lease{Origin: &wire.Origin{Builds: builds}})
	if e.report != nil {
		e.report = proto.CloneOf(e.report)
		e.report.Lease = e.stub
	}
}

// A Table holds one builder's leases and unacknowledged reports.
type Table struct {
	Zone    string // for the leader to show
	Machine uint64 // see wire.BuilderState
	Memory  int64  // that its steps may use together

	cacheInDoubt atomic.Bool

	platform     string
	slots        int32
	cores        int32
	image        []byte
	problem      string
	imageProblem string
	lastChange   []byte
	slowUploads  bool
	executions   int64
	leaving      bool
	quitting     bool
	impairment   string
	cutOff       bool
	prefetched   []uint64 // that the leader has not heard of

	entries      map[Name]*entry
	unsent       []Name
	storing      int    // entries that are
	vacated      []Name // those of them that the leader has not heard of
	repeated     []Name // those whose step has begun another run, unknown to the leader
	begun        []Name // likewise, with first runs
	restate      bool
	greeted      bool            // some leader, at some time
	received     *wire.LeaseName // the latest
	stateChanged bool
}

// NewTable returns the table of a builder that has no image yet.
func NewTable(platform string, slots, cores int) *Table {
	return &Table{platform: platform, slots: int32(slots), cores: int32(cores), entries: map[Name]*entry{}}
}

// Fault returns the report of a lease that the farm, not the step, has failed.
func Fault(cause wire.Fault_Cause, message string) *wire.Report {
	return &wire.Report{Outcome: &wire.Report_Fault{Fault: &wire.Fault{Cause: cause, Message: []byte(message)}}}
}

// Connect notes that a new stream has opened.
func (t *Table) Connect() { t.restate, t.prefetched = true, nil }

// Receive takes a message from the leader.
func (t *Table) Receive(message *wire.LeaderMessage) Effects {
	var effects Effects
	t.cacheInDoubt.Store(message.GetCacheInDoubt())
	for _, acknowledgement := range message.GetAcknowledgements() {
		t.acknowledge(NameOf(acknowledgement.GetName()), acknowledgement.GetStale(), &effects)
	}
	for _, lease := range message.GetLeases() {
		t.take(lease, &effects)
	}
	for _, joiners := range message.GetJoiners() {
		if e := t.entries[NameOf(joiners.GetName())]; e != nil {
			e.join(joiners.GetBuilds())
		}
	}
	for _, abort := range message.GetAborts() {
		if e := t.entries[NameOf(abort)]; e != nil && e.phase == running {
			e.phase = stopping
			effects.Stop = append(effects.Stop, NameOf(abort))
		}
	}
	return effects
}

func (t *Table) take(lease *wire.Lease, effects *Effects) {
	name := NameOf(lease.GetName())
	if t.received = lease.GetName(); t.entries[name] != nil {
		return
	}
	e := &entry{stub: &wire.Lease{
		Name: lease.GetName(), Id: lease.GetId(), Token: lease.GetToken(),
		Slots: lease.GetSlots(), Rerun: lease.GetRerun(), Image: lease.GetImage(), FailedRuns: lease.GetFailedRuns(),
		Families: lease.GetFamilies(), Against: lease.GetAgainst(), Audit: lease.GetAudit(), Tentative: lease.GetTentative(),
		Origin: lease.GetOrigin(), BackedUp: lease.GetBackedUp(),
		Memory: lease.GetMemory(), Guessed: lease.GetGuessed(),
	}}
	t.entries[name] = e
	switch {
	case t.quitting:
		t.file(name, Fault(wire.Fault_CAUSE_ABORTED, ""))
	case t.problem != "":
		t.file(name, Fault(wire.Fault_CAUSE_BUILDER, t.problem))
	case !t.hasImageFor(lease):
		t.file(name, Fault(wire.Fault_CAUSE_IMAGE_CHANGED, "the builder has another system image"))
	default:
		e.working = true
		effects.Start = append(effects.Start, lease)
	}
}

// hasImageFor asks of a step that roams only that the builder behaves as the lease says.
func (t *Table) hasImageFor(lease *wire.Lease) bool {
	if len(t.image) == 0 {
		return false
	}
	return bytes.Equal(lease.GetImage(), t.image) ||
		step.Roams(step.EncodedCommand(lease.GetCommand()), wire.ToMounts(lease.GetInputs())) &&
			step.WithoutSystem(wire.ToDigest(lease.GetImage())) == step.WithoutSystem(wire.ToDigest(t.image))
}

func (t *Table) acknowledge(name Name, stale bool, effects *Effects) {
	e := t.entries[name]
	if e == nil || e.phase != reported {
		return
	}
	succeeded := e.report.GetSuccess() != nil
	if succeeded && stale {
		e.phase, e.report = reuploading, nil
		effects.Reupload = append(effects.Reupload, name)
		return
	}
	delete(t.entries, name)
	if succeeded {
		effects.Settle = append(effects.Settle, name)
	} else if e.working {
		effects.Discard = append(effects.Discard, name)
	}
}

// Vacate frees the slots of a lease that has only its outputs left to store. It
// declines when as many are storing as there are slots, so a slow cache holds work back.
func (t *Table) Vacate(name Name) {
	e := t.entries[name]
	if e == nil {
		return
	}
	if e.ran = true; e.phase == running && !e.storing && t.storing < int(t.slots) {
		e.storing, t.vacated = true, append(t.vacated, name)
		t.storing++
	}
}

// Finish takes the outcome of a lease, and keeps report. It ignores a lease that
// has been handed back.
func (t *Table) Finish(name Name, report *wire.Report) {
	e := t.entries[name]
	if e == nil || e.phase == reported {
		return
	}
	if succeeded := report.GetSuccess() != nil; e.phase == stopping && !succeeded || e.doubted && succeeded {
		report = Fault(wire.Fault_CAUSE_ABORTED, "")
	}
	t.file(name, report)
}

func (t *Table) file(name Name, report *wire.Report) {
	e := t.entries[name]
	if e.storing {
		e.storing = false
		t.storing--
	}
	report.Lease = e.stub
	if e.bytes = proto.Size(report); e.bytes > wire.MaxResultBytes {
		report, e.bytes = &wire.Report{Lease: e.stub, Outcome: &wire.Report_Failure{Failure: wire.FromFailure(wire.ResultTooLarge())}}, 0
	}
	e.phase, e.report = reported, report
	t.unsent = append(t.unsent, name)
}

// Doubt notes that rot was found. A quarantine covers only what the leader had before it, so no lease of now may
// succeed later.
func (t *Table) Doubt() {
	for _, e := range t.entries {
		e.doubted = true
	}
}

// OwesDoubted reports whether a success from before Doubt has yet to go on this stream. News of the rot must wait.
func (t *Table) OwesDoubted() bool {
	return slices.ContainsFunc(t.unsent, func(name Name) bool {
		e := t.entries[name]
		return e != nil && e.doubted && e.report.GetSuccess() != nil
	})
}

// SetImage gives the current system image, or nothing while it is changing. It reports whether that is news.
func (t *Table) SetImage(image []byte) (changed bool) {
	changed = !bytes.Equal(image, t.image)
	t.image, t.stateChanged = image, t.stateChanged || changed
	return changed
}

// Outdate hands back a lease under whose process the system has changed, since its result would be discarded.
func (t *Table) Outdate(name Name) (effects Effects) {
	if e := t.entries[name]; e != nil && !e.ran {
		t.handBack(name, Fault(wire.Fault_CAUSE_IMAGE_CHANGED, "the builder's system changed while the step ran"), &effects)
	}
	return effects
}

// SetLastChange names a path whose change last unsettled the image.
func (t *Table) SetLastChange(path string) { t.lastChange = []byte(path) }

// SetImageProblem says why there is no image, or takes nil.
func (t *Table) SetImageProblem(problem error) {
	before := t.imageProblem
	if t.imageProblem = ""; problem != nil {
		t.imageProblem = problem.Error()
	}
	t.stateChanged = t.stateChanged || t.imageProblem != before
}

// SetProblem says why the builder is sick, or "" if it is well. A sick builder
// hands back its unfinished leases at once, since they may be stuck for ever.
func (t *Table) SetProblem(problem string) Effects {
	var effects Effects
	t.stateChanged = t.stateChanged || problem != t.problem
	if t.problem = problem; problem == "" {
		return effects
	}
	for _, name := range t.names() {
		t.handBack(name, Fault(wire.Fault_CAUSE_BUILDER, problem), &effects)
	}
	return effects
}

// HandBack gives up a lease that has no report yet, without waiting for it to stop.
func (t *Table) HandBack(name Name) (effects Effects) {
	t.handBack(name, Fault(wire.Fault_CAUSE_ABORTED, ""), &effects)
	return effects
}

func (t *Table) handBack(name Name, report *wire.Report, effects *Effects) {
	if e := t.entries[name]; e != nil && e.phase != reported {
		t.Finish(name, report)
		e.working = false
		effects.Discard = append(effects.Discard, name)
	}
}

// SetImpairment says why the builder works badly, or "" if it does not.
func (t *Table) SetImpairment(impairment string, cutOff, slowUploads bool) {
	t.stateChanged = t.stateChanged || impairment != t.impairment || slowUploads != t.slowUploads
	t.impairment, t.cutOff, t.slowUploads = impairment, cutOff, slowUploads
}

// Prefetched notes the end of a prefetch that came on the current stream.
func (t *Table) Prefetched(serial uint64) { t.prefetched = append(t.prefetched, serial) }

// Leave asks the leader for no more leases. Those that are on their way are still run.
func (t *Table) Leave() { t.leaving, t.stateChanged = true, true }

// Quit is Leave for a builder that must stop now. It hands back every lease that has no report, later ones too.
func (t *Table) Quit() (effects Effects) {
	t.Leave()
	t.quitting = true
	for _, name := range t.names() {
		t.handBack(name, Fault(wire.Fault_CAUSE_ABORTED, ""), &effects)
	}
	return effects
}

// Empty reports whether every lease has been seen through.
func (t *Table) Empty() bool { return len(t.entries) == 0 }

// CountExecution notes that a step's process is starting.
func (t *Table) CountExecution(name Name) {
	t.executions++
	if e := t.entries[name]; e != nil {
		if e.started {
			t.repeated = append(t.repeated, name)
		}
		e.started, t.begun = true, append(t.begun, name)
	}
}

// HasNews reports whether a message should go now, ahead of the next heartbeat.
// A free slot is not worth one while most are free.
func (t *Table) HasNews() bool {
	return t.restate || t.stateChanged || len(t.unsent) > 0 || len(t.prefetched) > 0 || (len(t.vacated) > 0 && 2*len(t.entries) > int(t.slots))
}

// State describes the builder.
func (t *Table) State() *wire.BuilderState {
	return &wire.BuilderState{
		Platform: t.platform, Zone: t.Zone, Image: t.image, Slots: t.slots, Cores: t.cores, Memory: t.Memory,
		Executions: t.executions, Problem: cmp.Or(t.problem, t.imageProblem), Leaving: t.leaving,
		Impairment: t.impairment, CutOff: t.cutOff, SlowUploads: t.slowUploads, LastChange: t.lastChange,
		Machine: t.Machine,
	}
}

// Next returns the next message for the current stream.
func (t *Table) Next() *wire.BuilderMessage {
	message := &wire.BuilderMessage{State: t.State(), Prefetched: t.prefetched, Received: t.received}
	if t.restate {
		t.greet(message)
	} else {
		t.tell(message)
	}
	t.prefetched, t.vacated, t.restate, t.stateChanged = nil, t.vacated[:0], false, false
	return message
}

// greet leaves the reports out, since the leader counts a builder as up only once it has the whole message.
func (t *Table) greet(message *wire.BuilderMessage) {
	message.Reconnected, t.greeted, t.unsent = t.greeted, true, nil
	for _, name := range t.names() {
		e := t.entries[name]
		if message.Running = append(message.Running, e.stub); e.storing || e.phase == reported {
			message.Storing = append(message.Storing, e.stub.GetName())
		} else if e.started && e.phase == running && !e.ran {
			message.Begun = append(message.Begun, e.stub.GetName())
		}
		if e.phase == reported {
			t.unsent = append(t.unsent, name)
		}
	}
}

func (t *Table) tell(message *wire.BuilderMessage) {
	for _, name := range t.repeated {
		if e := t.entries[name]; e != nil {
			message.Running = append(message.Running, e.stub)
		}
	}
	for _, name := range t.begun {
		if e := t.entries[name]; e != nil && e.phase == running && !e.ran {
			message.Begun = append(message.Begun, e.stub.GetName())
		}
	}
	t.repeated, t.begun = nil, t.begun[:0]
	for _, name := range t.vacated {
		if e := t.entries[name]; e != nil && e.storing {
			message.Storing = append(message.Storing, e.stub.GetName())
		}
	}
	for bytes := 0; len(t.unsent) > 0 && bytes < batchBytes; t.unsent = t.unsent[1:] {
		if e := t.entries[t.unsent[0]]; e != nil && e.phase == reported {
			message.Reports, bytes = append(message.Reports, e.report), bytes+e.bytes
		}
	}
}

func (t *Table) names() []Name { return slices.SortedFunc(maps.Keys(t.entries), Name.compare) }
