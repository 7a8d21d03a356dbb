package dispatcher

import (
	"time"

	"github.com/quarrylabs/quarry/internal/wire"
)

// A builder says when it is slow or cannot reach the cache, but cannot know whether the others fare better.
// So it only gets work last, unless it is an outlier. Then it is ejected from its pool, and its steps are recalled.
const (
	// maxRecalls bounds how often one step is given back, since its own transfers may be what impairs each builder.
	maxRecalls = 3
	// outageEcho is how long builders get to notice that the cache is back.
	outageEcho = 3 * time.Second
	// maxRotText bounds what a builder can put in the ledger with a finding of rot.
	maxRotText = 1024
)

type health struct {
	impairment string
	cutOff     bool
	ejected    bool
	rot        string // the key of the last finding that was proposed
}

// hearHealth follows a message's reports, so that a quarantine covers them.
func (d *Dispatcher) hearHealth(b *builder, message *wire.BuilderMessage) {
	state := message.GetState()
	if b.health.cutOff = state.GetCutOff(); b.health.impairment != state.GetImpairment() {
		b.health.impairment = state.GetImpairment()
		b.rerank()
		d.setEjected(b, b.health.ejected && b.health.impairment != "")
	}
	if rot := message.GetRot(); rot != nil && rot.GetKey() != b.health.rot && len(rot.GetKey()) <= maxRotText {
		b.health.rot = rot.GetKey()
		// What a step writes for itself cannot be verified, so nothing from a disk that was rotting is trusted.
		// Since is relative to now, for the proposer to complete. The ledger ignores a key that it has.
		d.propose(&wire.Fact{Kind: &wire.Fact_Quarantined{Quarantined: &wire.QuarantineRule{
			Key: b.Name + " " + rot.GetKey(), Builder: b.Name, Admin: b.Name, Since: new(-max(rot.GetAge(), 0)),
			Reason: rot.GetMessage()[:min(len(rot.GetMessage()), maxRotText)],
		}}})
	}
}

func (d *Dispatcher) setEjected(b *builder, ejected bool) {
	if b.health.ejected != ejected {
		b.health.ejected = ejected
		d.reconsiderPool(b)
	}
}

// A poolHealth counts the builders of a pool, with those that are ejected.
type poolHealth struct{ sound, impaired, widestSound int }

func (d *Dispatcher) ejectOutliers() {
	if d.cacheDown {
		d.outageEnds = d.now + outageEcho
	}
	var impaired []*builder
	pools := map[*pool]poolHealth{}
	for _, b := range d.roster {
		if b.health.impairment == "" || b.platform == nil {
			continue
		}
		p := d.pool(b.platform.name, b.image)
		h, counted := pools[p]
		for i := 0; !counted && i < len(p.members); i++ {
			if member := p.members[i]; member.health.impairment == "" {
				h.sound, h.widestSound = h.sound+1, max(h.widestSound, member.Slots)
			}
		}
		h.impaired++
		impaired, pools[p] = append(impaired, b), h
	}
	for _, b := range impaired {
		h := pools[d.pool(b.platform.name, b.image)]
		// More slow builders than the square root of all are a sign of overload.
		slowOutlier := h.impaired*h.impaired <= h.sound+h.impaired && h.widestSound >= b.Slots
		if d.setEjected(b, d.now >= d.outageEnds && h.sound > 0 && (b.health.cutOff || slowOutlier)); b.health.ejected {
			d.recall(b)
		}
	}
}

// recall leaves the choice to the builder, which alone knows whether a step has started.
func (d *Dispatcher) recall(b *builder) {
	for _, a := range b.sortedAttempts() {
		if a.task != nil && !a.proposed && a.task.recalls < maxRecalls {
			d.outbox(b).Recalls = append(d.outbox(b).Recalls, a.name.wire())
		}
	}
}
