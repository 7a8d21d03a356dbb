package fleet

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/dispatcher/placement"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// A Builder is one that has connected, under this leader or an earlier one.
type Builder[B, P any] struct {
	placement.Builder
	Work B
	Pool *Pool[B, P] // nil unless it is fit for work
	// Awaited says that the roll call was waiting for it when its stream began.
	Awaited bool
	// LastLeased orders builders by their latest lease. Occupy must follow a change.
	LastLeased uint64
	// Born is when its process began, which may be before the epoch did.
	Born time.Duration
	// Spoke is when it sent the latest message that has arrived. Nothing is known of its steps since then.
	Spoke  time.Duration
	uptime time.Duration // by that message
	// Busy is the part of its processors' time that has lately been used.
	Busy float64
	// Saturated is for how long in all they have been full.
	Saturated time.Duration

	seen       *wire.BuilderSeen // as last proposed
	admittedAs string            // the group whose credential last worked under its name, or the name

	connection  Connection          // 0 between streams
	outbox      *wire.LeaderMessage // for the next Flush, or nil
	expected    bool                // it was up in the last epoch, and is not back yet
	departed    bool                // while expected: its connection to this scheduler had closed
	heard       time.Duration       // from when its silence counts
	stallCounts time.Duration       // until when its last long silence is a sign of overload
	late        bool                // it has been silent for lateAfter, so it gets work last
	starvation

	// These are as it last said.
	platform    *Platform[B, P] // nil while it is not connected
	image       content.Digest  // zero while it is reading its system
	changed     time.Duration   // when any of its state last did
	changedFile string          // that last unsettled its image
	zone        string
	toldCores   bool
	executions  int64    // of its process, so a fall shows a restart
	problem     string   // why it can take no work, or ""
	busyLately  float64  // the mean of Busy over busyMemory
	shortage    shortage // of processors, lately
	leaving     bool     // by its own wish, for as long as its process lives

	draining    bool // by an admin's wish, until that is undone
	health      health
	punctuality punctuality
	credit      credit
	move        move

	rank     int // its place among its pool's free builders
	room     int // the slots that are neither used, reserved nor promised, as of its last ranking
	reserved int // slots that are kept for one wide step

	memory, stepMemory, usedMemory int64 // for all steps, for one, and what is set aside now
	smallDisk                      int64 // the size of its disk, once a step has found that too small; or 0
}

// Free returns the number of slots that no step holds.
func (b *Builder[B, P]) Free() int { return b.Slots - b.Used }

// StartsAtOnce returns how many of b's slots its processors can surely begin together, at so many for each.
func (b *Builder[B, P]) StartsAtOnce(perCore int) int {
	if !b.toldCores {
		return b.Slots
	}
	return min(perCore*b.Cores, b.Slots)
}

// Occupy changes what steps hold.
func (b *Builder[B, P]) Occupy(change Size) {
	b.Used, b.usedMemory = b.Used+change.Slots, b.usedMemory+change.Memory
	b.rerank()
}

// SetReserved keeps so many slots for one step. b counts among its pool's free builders only with more than those.
func (b *Builder[B, P]) SetReserved(slots int) {
	b.reserved = slots
	b.rerank()
}

// Available reports whether b takes steps whenever it has room.
func (b *Builder[B, P]) Available() bool { return b.reserved == 0 && !b.Resting() }

// Leaving reports whether b's latest process has said that it will exit.
func (b *Builder[B, P]) Leaving() bool { return b.leaving }

// Shunned reports whether b should get work only when the others are full.
func (b *Builder[B, P]) Shunned() bool {
	return b.Suspect() || b.late || b.Resting() || b.Impaired()
}

// Rank implements queue.Ranked.
func (b *Builder[B, P]) Rank() *int { return &b.rank }

// Before implements queue.Ranked.
func (b *Builder[B, P]) Before(other *Builder[B, P]) bool {
	switch {
	case b.Shunned() != other.Shunned():
		return other.Shunned()
	case b.room != other.room:
		return b.room > other.room
	}
	return b.LastLeased > other.LastLeased // its caches are the warmer
}

