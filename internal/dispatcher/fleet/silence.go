package fleet

import (
	"log/slog"
	"time"

	"github.com/quarrylabs/quarry/internal/message"
)

// A builder speaks four times a second. Silence may mean that it is frozen, or only
// that it, the leader or the network is overloaded. Taking its steps away for
// the latter would run them twice, so at first it only gets work last.
const (
	// lateAfter is the silence after which a builder gets work only when the others are full.
	// That is just over two missed heartbeats.
	lateAfter = 600 * time.Millisecond
	// QuietAfter is the silence after which it shows as down.
	// That is four of them.
	QuietAfter = time.Second
	// silentAfter is the silence after which its steps go to others.
	// It outlasts a few retransmissions, and bounds what a frozen builder costs a build.
	silentAfter = 4 * time.Second
	// While one builder in overloadPart, and at least two, have come back from QuietAfter within
	// stallMemory, silence most likely means overload. Then it may last overloadedSilence.
	overloadPart      = 4
	stallMemory       = 30 * time.Second
	overloadedSilence = 20 * time.Second
	// reconnectWithin is how long its steps wait for a builder whose stream broke. One that is still Calling has only hung up
	// on a leader that was too busy to speak, and is as good as silent.
	reconnectWithin = 500 * time.Millisecond
	// After a silence of stuckSilence, a broken stream earns no more time.
	// So reconnectWithin cannot take the wait beyond silentAfter.
	stuckSilence = 3 * time.Second

	// A builder is starved if its machine acknowledges probes while it is silent. It then keeps the steps that it has for starvedSilence.
	// Stalls of half a minute do pass, and taking the steps would run them twice.
	starvedSilence = 40 * time.Second
	// It is starved no longer once so many probes in a row go unacknowledged, or it speaks starvedMemory after the last that did not.
	lostProbes    = 3
	starvedMemory = 10 * time.Second
	// The connection of a starved builder times out, though never before earliestTimeout. One that closes sooner was closed by its machine.
	earliestTimeout = 6 * time.Second
	// A relay closes the connection of a builder that is cut off at about earliestTimeout, and by latestRelayClose.
	latestRelayClose = 7 * time.Second
)

// findLate marks the connected builders that have missed two heartbeats, and judges whether the fleet is overloaded.
func (f *Fleet[B, P]) findLate() {
	stalled := 0
	for _, b := range f.roster {
		if b.connection != 0 && f.now-b.heard >= lateAfter {
			b.late = true
			b.rerank()
		}
		if f.now < b.stallCounts {
			stalled++
		}
	}
	f.overloaded = stalled >= max(2, len(f.connections)/overloadPart)
}

// Starved says that the leader's own machine is overloaded. Builders may share it, and the leader may be the silent one.
// That explains no lost packets, since kernels acknowledge whatever the load.
func (f *Fleet[B, P]) Starved() { f.starvedUntil = f.now + stallMemory }

// A starvation is what probes have shown of a silent builder.
type starvation struct {
	starved    bool          // its machine has lately acknowledged while it was silent
	probed     time.Duration // when its machine last did
	lostProbes int           // since then, or since it last spoke
	absent     bool          // from its pool, since it has been starved for silentAfter
	spared     bool          // it gets no new steps, since enough sound builders remain
	needed     bool          // it gets them all the same, since a step has waited for starvedSilence
}

// Probed says whether the machine of a silent builder has acknowledged large packets.
func (f *Fleet[B, P]) Probed(connection Connection, acknowledged bool) {
	switch b := f.connections[connection]; {
	case b == nil:
	case acknowledged:
		b.starved, b.probed, b.lostProbes = true, f.now, 0
	default:
		b.lostProbes++
		b.starved = b.starved && b.lostProbes < lostProbes
	}
}

// RelayIsSilent says that a probe was acknowledged by the machine of a relay that may have stopped. That says nothing of the builder.
func (f *Fleet[B, P]) RelayIsSilent(connection Connection) {
	if b := f.connections[connection]; b != nil {
		b.starved = false
	}
}

