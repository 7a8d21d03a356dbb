package state

import (
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/ledger/disk"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// An application is one call of Apply. The disk does not yet show its writes.
type application struct {
	*State
	batch      disk.Batch
	trace      map[step.ID]*step.Entry        // for every step that the facts name
	recorded   []*step.Entry                  // new entries, which become hot once the batch is committed
	conflicts  map[string]bool                // by key
	lists      map[content.Digest][]indexRow  // of each family and group that the facts name
	matched    map[content.Digest]*step.Entry // what they have filed, by key
	keys       map[string]string              // the rows of keys that they have written; "" if deleted
	finished   []string                       // the builds that have ended, which then leave memory
	tallied    []string                       // the cache nodes whose rows have risen in memory
	key, value []byte                         // buffers that each result uses again
	err        error                          // the first
}

// Apply applies the facts of the log entries up to index, in order and atomically.
// It does not sync: the log can replay them. After an error the state must be loaded again.
func (s *State) Apply(index uint64, facts []*wire.Fact) ([]Outcome, error) {
	return s.applyAll(index, facts, false, 0)
}

// applyAll is told whether the facts are already known to fit this program's protocol, and of a ledger index
// at which none of their steps had an entry, or 0.
func (s *State) applyAll(index uint64, facts []*wire.Fact, fit bool, absentAt uint64) ([]Outcome, error) {
	batch := s.disk.NewBatch()
	facts = s.joinParts(facts, batch)
	if err := s.checkKnown(facts, fit); err != nil {
		return nil, err
	}
	trace, err := s.entriesFor(facts, absentAt)
	if err != nil {
		return nil, err
	}
	a := application{State: s, batch: batch, trace: trace, conflicts: map[string]bool{}, keys: map[string]string{}}
	a.lists, a.matched = map[content.Digest][]indexRow{}, map[content.Digest]*step.Entry{}
	outcomes := make([]Outcome, len(facts))
	for i, fact := range facts {
		s.facts++
		outcomes[i] = a.apply(fact)
		a.noteTallies(fact.GetStamped())
		a.noteTallies(fact.GetStepSucceeded().GetReceipts())
		outcomes[i].Fact, outcomes[i].Index = fact, s.facts
	}
	if a.err != nil {
		return nil, a.err
	}
	a.writeTallies()
	s.applied = index
	a.batch.SetNumbers(appliedKey, s.applied, s.facts)
	if err := s.disk.Commit(a.batch, false); err != nil {
		return nil, err
	}
	s.hot.add(s.hot.epoch.Load(), a.recorded...)
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, id := range a.finished {
		if s.builds[id].GetResult() != nil { // or else it was forgotten, and its key used again
			delete(s.builds, id)
		}
	}
	return outcomes, nil
}

func (s *State) entriesFor(facts []*wire.Fact, absentAt uint64) (map[step.ID]*step.Entry, error) {
	ids := stepsOf(facts)
	entries, err := s.lookup(ids, func(int) bool { return s.hot.hasAllSince(absentAt) })
	trace := make(map[step.ID]*step.Entry, len(ids))
	for i, id := range ids {
		trace[id] = entries[i]
	}
	return trace, err
}

func (a *application) apply(fact *wire.Fact) Outcome {
	switch kind := fact.GetKind().(type) {
	case *wire.Fact_BuildAccepted:
		return a.accept(kind.BuildAccepted)
	case *wire.Fact_BuildFinished:
		return a.finish(kind.BuildFinished)
	case *wire.Fact_FailuresTold:
		return a.noteTold(kind.FailuresTold)
	case *wire.Fact_BuildTimed:
		return a.time(kind.BuildTimed)
	case *wire.Fact_BuildWoundUp:
		return a.windUp(kind.BuildWoundUp)
	case *wire.Fact_BuildListed:
		return a.list(kind.BuildListed)
	case *wire.Fact_StepSucceeded:
		return a.succeed(kind.StepSucceeded)
	case *wire.Fact_RecordsMoved:
		return a.moveRecords(kind.RecordsMoved)
	case *wire.Fact_Quarantined:
		return a.addRule(kind.Quarantined)
	case *wire.Fact_EntriesLapsed:
		return a.lapse(kind.EntriesLapsed)
	case *wire.Fact_PinAdded:
		return a.addPin(kind.PinAdded)
	case *wire.Fact_PinRenewed:
		return a.renewPin(kind.PinRenewed)
	case *wire.Fact_PinRemoved:
		return a.removePin(kind.PinRemoved)
	case *wire.Fact_PlatformImage:
		return a.setImage(kind.PlatformImage)
	case *wire.Fact_BuildRestarted:
		return a.restart(kind.BuildRestarted)
	case *wire.Fact_CacheStarted:
		return a.startCache(kind.CacheStarted)
	case *wire.Fact_MembersChanged:
		return a.changeMembers(kind.MembersChanged)
	case *wire.Fact_Revoked:
		return a.revoke(kind.Revoked)
	case *wire.Fact_TokenUsed:
		return a.useToken(kind.TokenUsed)
	case *wire.Fact_TimePassed:
		return a.passTime(kind.TimePassed)
	case *wire.Fact_BuildsForgotten:
		return a.forget(kind.BuildsForgotten)
	case *wire.Fact_BuilderSeen:
		return a.see(kind.BuilderSeen)
	case *wire.Fact_BuilderMoved:
		return a.move(kind.BuilderMoved.GetName(), kind.BuilderMoved.GetCell())
	case *wire.Fact_CellPosted:
		return a.post(kind.CellPosted)
	case *wire.Fact_FetchAllowed:
		return put(a, disk.PrefixMirrors, a.mirrors, presentMirrors, kind.FetchAllowed)
	case *wire.Fact_UsageNoted:
		return a.noteUsage(kind.UsageNoted)
	case *wire.Fact_DashboardNamed:
		return put(a, disk.PrefixDashboard, a.dashboards, presentDashboard, kind.DashboardNamed)
	case *wire.Fact_FarmDivided:
		return a.divide(kind.FarmDivided)
	case *wire.Fact_StepStopped:
		return a.noteStop(kind.StepStopped)
	case *wire.Fact_ProtocolRaised:
		return a.raiseProtocol(kind.ProtocolRaised)
	case *wire.Fact_BuilderRemoved:
		return remove(a, disk.PrefixBuilder, a.builders, kind.BuilderRemoved)
	}
	return Outcome{Verdict: Unknown}
}

func (a *application) accept(fact *wire.BuildAccepted) Outcome {
	id, build, err := a.buildFor(fact, a.keys)
	switch a.check(err); {
	case build != nil && (!proto.Equal(build.GetRequest(), fact.GetRequest()) || asksLonger(fact, build)):
		return Outcome{Verdict: Differs, Build: build}
	case a.stale(fact.GetReceipts()): // also of a repeat, since the client goes on to vouch for its upload
		return Outcome{Verdict: Stale}
	case build != nil:
		return Outcome{Verdict: Repeated, Build: build}
	}
	period, stamped := a.periodFor(fact)
	if !stamped {
		return Outcome{Verdict: Stale}
	}
	a.dropForgottenReruns(id)
	build = &wire.Build{
		Id: id, Request: fact.GetRequest(), Images: a.imagesFor(fact), Labels: fact.GetLabels(),
		RecipeFile: fact.GetRecipeFile(), Again: fact.GetAgain(), Source: fact.GetSource(),
		AcceptedIndex: a.facts, Accepted: fact.GetTime(), AcceptedPeriod: uint32(period),
		KeptFor: fact.GetKeptFor(), AllStamped: a.noteAccepted(fact), PlaceInGroup: fact.GetPlaceInGroup(),
	}
	a.giveKey(fact.GetId(), build)
	a.putUnfinished(build)
	return Outcome{Verdict: Recorded, Build: build}
}

func (a *application) finish(fact *wire.BuildFinished) Outcome {
	build := a.build(fact.GetId())
	switch {
	case build == nil:
		return Outcome{Verdict: Unknown}
	case build.GetResult() != nil:
		return Outcome{Verdict: Repeated, Build: build}
	}
	build = proto.CloneOf(build)
	build.Result, build.FinishedIndex, build.Finished = fact.GetResult(), a.facts, fact.GetTime()
	if build.Result == nil {
		build.Result = &wire.BuildResult{}
	}
	keepImagesOfResult(build)
	if failForDifferences(build); build.GetResult().GetFailure() == nil {
		a.dropReruns(build)
	}
	a.beginWindingUp(build)
	a.dropTold(build)
	a.noteEnd(build)
	a.endPart(build)
	a.noteUnsummed(build)
	a.batch.Delete(disk.Key(disk.PrefixUnfinished, build.GetId()))
	put(a, disk.PrefixFinished, a.builds, build.GetId(), build)
	a.finished = append(a.finished, build.GetId())
	return Outcome{Verdict: Recorded, Build: build}
}

func (a *application) succeed(fact *wire.StepSucceeded) Outcome {
	result := wire.ToEntry(fact.GetEntry())
	if result == nil || result.ID == (step.ID{}) {
		return Outcome{Verdict: Unknown}
	}
	slices.SortStableFunc(result.Outputs, func(a, b content.Entry) int { return strings.Compare(a.Name, b.Name) })
	switch entry := a.trace[result.ID]; {
	case entry != nil && !entry.Admits(result.Outputs):
		if !fact.GetTentative() {
			a.flag(entry, result, fact.GetOrigin())
		}
		return Outcome{Verdict: Differs, Entry: entry}
	case a.stale(fact.GetReceipts()):
		// Even for an equal result: it may be a rerun whose purpose is to restore lost bytes.
		return Outcome{Verdict: Stale, Entry: entry}
	case entry != nil:
		a.noteAgreement(fact.GetOrigin(), result)
		a.noteLaterRun(entry, result)
		return Outcome{Verdict: Repeated, Entry: entry}
	}
	result.Index, result.Backdate = a.facts, backdateIn(fact.GetReceipts())
	result.FailedAttempts = wire.ToFailedAttempts(a.attemptsBefore(result.ID, result.FailedRuns))
	a.noteTicks(result.Ticks)
	codec := a.codec.Load()
	a.key, a.value = traceKey(a.key, &result.ID), codec.appendEntry(a.value[:0], result, a.batch)
	a.batch.Set(a.key, a.value)
	// Memory gets the compact form, and exactly what a later read of the disk gives.
	entry, err := codec.decodeEntry(result.ID, a.value)
	a.check(err)
	a.trace[result.ID] = entry
	a.recorded = append(a.recorded, entry)
	a.file(result, wire.ToDigest(fact.GetFamily()), wire.ToDigest(fact.GetFingerprint()))
	return Outcome{Verdict: Recorded, Entry: entry}
}

// flag stores a conflict, once for each distinct rejected result.
func (a *application) flag(entry, rejected *step.Entry, origin *wire.Origin) {
	name := nameConflict(entry.ID, rejected.Outputs)
	a.noteDifference(origin, name, entry.DescribeDifference(rejected.Outputs))
	key := slices.Concat([]byte{disk.PrefixConflict}, name)
	stored, err := a.disk.Get(key)
	a.check(err)
	if stored != nil || a.conflicts[string(key)] {
		return
	}
	a.conflicts[string(key)] = true
	a.write(key, &wire.Conflict{
		Id: entry.ID[:], Recorded: wire.FromOutputs(entry.Outputs), Rejected: wire.FromOutputs(rejected.Outputs), Builder: rejected.Builder,
		Origin: origin,
	})
}

func (a *application) stale(receipts []*wire.Receipt) bool {
	list := a.members[decidedList]
	return a.tooFew(list, receipts) || slices.ContainsFunc(receipts, func(receipt *wire.Receipt) bool {
		if receipt.Period != nil && content.Period(receipt.GetPeriod()) < a.Period().Oldest() {
			return true
		}
		current := a.incarnations[receipt.GetNode()]
		return current == nil || current.GetIncarnation() != receipt.GetIncarnation() || !serves(list, receipt.GetNode())
	})
}

func (a *application) build(id string) *wire.Build {
	build, err := a.Build(id)
	a.check(err)
	return build
}

// put sets a row of a table, in memory and on disk.
func put[R proto.Message](a *application, prefix byte, table map[string]R, name string, row R) Outcome {
	if held, ok := table[name]; ok && proto.Equal(held, row) {
		return Outcome{Verdict: Repeated}
	}
	a.write(disk.Key(prefix, name), row)
	a.mu.Lock()
	defer a.mu.Unlock()
	table[name] = row
	return Outcome{Verdict: Recorded}
}

// remove undoes put.
func remove[R any](a *application, prefix byte, table map[string]R, name string) Outcome {
	a.batch.Delete(disk.Key(prefix, name))
	a.mu.Lock()
	defer a.mu.Unlock()
	delete(table, name)
	return Outcome{Verdict: Recorded}
}

func (a *application) write(key []byte, row proto.Message) {
	value, err := proto.Marshal(row)
	a.check(err)
	a.batch.Set(key, value)
}

func (a *application) check(err error) {
	if a.err == nil {
		a.err = err
	}
}