func (b *Builder[B, P]) rerank() {
	if b.room = b.Free() - b.reserved - b.Promised(); b.Pool != nil {
		b.Pool.Free.Set(b, b.Free() > b.reserved && !b.Resting())
	}
}

func (f *Fleet[B, P]) enlist(name string) *Builder[B, P] {
	b := f.builders[name]
	if b == nil {
		b = &Builder[B, P]{Builder: placement.Builder{Name: name}}
		f.placer.Register(&b.Builder)
		f.builders[name], f.roster = b, append(f.roster, b)
	}
	return b
}

// Connect takes a builder's new stream, in place of any other. Hear must follow.
func (f *Fleet[B, P]) Connect(name string, connection Connection) *Builder[B, P] {
	b := f.enlist(name)
	f.hangUp(b)
	b.connection, b.heard, f.connections[connection] = connection, f.now, b
	b.smallDisk = 0
	b.probed = f.now // a starved builder may need several streams to come back
	f.arrived(b)
	return b
}

// Hear takes what a message says of its builder. It returns nil if the stream has ended.
// Conclude must follow, once the message's reports are taken.
func (f *Fleet[B, P]) Hear(connection Connection, message *wire.BuilderMessage) *Builder[B, P] {
	b := f.connections[connection]
	if b == nil {
		return nil
	}
	f.endSilence(b)
	f.update(b, message.GetState())
	for _, serial := range message.GetPrefetched() {
		f.placer.Prefetched(&b.Builder, serial)
	}
	return b
}

// HearPiece takes part of a message as a sign of life.
func (f *Fleet[B, P]) HearPiece(connection Connection) {
	if b := f.connections[connection]; b != nil {
		f.endSilence(b)
	}
}

// Conclude takes the rest of a message: a quarantine must cover its reports, and they may have been the builder's last.
func (f *Fleet[B, P]) Conclude(b *Builder[B, P], message *wire.BuilderMessage) {
	f.hearHealth(b, message)
	if b.leaving {
		f.dismissIfIdle(b)
	}
}

// Disconnect tells of a stream's end.
func (f *Fleet[B, P]) Disconnect(connection Connection) {
	if b := f.connections[connection]; b != nil {
		if f.hangUp(b); !b.starved && f.now-b.heard < stuckSilence {
			b.heard = f.now
		}
	}
}

// HangUp ends b's stream, if it has one. Its steps wait for it to connect again.
func (f *Fleet[B, P]) HangUp(b *Builder[B, P]) { f.Disconnect(b.connection) }

func (f *Fleet[B, P]) hangUp(b *Builder[B, P]) {
	if b.connection != 0 {
		f.toHangUp = append(f.toHangUp, b.connection)
		delete(f.connections, b.connection)
		b.connection = 0
		b.Disconnected()
	}
	if b.outbox != nil {
		b.outbox.Reset()
	}
	f.withdraw(b)
}

func (f *Fleet[B, P]) withdraw(b *Builder[B, P]) {
	if b.platform == nil {
		return
	}
	f.leavePool(b)
	b.platform.builders--
	b.platform.unsettled = slices.DeleteFunc(b.platform.unsettled, func(other *Builder[B, P]) bool { return other == b })
	f.reconsiderImage(b.platform)
	b.platform = nil
}

// sizeIn returns the most that one step may have on b, and the memory for all of them, by what b says.
func (b *Builder[B, P]) sizeIn(state *wire.BuilderState) (size Size, memory int64) {
	memory = min(cmp.Or(max(state.GetMemory(), 0), step.MaxMemory), step.MaxMemory)
	stepMemory := min(cmp.Or(max(state.GetStepMemory(), 0), memory), memory)
	return Size{max(int(state.GetSlots()), 1), stepMemory, b.disk()}, memory
}

// clockDrift is one part in how many a builder's clock may run slower than the cell's.
const clockDrift = 1000

