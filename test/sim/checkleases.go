package sim

import (
	"github.com/quarrylabs/quarry/internal/builder/leases"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// A leaseFate is what became of a lease, whatever the leader believes.
type leaseFate struct {
	name     leases.Name
	stream   *workStream
	rerun    bool
	arrived  bool
	reported bool
	answered bool // on the same stream, and with no fault of the builder's

	announced bool   // the leader has heard that its builder leaves
	protector string // a build above batch that has waited for it
}

func (k *checker) leased(stream *workStream, sent []*wire.Lease) (fates []*leaseFate) {
	for _, lease := range sent {
		id, fate := wire.ToDigest(lease.GetId()), &leaseFate{name: leases.NameOf(lease.GetName()), stream: stream}
		fate.rerun = lease.GetRerun()
		k.leases[id], fates = append(k.leases[id], fate), append(fates, fate)
		if lease.GetBackedUp() {
			k.tally["backups"]++
		}
		if lease.GetAudit() {
			k.tally["audits"]++
		}
	}
	return fates
}

func (k *checker) reported(stream *workStream, reports []*wire.Report) {
	for _, report := range reports {
		handedBack := report.GetFault() != nil && report.GetFault().GetCause() == wire.Fault_CAUSE_BUILDER
		for _, fate := range k.leases[wire.ToDigest(report.GetLease().GetId())] {
			if fate.stream == stream && fate.name == leases.NameOf(report.GetLease().GetName()) {
				fate.answered, fate.reported = !handedBack, true
			}
		}
	}
}

// losses counts the builders that died with a step's lease, or had it and then failed or lost the leader.
func (k *checker) losses(id step.ID) (count int) {
	for _, fate := range k.leases[id] {
		if !fate.answered && !fate.announced && (fate.arrived || !fate.stream.builder.Alive()) {
			count++
		}
	}
	return count
}
