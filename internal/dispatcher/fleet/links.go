package fleet

import (
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/wire"
)

// A builder that uploads on a slow link says so, and one that is idle on the same kind of link says nothing.
// So before a step's upload is given up, the leader times some padding from a builder that looks sound.
const (
	// quickerBy is how many times quicker the other link must be.
	quickerBy = 4
	// Traffic is in bytes a second. Below idleTraffic, a builder only exchanges heartbeats.
	idleTraffic  = 16 << 10
	leastTraffic = 64 << 10
	// The padding is what the slow builder sends in paddingSeconds, within these bounds.
	paddingSeconds            = 2
	leastPadding, mostPadding = 256 << 10, 8 << 20
	// timingError is added to the time that it takes, which is counted in ticks.
	timingError = 100 * time.Millisecond
	// A measurement counts for measuredFor. The link then rests for restPerMeasure times what it took.
	measuredFor    = 5 * time.Second
	restPerMeasure = 10
	// measureInterval is the least time between two measurements for one slow builder, since each loads a link.
	measureInterval = time.Second
	// An answer may be lost with its stream.
	// So it is waited for only this long, which is many times paddingSeconds.
	paddingPatience = 30 * time.Second
)

// A link is what is known of the way to one builder.
type link struct {
	asked          time.Duration // when it was last asked for padding
	rate           int64         // the least that this has shown, in bytes a second
	countsTill     time.Duration // when that rate is out of date
	restsUntil     time.Duration // before which it is not asked again
	unmatchedUntil time.Duration // it is slow, and its cell has no sound builder to compare it with
	doubted        bool          // a lease has not arrived, and no large packet has passed since
	triedOn        Connection    // on which large packets were last sent, while it is doubted
}

func (f *Fleet[B, P]) hearPadding(b *Builder[B, P], bytes int) {
	l := &b.health.link
	took := f.now - l.asked + timingError
	l.rate, l.countsTill, l.restsUntil = int64(float64(bytes)/took.Seconds()), f.now+measuredFor, f.now+restPerMeasure*took
}

// measuredRate returns 0 unless b is sound, and its link has lately been measured.
func (f *Fleet[B, P]) measuredRate(b *Builder[B, P]) int64 {
	if l := &b.health.link; f.now < l.countsTill && !b.Shunned() {
		return l.rate
	}
	return 0
}

// trafficToCompare returns 0 unless b needs a link of another cell to be measured.
func (f *Fleet[B, P]) trafficToCompare(b *Builder[B, P]) int64 {
	if f.now < b.health.link.unmatchedUntil {
		return max(b.health.traffic, leastTraffic)
	}
	return 0
}

// LinkIsAtFault reports whether nothing moves on b's link, or another builder's is measured to be
// much quicker. If it does not know, it has one measured: in another cell, if this one has no sound builder.
func (f *Fleet[B, P]) LinkIsAtFault(b *Builder[B, P]) bool {
	if b.health.cutOff && b.health.traffic < idleTraffic {
		return true
	}
	p, traffic := f.Pool(b.platform.Name, b.image), max(b.health.traffic, leastTraffic)
	if f.hasQuickerLink(p, traffic) {
		return true
	}
	if !slices.ContainsFunc(p.Members, func(other *Builder[B, P]) bool { return !other.Shunned() }) {
		b.health.link.unmatchedUntil = f.now + measureInterval
	} else if f.now >= b.health.nextMeasure && f.measureLink(p, traffic) {
		b.health.nextMeasure = f.now + measureInterval
	}
	return false
}

func (f *Fleet[B, P]) hasQuickerLink(p *Pool[B, P], traffic int64) bool {
	return slices.ContainsFunc(p.Members, func(b *Builder[B, P]) bool { return f.measuredRate(b) >= quickerBy*traffic }) ||
		anyElsewhere(p.Elsewhere, func(g *Group) bool { return g.MeasuredRate >= quickerBy*traffic })
}

// measureLink asks the best of p's sound members for padding, and reports whether any was free to send it.
func (f *Fleet[B, P]) measureLink(p *Pool[B, P], traffic int64) bool {
	var next *Builder[B, P]
	for _, b := range p.Members {
		if !b.Shunned() && f.now >= b.health.link.restsUntil && (next == nil || b.Before(next)) {
			next = b
		}
	}
	if next != nil {
		next.health.link.asked, next.health.link.restsUntil = f.now, f.now+paddingPatience
		f.Outbox(next).Measure = int32(min(max(paddingSeconds*traffic, leastPadding), mostPadding))
	}
	return next != nil
}

// measureForOthers comes at each tick. It serves the other cells that have no sound builder to compare with.
func (f *Fleet[B, P]) measureForOthers(p *Pool[B, P]) {
	for _, g := range p.Platform.elsewhere {
		if g.SlowTraffic > 0 && g.Image == p.Image && f.now >= p.nextMeasure && !f.hasQuickerLink(p, g.SlowTraffic) &&
			f.measureLink(p, g.SlowTraffic) {
			p.nextMeasure = f.now + measureInterval
		}
	}
}

// DoubtLink says that a lease has not reached b. Heartbeats and handshakes pass a link that drops large packets,
// so b counts as cut off until such packets have gone both ways.
func (f *Fleet[B, P]) DoubtLink(b *Builder[B, P]) {
	b.health.link.doubted, b.health.link.triedOn = true, 0
}

// tryLink reports whether b's link is still in doubt after a message with so much padding.
func (f *Fleet[B, P]) tryLink(b *Builder[B, P], padding int) (doubted bool) {
	const answerBytes = wire.PacketBytes + 1 // more than a hello has
	l := &b.health.link
	if l.doubted = l.doubted && padding < answerBytes; l.doubted && l.triedOn != b.connection {
		outbox := f.Outbox(b)
		l.triedOn, outbox.Padding, outbox.Measure = b.connection, make([]byte, wire.PacketBytes), answerBytes
	}
	return l.doubted
}
