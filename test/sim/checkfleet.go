package sim

import (
	"bytes"

	"github.com/quarrylabs/quarry/internal/builder/leases"
	"github.com/quarrylabs/quarry/internal/dispatcher"
	"github.com/quarrylabs/quarry/internal/wire"
)

// successor returns a later build of the same user and group that has ended or not, as asked; or nil.
func (k *checker) successor(record *wire.Build, ended bool) *wire.Build {
	own := record.GetRequest()
	for _, id := range k.buildIDs {
		other := k.builds[id]
		if asked := other.GetRequest(); other.GetAcceptedIndex() > record.GetAcceptedIndex() &&
			(other.GetResult() != nil) == ended && len(own.GetSupersede()) > 0 &&
			bytes.Equal(asked.GetUser(), own.GetUser()) && bytes.Equal(asked.GetSupersede(), own.GetSupersede()) {
			return other
		}
	}
	return nil
}

// noteProtected notes the leases that a build above batch waits for.
func (k *checker) noteProtected(t *term, record *wire.Build) {
	if record.GetRequest().GetPriority() == wire.Batch {
		return
	}
	for _, running := range t.leader.Dispatcher.OnBuilders(record.GetId()) {
		_, name := t.leader.Dispatcher.Locate(record.GetId(), running.ID)
		for _, fate := range k.leases[running.ID] {
			if fate.name == leases.NameOf(name) {
				fate.protector = record.GetId()
			}
		}
	}
}

// checkPreemption takes a first run's lease, and those of its step before it.
func (k *checker) checkPreemption(lease *wire.Lease, earlier []*leaseFate) {
	if lease.GetPreemptions() > dispatcher.MaxPreemptions {
		k.failf(ruleAnswer, "%s was stopped %d times", lease.GetStepName(), lease.GetPreemptions())
	}
	if len(earlier) == 0 || lease.GetRerun() {
		return
	}
	last := earlier[len(earlier)-1]
	if last.name.Term != lease.GetName().GetTerm() || last.preemptions >= lease.GetPreemptions() {
		return
	}
	k.tally["preemptions"]++
	if last.protector != "" && k.builds[last.protector].GetResult() == nil {
		k.failf(ruleAnswer, "%s was stopped, though %q waited for it", lease.GetStepName(), last.protector)
	}
}

// announced notes that a leader has heard of a builder's leaving, so that no loss on that stream may count.
func (k *checker) announced(stream *workStream) {
	for _, fates := range k.leases {
		for _, fate := range fates {
			fate.announced = fate.announced || fate.stream == stream && !stream.end.Closed() && !fate.reported
		}
	}
}
