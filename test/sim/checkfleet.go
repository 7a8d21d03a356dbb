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

// checkStop takes a stop that the leader of a term proposes.
func (k *checker) checkStop(stop *wire.StepStopped, term uint64) {
	id := wire.ToDigest(stop.GetId())
	if stop.GetTimes() > dispatcher.MaxPreemptions {
		k.failf(ruleAnswer, "%s was stopped %d times", id, stop.GetTimes())
	}
	k.tally["preemptions"]++
	if len(k.leases[id]) == 0 {
		return
	}
	last := k.leases[id][len(k.leases[id])-1]
	if last.name.Term == term && !last.rerun && last.protector != "" && k.builds[last.protector].GetResult() == nil {
		k.failf(ruleAnswer, "%s was stopped, though %q waited for it", id, last.protector)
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
