package dispatcher

import (
	"cmp"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/message"
	"github.com/quarrylabs/quarry/internal/step"
)

// An audit is a rerun that no build waits for: the ledger compares its result, and that is all. Invariants:
//   - No build joins an audit's task, so ending it fails none.
//   - No audit of a pool is running after a Flush that leaves one of its steps waiting.
//   - No build keeps an audit's inputs from collection, so it expires before they can go.
const (
	// MaxWaitingAudits and maxAuditBytes bound the audits that wait in a pool. Further ones are dropped.
	MaxWaitingAudits = 1024
	maxAuditBytes    = 128 << 20
	// slotsPerAudit bounds those that run. A pool that is smaller runs one at a time.
	slotsPerAudit = 8
	// calmBeforeAudit is for how long no step must have waited. A build's next steps come within that.
	calmBeforeAudit = time.Second
	// maxAudited bounds the memory of what has been offered in this epoch.
	maxAudited = 1 << 17
	auditNice  = 19
)

// An auditor runs audits on spare slots.
type auditor struct {
	*board
	slots *assigner

	audited map[step.ID]bool // the entries that Audit has taken
}

// audits are those of one pool.
type audits struct {
	waiting    []offeredAudit // at most MaxWaitingAudits, of maxAuditBytes in all
	running    []runningAudit // at most one for each slotsPerAudit, or a single one
	lastWaited time.Duration  // when a build's step last did
}

type offeredAudit struct {
	step.Audit
	expires content.Period
	bytes   int64
	foreign bool // another cell has passed it on
}

func (a offeredAudit) entry() step.ID { return cmp.Or(a.Against, a.ID) }

type runningAudit struct {
	offeredAudit
	task *task
}

// Audit offers reruns for spare slots, until a period begins. An entry that was taken lately is not taken again.
func (au *auditor) Audit(offered []step.Audit, expires content.Period) {
	au.takeAudits(offered, expires, false)
}

func (au *auditor) takeAudits(offered []step.Audit, expires content.Period, foreign bool) {
	if au.audited == nil || len(au.audited) > maxAudited {
		au.audited = map[step.ID]bool{}
	}
	for _, each := range offered {
		audit := offeredAudit{each, expires, each.Weight(), foreign}
		platform, _ := audit.Command.Placement()
		p, entry := au.Fleet.Pool(platform, audit.Image), audit.entry()
		bytes := audit.bytes
		for i := range p.Work.audits.waiting {
			bytes += p.Work.audits.waiting[i].bytes
		}
		if !au.audited[entry] && len(p.Work.audits.waiting) < MaxWaitingAudits && bytes <= maxAuditBytes {
			au.audited[entry], p.Work.audits.waiting = true, append(p.Work.audits.waiting, audit)
		}
	}
}

// ExpireAudits drops the audits whose time is up, running or not. A later build may offer them again.
func (au *auditor) ExpireAudits(present content.Period) {
	for _, p := range au.Fleet.Pools {
		p.Work.audits.waiting = slices.DeleteFunc(p.Work.audits.waiting, func(a offeredAudit) bool {
			if a.expires <= present {
				delete(au.audited, a.entry())
			}
			return a.expires <= present
		})
		for _, r := range p.Work.audits.running {
			if r.expires <= present && r.task.state != ended {
				au.end(r.task)
				delete(au.audited, r.entry())
			}
		}
	}
}

// yieldAudits stops a pool's audits if a step waits there. They start over later.
func (au *auditor) yieldAudits(p *pool) {
	if p.Work.queued == 0 && len(p.Work.reserving) == 0 {
		return
	}
	p.Work.audits.lastWaited = au.now
	for _, r := range p.Work.audits.running {
		if r.task.state != ended {
			au.end(r.task)
			p.Work.audits.waiting = append(p.Work.audits.waiting, r.offeredAudit)
		}
	}
	p.Work.audits.running = nil
}

// startAudits gives spare slots to the oldest audits that fit them.
func (au *auditor) startAudits(p *pool) {
	a := &p.Work.audits
	a.running = slices.DeleteFunc(a.running, func(r runningAudit) bool { return r.task.state == ended })
	if p.Work.queued > 0 || au.now-a.lastWaited < calmBeforeAudit || au.Fleet.Expected() > 0 || au.Fleet.CacheDown() {
		return
	}
	room := max(p.Slots/slotsPerAudit, 1)
	for _, r := range a.running {
		room -= r.task.need.Slots
	}
	// One that finds no builder goes to the back, and ends this round.
	for ; room > 0 && len(a.waiting) > 0; a.waiting = a.waiting[1:] {
		audit := a.waiting[0]
		t := &task{taskKey: taskKey{id: audit.ID, rerun: true, against: audit.Against, audit: true}, spec: audit.Task, pool: p}
		t.need = needOf(audit.Command)
		if au.passOn(t, audit) {
			continue
		}
		au.slots.describe(t)
		b := t.auditedOn(audit.Builder)
		if b == nil {
			a.waiting = append(a.waiting[1:], audit)
			return
		}
		lease := au.slots.leaseForNobody(t, b)
		lease.Audit, lease.Nice = true, auditNice
		room, a.running = room-t.need.Slots, append(a.running, runningAudit{audit, t})
	}
}

// passOn gives an audit to another cell, if only the entry's maker could run it here, or nobody.
func (au *auditor) passOn(t *task, audit offeredAudit) bool {
	at := slices.IndexFunc(au.peers, func(p *peer) bool { return p.greeted && t.holdersIn(p) > 0 })
	if audit.foreign || at < 0 || t.hasOtherThan(audit.Builder) {
		return false
	}
	outbox := au.peers[at].message()
	outbox.Audits = append(outbox.Audits, message.Audits{Offered: []step.Audit{audit.Audit}, Expires: audit.expires})
	return true
}

func (t *task) hasOtherThan(maker string) bool {
	return slices.ContainsFunc(t.pool.Members, func(b *builder) bool { return b.Name != maker && b.Size().Holds(t.size()) })
}

// auditedOn returns a builder with room for t. A broken builder would agree with
// itself, so the one that made the entry serves only if no other is large enough.
func (t *task) auditedOn(maker string) *builder {
	alone := !t.hasOtherThan(maker)
	for _, b := range t.pool.Free {
		if t.startsOn(b) && (alone || b.Name != maker) {
			return b
		}
	}
	return nil
}
