package sim

import (
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/evaluator/shard"
	"github.com/quarrylabs/quarry/internal/message"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
	"github.com/quarrylabs/quarry/test/model"
)

func (k *checker) stepStarts(lease *wire.Lease, tree, builders content.Digest) {
	id, system := wire.ToDigest(lease.GetId()), step.System(builders, wire.ToMounts(lease.GetInputs()))
	first := step.Identify(step.EncodedCommand(lease.GetCommand()), tree, system)
	if k.starts[id]++; step.InGeneration(first, lease.GetGeneration()) != id {
		k.failf(ruleInputsFirst, "%s starts with inputs that are not those of its identity", lease.GetStepName())
	}
	k.varying[id] = step.EncodedCommand(lease.GetCommand()).Unreproducible()
	if n := lease.GetGeneration(); n > 0 && !k.varying[step.InGeneration(first, n-1)] {
		k.failf(ruleWriteOnce, "%s starts as the successor of no unreproducible run", lease.GetStepName())
	}
	for _, input := range wire.ToMounts(lease.GetInputs()) {
		if input.Node.Kind != content.KindLink {
			k.keep(ruleInputsFirst, input.Node.Ref)
		}
	}
}

func (k *checker) stepMade(id step.ID, outputs map[string]*model.Value) {
	k.attempts[id] = append(k.attempts[id], outputs)
}

// judge compares how a build ended with what the interpreter makes of its recipe.
func (k *checker) judge(record *wire.Build) {
	k.claim(record.GetId(), wire.ToRef(record.GetRequest().GetRecipe()))
	k.claimEnds(record.GetId())
	if later := k.successor(record, true); later != nil {
		k.failf(ruleAnswer, "%s outlasted %s, which superseded it", record.GetId(), later.GetId())
	}
	k.judged = record
	want := model.Interpret(k.recipes[wire.ToRef(record.GetRequest().GetRecipe())], k.judgedImage())
	if failure := wire.ToFailure(record.GetResult().GetFailure()); failure != nil {
		if !k.excuses(record, want, failure) {
			k.failf(ruleAnswer, "%s failed for no good reason: %v (the interpreter allows %v)", record.GetId(), failure, want.Failures)
		}
		return
	}
	outputs := wire.ToOutputs(record.GetResult().GetOutputs())
	if len(want.Failures) > 0 || !slices.Equal(outputs, model.Entries(want.Outputs)) {
		k.failf(ruleAnswer, "%s succeeded with the wrong outputs (the interpreter's failures: %v)", record.GetId(), want.Failures)
	}
	for _, output := range outputs {
		k.keep(ruleOutputs, output.Ref)
		k.claim(record.GetId(), output.Ref)
	}
	k.claimMatches(record.GetId(), wire.ToRef(record.GetResult().GetMatches()))
	for id, tree := range want.Steps {
		entry := k.trace[k.generationOf(id)]
		if entry == nil {
			k.failf(ruleAnswer, "%s succeeded without an entry for one of its steps", record.GetId())
			continue
		}
		k.claimEntry(record.GetId(), entry)
		if k.claimReports(record.GetId(), entry); entry.Unreproducible {
			continue
		}
		if record.GetRequest().GetCheck() && entry.Index < record.GetAcceptedIndex() && (len(k.attempts[id]) < 2 || k.rollsDice(id, tree)) {
			k.failf(ruleAnswer, "%s passed a check that it did not make", record.GetId())
		}
	}
}

func (k *checker) rollsDice(id step.ID, tree *model.Value) bool {
	return tree != nil && step.Identify(k.cluster.workload.dice.Command(), tree.Digest, k.judgedImage()) == id
}

func (k *checker) excuses(record *wire.Build, want model.Expectation, failure *step.Failure) bool {
	needed := want.Steps[failure.ID]
	switch failure.Name {
	case step.Cancelled:
		return k.cancelled[record.GetId()] || k.successor(record, false) != nil
	case step.LimitExceeded:
		handedBack := func(f *leaseFate) bool { return f.announced }
		return want.Failures[failure.Name] ||
			needed != nil && (k.count(failure.ID, handedBack) >= mostHandBacks || k.usedUpTheLargest(failure.ID))
	case step.StepFailed:
		if flaky := k.cluster.workload.flaky; flaky != nil { // then no other program fails
			return needed != nil && k.count(failure.ID, (*leaseFate).failed) > flaky.Handling.Retries
		}
		return want.Failures[failure.Name] && needed != nil && !k.rollsDice(failure.ID, needed)
	case step.Nondeterministic:
		if needed == nil {
			return k.differedOnAnEarlierImage(record, failure.ID)
		}
		return k.rollsDice(failure.ID, needed) && (record.GetRequest().GetCheck() || k.bytesLost || k.mayHaveExpired(record, k.trace[failure.ID]))
	case step.BuilderLost:
		return needed != nil && k.losses(failure.ID) >= mostLosses
	case step.NoBuilder:
		return k.outage
	case step.CacheUnavailable:
		// What dice made cannot be made again, nor proved missing beside a dead and a restarted node.
		unrepeatable := false
		for id, tree := range want.Steps {
			unrepeatable = unrepeatable || k.rollsDice(id, tree) && k.rerunInVain[id]
		}
		return k.outage || k.bytesLost || unrepeatable && k.gaveUpInDoubt
	default:
		return want.Failures[failure.Name]
	}
}

// deafLimit bounds the wait of a build whose evaluator does not get its orders. It outlasts a stream's end being noticed.
const deafLimit = 3 * time.Second

// waitsAreAlive demands, after each turn of a leader's or its cells' loops, that a build which rests has something on a
// builder, in line or parked, unless its evaluator has yet to report on an order that names it, or such a message is on
// its way to or from a cell. Neither excuses it for longer than deafLimit.
func (k *checker) waitsAreAlive(t *term) {
	cells, all := t.running()
	if !all {
		clear(k.idleSince)
		return
	}
	for _, b := range t.builds {
		id := b.Record.GetId()
		var inCell message.BuildReply
		for _, c := range cells {
			inCell.Add(c.inspect(id, message.Obstacles))
		}
		waits := inCell.Obstacles
		if len(waits) > 0 && waits[0].GetReason() == wire.WaitWarmBuilder {
			k.tally["turns with a wait for a warm builder"]++
		}
		stream, handle := t.employed[b.Evaluator()], b.Record.GetAcceptedIndex()
		idle := stream != nil && !t.ending[id] && stream.owner.activities[handle] == shard.Resting &&
			inCell.Running == 0 && len(waits) == 0
		switch since, known := k.idleSince[b]; {
		case !idle:
			delete(k.idleSince, b)
		case stream.hasNoNews(id, handle), known && t.age-since > deafLimit:
			k.failf(ruleAlive, "%s waits for %d steps, and none is running or in line", id, b.Status.Progress.Wanted)
		case !known:
			k.idleSince[b] = t.age
		}
	}
}

// hasNoNews reports whether the owner in a stream has all the leader's orders about a build, the shard has reported on
// all of the owner's, and no cell has a message about it on its way.
func (s *evaluatorStream) hasNoNews(id string, handle shard.Handle) bool {
	o := s.owner
	return o.orders >= s.sent.last(handle) && o.toShard.reflected >= o.toShard.sent.last(handle) &&
		!o.ended && o.Alive() && !o.hasInTransit(id)
}
