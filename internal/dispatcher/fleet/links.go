package fleet

import (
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
	// An answer may be lost with its stream.
	paddingPatience = 30 * time.Second
)

type link struct {
	asked      time.Duration
	rate       int64 // at least
	countsTill time.Duration
	restsUntil time.Duration
	doubted    bool
	triedOn    Connection // while it is doubted
}

func (f *Fleet[B, P]) hearPadding(b *Builder[B, P], bytes int) {
	l := &b.health.link
	took := f.now - l.asked + timingError
	l.rate, l.countsTill, l.restsUntil = int64(float64(bytes)/took.Seconds()), f.now+measuredFor, f.now+restPerMeasure*took
}

// LinkIsAtFault reports whether nothing moves on b's link, or another builder's is measured to be
// much quicker. If it does not know, it has one measured.
func (f *Fleet[B, P]) LinkIsAtFault(b *Builder[B, P]) bool {
	if b.health.cutOff && b.health.traffic < idleTraffic {
		return true
	}
	traffic := max(b.health.traffic, leastTraffic)
	var next *Builder[B, P]
	for _, other := range f.Pool(b.platform.Name, b.image).Members {
		l := &other.health.link
		switch {
		case other.Shunned():
		case f.now < l.countsTill && l.rate >= quickerBy*traffic:
			return true
		case f.now >= l.restsUntil && (next == nil || other.Before(next)):
			next = other
		}
	}
	if next != nil && f.now >= b.health.nextMeasure {
		next.health.link.asked, next.health.link.restsUntil, b.health.nextMeasure = f.now, f.now+paddingPatience, f.now+time.Second
		f.Outbox(next).Measure = int32(min(max(paddingSeconds*traffic, leastPadding), mostPadding))
	}
	return false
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