// Severed says, before Disconnect, that the connection under a stream has ended too.
// One that ends before stuckSilence was not given up for lost packets: the builder has found another way, or has died and hung up.
func (f *Fleet[B, P]) Severed(connection Connection, relayed bool) {
	timeout := earliestTimeout
	if relayed {
		timeout = latestRelayClose
	}
	if b := f.connections[connection]; b != nil && f.now-b.heard >= stuckSilence && f.now-b.heard < timeout {
		b.starved, b.lostProbes = false, lostProbes
	}
}

// spareStarved keeps new steps from the builders that are starved, if the sound ones of their pool are no fewer, and one is as large.
// A step that has started cannot move, so it loses less by waiting for those. If most are starved, all must go on working.
// Once a step has waited longer than a stall could hold it, they are needed, and are spared no more until they have recovered.
func (f *Fleet[B, P]) spareStarved() {
	for _, p := range f.Staffed {
		fed, _ := p.freeOf(message.Starved, nil)
		starved := p.FarmMembers() - fed
		sound, widestSound := p.freeOf(faulty, nil)
		overdue := starved > 0 && f.workSource.Waited(p) >= starvedSilence
		for _, b := range p.Members {
			b.needed = b.starved && (b.needed || overdue)
			if spared := b.starved && !b.needed && sound >= starved && widestSound >= b.Slots; spared != b.spared {
				b.spared = spared
				if b.rerank(); spared {
					f.workSource.Left(b, p)
				}
			}
		}
	}
}

// Spared returns the members that get no new steps for want of a processor, although they have room.
func (p *Pool[B, P]) Spared() (names []string) {
	for _, b := range p.Members {
		if b.spared && b.Free() > 0 {
			names = append(names, b.Name)
		}
	}
	return names
}

func (f *Fleet[B, P]) setAbsent(b *Builder[B, P], absent bool) {
	if b.absent != absent {
		if b.absent = absent; b.platform != nil {
			f.reconsiderPool(b)
		}
	}
}

func (f *Fleet[B, P]) endSilence(b *Builder[B, P]) {
	f.setAbsent(b, false)
	b.lostProbes = 0
	if f.now-b.heard >= QuietAfter {
		b.stallCounts = f.now + stallMemory
	} else if f.now-b.probed >= starvedMemory {
		b.starved = false
	}
	if b.heard = f.now; b.late && !b.starved { // a word between two stalls is no recovery
		b.late = false
		b.rerank()
	}
}

func (f *Fleet[B, P]) hasHungUp(b *Builder[B, P]) bool {
	return b.connection == 0 && (f.Calling == nil || !f.Calling(b.Name))
}

// isGone reports whether b's steps should go to others.
func (f *Fleet[B, P]) isGone(b *Builder[B, P]) bool {
	switch silence := f.now - b.heard; {
	case b.starved && (!f.hasHungUp(b) || silence >= earliestTimeout):
		return silence >= starvedSilence
	case f.hasHungUp(b):
		return silence >= reconnectWithin
	case f.overloaded, f.now < f.starvedUntil && b.lostProbes < lostProbes:
		return silence >= overloadedSilence
	default:
		return silence >= silentAfter
	}
}

func (f *Fleet[B, P]) check(b *Builder[B, P], everySecond bool) {
	if b.health.resting && f.now >= b.health.restsUntil {
		b.health.resting = false
		b.rerank()
	}
	f.endRest(b, everySecond)
	switch {
	case b.expected || !b.seen.GetUp():
	case f.isGone(b):
		if steps := f.workSource.Leases(b); steps > 0 {
			slog.Warn("giving a builder's steps to others", "builder", b.Name, "steps", steps, "silence", f.now-b.heard, "connected", b.connection != 0)
		}
		died := f.hasHungUp(b) && !b.starved
		b.starvation = starvation{}
		f.hangUp(b)
		f.workSource.Lost(b, died)
		f.publish(b, false)
	case b.starved && !b.absent && f.now-b.heard >= silentAfter:
		f.setAbsent(b, true)
		f.workSource.Starving(b)
	case b.connection != 0 && everySecond:
		f.Outbox(b) // a heartbeat
		b.rerank()  // placement changes what is promised of it
		f.workSource.Inspect(b)
		f.publish(b, true)
	}
}