// noteUptime dates a message by its builder's own clock, since on crowded processors it can be seconds on its way.
func (f *Fleet[B, P]) noteUptime(b *Builder[B, P], uptime time.Duration) {
	if passed := uptime - b.uptime; b.uptime > 0 && passed > 0 {
		b.Spoke = min(b.Spoke+passed+passed/clockDrift, f.now)
	} else { // the process's first message
		b.Spoke = f.now
	}
	b.Born, b.uptime = f.now-uptime, uptime
}

func (f *Fleet[B, P]) update(b *Builder[B, P], state *wire.BuilderState) {
	if state.GetExecutions() < b.executions {
		b.Cool() // it has restarted
		b.punctuality.forget()
		b.credit.restsUntil = 0
	}
	b.executions, b.Cores = state.GetExecutions(), max(int(state.GetCores()), 1)
	b.toldCores = state.GetCores() > 0
	b.Busy, b.shortage.stolen = float64(state.GetBusy()), float64(state.GetStolen())
	f.placer.SetMachine(&b.Builder, state.GetMachine())
	f.noteUptime(b, time.Duration(state.GetUptime())*time.Microsecond)
	image := wire.ToDigest(state.GetImage())
	size, memory := b.sizeIn(state)
	if file := string(state.GetLastChange()); b.platform != nil && (b.image != image || image == (content.Digest{}) && file != b.changedFile) {
		b.changedFile = file
		b.platform.noteChange(fmt.Sprintf("%.1000s on %s", cmp.Or(file, "a system directory"), b.Name), file)
	}
	if b.platform != nil && b.platform.Name == state.GetPlatform() && b.image == image && b.Size() == size &&
		b.memory == memory && b.problem == state.GetProblem() && b.leaving == state.GetLeaving() &&
		b.zone == state.GetZone() {
		return
	}
	f.withdraw(b)
	b.platform, b.image, b.Slots, b.problem = f.platform(state.GetPlatform()), image, size.Slots, state.GetProblem()
	b.changed, b.leaving, b.zone = f.now, state.GetLeaving(), state.GetZone()
	b.memory, b.stepMemory = memory, size.Memory
	b.platform.builders++
	if image == (content.Digest{}) {
		b.platform.unsettled = append(b.platform.unsettled, b)
	}
	f.reconsiderPool(b)
	f.publish(b, true)
}

// publish proposes what the next leader should know of b, if that has changed.
func (f *Fleet[B, P]) publish(b *Builder[B, P], up bool) {
	if b.move.proposed {
		return
	}
	platform, memory := b.seen.GetPlatform(), b.seen.GetStepMemory()
	if b.platform != nil {
		platform, memory = b.platform.Name, b.stepMemory
	}
	if b.seen.GetUp() != up || int(b.seen.GetSlots()) != b.Slots || b.seen.GetDraining() != b.draining ||
		b.WarmthChanged() || b.seen.GetZone() != b.zone || b.seen.GetStraggling() != b.Straggling() ||
		b.seen.GetAdmittedAs() != b.admittedAs || b.seen.GetPlatform() != platform || b.seen.GetStepMemory() != memory {
		b.seen = &wire.BuilderSeen{
			Name: b.Name, Up: up, Slots: int32(b.Slots), Draining: b.draining, Warm: fromLineages(b.Warmth()), Zone: b.zone,
			Straggling: b.Straggling(), AdmittedAs: b.admittedAs, Platform: platform, StepMemory: memory,
			Cell: uint32(f.cell),
		}
		f.workSource.Propose(&wire.Fact{Kind: &wire.Fact_BuilderSeen{BuilderSeen: b.seen}})
	}
}

func fromLineages(lineages []placement.Lineage) (held []*wire.WarmLineage) {
	for _, lineage := range lineages {
		held = append(held, &wire.WarmLineage{
			Key: lineage.Key[:], Weight: lineage.Weight, Sample: wire.FromMounts(lineage.Sample),
		})
	}
	return held
}

func toLineages(held []*wire.WarmLineage) (lineages []placement.Lineage) {
	for _, lineage := range held {
		lineages = append(lineages, placement.Lineage{
			Key: wire.ToDigest(lineage.GetKey()), Weight: lineage.GetWeight(), Sample: wire.ToMounts(lineage.GetSample()),
		})
	}
	return lineages
}
