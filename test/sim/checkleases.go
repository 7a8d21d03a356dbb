package sim

import (
	"cmp"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/builder/leases"
	"github.com/quarrylabs/quarry/internal/message"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// A leaseFate is what became of a lease, whatever the leader believes.
type leaseFate struct {
	lease  *wire.Lease
	name   leases.Name
	stream *workStream
	sent   time.Duration
	report *wire.Report // on any stream
	loan   *loanFate    // zero unless its builder is borrowed

	arrived      bool
	storing      bool
	reported     bool // on the same stream
	answered     bool // that too, and with no fault of the builder's
	aborted      bool
	stopping     bool // a stop of its step was proposed, so the leader may have given its slots away
	acknowledged bool // its report, on the same stream
	starved      bool // it took more than its builder allows one step
	announced    bool // the leader has heard that its builder leaves

	backup, backedUp bool   // it began beside another run; another began beside it
	protector        string // a build above batch that has waited for it
}

func (f *leaseFate) String() string       { return string(f.lease.GetStepName()) }
func (f *leaseFate) id() step.ID          { return wire.ToDigest(f.lease.GetId()) }
func (f *leaseFate) epoch() message.Epoch { return message.EpochOf(f.name.Term, f.name.Serial) }
func (f *leaseFate) underWay() bool {
	return !f.reported && !f.aborted && !f.stopping && !f.stream.end.Closed() && !f.loan.given && !f.loan.stopped
}

func (f *leaseFate) holdsSlots() bool { return f.underWay() && !f.storing }
func (f *leaseFate) succeeded() bool  { return f.report.GetSuccess() != nil }
func (f *leaseFate) failed() bool     { return f.report.GetFailure() != nil && !f.report.GetOutOfMemory() }

// count returns how many of a step's leases pass a test.
func (k *checker) count(id step.ID, test func(*leaseFate) bool) (count int) {
	for _, fate := range k.leases[id] {
		if test(fate) {
			count++
		}
	}
	return count
}

func (f *leaseFate) isAmong(names []*wire.LeaseName) bool {
	return slices.ContainsFunc(names, func(name *wire.LeaseName) bool { return leases.NameOf(name) == f.name })
}

// sent takes a leader's message, and returns the fates of its leases.
func (k *checker) sent(stream *workStream, message *wire.LeaderMessage) (fates []*leaseFate) {
	for _, lease := range message.GetLeases() {
		fate := &leaseFate{lease: lease, name: leases.NameOf(lease.GetName()), stream: stream, sent: k.cluster.Now()}
		if fate.loan = k.loan(lease.GetName()); fate.loan.home == nil {
			k.checkUnrecorded(stream.cell, lease)
		}
		k.leases[fate.id()], fates = append(k.leases[fate.id()], fate), append(fates, fate)
		if lease.GetAudit() {
			k.tally["audits"]++
		}
	}
	stream.fates, k.granted = append(stream.fates, fates...), append(k.granted, fates...)
	for _, fate := range stream.fates {
		for _, ack := range message.GetAcknowledgements() {
			if leases.NameOf(ack.GetName()) != fate.name {
				continue
			}
			if fate.acknowledged = true; fate.failed() && k.progress != nil {
				k.progress.afterFailure(stream.builder.self)
			}
		}
		if !fate.aborted && fate.isAmong(message.GetAborts()) {
			fate.aborted, k.aborted = true, append(k.aborted, fate)
		}
	}
	return fates
}

// checkUnrecorded takes a cell's new lease. Only a rerun may be for a step that it could know to have an entry.
func (k *checker) checkUnrecorded(c *cellLife, lease *wire.Lease) {
	entry := k.trace[wire.ToDigest(lease.GetId())]
	if entry != nil && c.Term == k.term && entry.Index <= c.actedOn && !lease.GetRerun() {
		k.failf(ruleOnce, "%s runs, though it has had an entry since index %d", lease.GetStepName(), entry.Index)
	}
}

// heard takes a builder's message, as the leader gets it.
func (k *checker) heard(stream *workStream, message *wire.BuilderMessage) {
	for _, fate := range stream.fates {
		fate.storing = fate.storing || fate.isAmong(message.GetStoring())
	}
	for _, report := range message.GetReports() {
		handedBack := report.GetFault() != nil && report.GetFault().GetCause() == wire.Fault_CAUSE_BUILDER
		for _, fate := range k.leases[wire.ToDigest(report.GetLease().GetId())] {
			if fate.name != leases.NameOf(report.GetLease().GetName()) {
				continue
			}
			if fate.report = report; fate.stream == stream {
				fate.answered, fate.reported = !handedBack, true
			}
			if took := time.Duration(report.GetSuccess().GetTiming().GetRun()) * time.Microsecond; took > 0 {
				for _, key := range []string{string(fate.lease.GetCommand()), fate.String()} {
					k.quickest[key] = min(took, cmp.Or(k.quickest[key], took))
				}
			}
		}
	}
}

// losses counts the builders that died with a step's lease, or had it and then failed or lost the leader.
func (k *checker) losses(id step.ID) int {
	return k.count(id, func(f *leaseFate) bool {
		return !f.answered && !f.announced && (f.arrived || !f.stream.builder.Alive())
	})
}
