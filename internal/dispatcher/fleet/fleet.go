package fleet

import (
	"time"

	"github.com/quarrylabs/quarry/internal/dispatcher/placement"
	"github.com/quarrylabs/quarry/internal/message"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// An WorkSource gives a fleet its work. B is what it keeps for each builder, and P for each pool.
type WorkSource[B, P any] interface {
	// Leases returns how many steps b has yet to see through.
	Leases(b *Builder[B, P]) int
	// Widened says that p has a larger builder than before.
	Widened(p *Pool[B, P])
	// Left says that b takes no more of the steps of p. Those that it has go on.
	Left(b *Builder[B, P], p *Pool[B, P])
	// Lost says that b's steps must go to others. It has died, or else may only be out of reach.
	Lost(b *Builder[B, P], died bool)
	// Starving says that b has long been silent, though its machine is not.
	Starving(b *Builder[B, P])
	// Recall says that others would serve b's steps better. It repeats at each tick.
	Recall(b *Builder[B, P])
	// Needs reports whether a step that b has, or one that lacks a builder, fits b and no sound one of the platform.
	// p is the pool of b's image.
	Needs(b *Builder[B, P], p *Pool[B, P]) bool
	// Inspect comes once a second for each connected builder.
	Inspect(b *Builder[B, P])
	// Waited returns the longest wait among the steps that are next for a slot of p.
	Waited(p *Pool[B, P]) time.Duration
	// InUse reports whether any work refers to p.
	InUse(p *Pool[B, P]) bool
	Propose(fact *wire.Fact)
}

// A Connection numbers one stream of one builder. It is never 0.
type Connection uint64

// A Message goes to a builder.
type Message struct {
	Connection Connection
	Body       *wire.LeaderMessage
}

// A Fleet is not safe for concurrent use.
type Fleet[B, P any] struct {
	Pools []*Pool[B, P]
	// Staffed are those of the Pools that have had a member. Recipes decide how many others there are.
	Staffed []*Pool[B, P]
	// Calling, if set, reports whether a builder has any other call open at this scheduler.
	Calling func(name string) bool

	cell       int // its number
	workSource WorkSource[B, P]
	placer     *placement.Placer
	recorded   func() []*wire.BuilderSeen // the ledger's builders, of all cells
	now        time.Duration              // since the epoch began

	builders    map[string]*Builder[B, P]
	roster      []*Builder[B, P] // in order, since maps have none
	connections map[Connection]*Builder[B, P]
	platforms   map[string]*Platform[B, P]
	censuses    map[int]*message.Census // the latest of each other cell that is in touch
	floor       step.Floor
	rollCall    rollCall
	// CacheInDoubt says that several cache nodes are silent, and that the others can prove no blob missing.
	CacheInDoubt bool
	cacheDown    bool          // see SetCacheDown
	overloaded   bool          // see overloadPart
	starvedUntil time.Duration // until when builders' silence may be due to this scheduler's own stall
	outageEnds   time.Duration // until when builders may still feel the last outage of the cache

	toWrite        []*Builder[B, P] // that have a message for the next Flush
	toHangUp       []Connection
	imageStale     []*Platform[B, P] // whose image is to be chosen again
	imagesRevision uint64
}

// New returns the fleet of a cell's epoch that has just begun, from what the ledger holds.
func New[B, P any](
	cell int, workSource WorkSource[B, P], placer *placement.Placer, images []*wire.PlatformImage,
	recorded func() []*wire.BuilderSeen,
) *Fleet[B, P] {
	f := &Fleet[B, P]{
		cell: cell, workSource: workSource, placer: placer, recorded: recorded, censuses: map[int]*message.Census{},
		builders: map[string]*Builder[B, P]{}, connections: map[Connection]*Builder[B, P]{}, platforms: map[string]*Platform[B, P]{},
	}
	for _, image := range images {
		p := f.platform(image.GetPlatform())
		p.Image = wire.ToDigest(image.GetImage())
		p.proposed = p.Image
	}
	for _, seen := range recorded() {
		if int(seen.GetCell()) != cell { // a division may have brought its generators here
			placer.Inherit(toLineages(seen.GetWarm()))
		} else if b := f.restore(seen); seen.GetUp() {
			b.expected = true
			f.rollCall.expected++
		}
	}
	return f
}

// restore enlists a builder as the ledger has it.
func (f *Fleet[B, P]) restore(seen *wire.BuilderSeen) *Builder[B, P] {
	b := f.enlist(seen.GetName())
	b.Slots, b.draining, b.zone, b.seen = int(seen.GetSlots()), seen.GetDraining(), seen.GetZone(), seen
	b.admittedAs = seen.GetAdmittedAs()
	f.placer.Restore(&b.Builder, toLineages(seen.GetWarm()))
	if seen.GetStraggling() {
		b.punctuality = provenSlow
	}
	return b
}

// Tick lets time pass.
func (f *Fleet[B, P]) Tick(elapsed time.Duration) {
	before := f.now
	f.now += elapsed
	f.checkRollCall()
	f.findLate()
	f.ejectOutliers()
	f.spareStarved()
	for _, p := range f.Staffed {
		f.restStragglers(p, elapsed)
		f.measureForOthers(p)
	}
	for _, b := range f.roster {
		f.check(b, before/time.Second != f.now/time.Second)
		f.checkMove(b)
	}
	f.forget(f.hasDeparted)
	f.dropUnused()
}

// Named returns a builder that has connected, under any leader, and was not removed; or else nil.
func (f *Fleet[B, P]) Named(name string) *Builder[B, P] { return f.builders[name] }

// Roster returns all those builders. The caller must not change the list.
func (f *Fleet[B, P]) Roster() []*Builder[B, P] { return f.roster }

// Outbox returns the next message to b.
func (f *Fleet[B, P]) Outbox(b *Builder[B, P]) *wire.LeaderMessage {
	if b.outbox == nil {
		b.outbox = &wire.LeaderMessage{CacheInDoubt: f.CacheInDoubt}
		f.toWrite = append(f.toWrite, b)
	}
	return b.outbox
}

// Flush returns what is to be sent, and the streams that are to be ended.
func (f *Fleet[B, P]) Flush() (messages []Message, hangUp []Connection) {
	for _, b := range f.toWrite {
		if b.connection != 0 {
			messages = append(messages, Message{b.connection, b.outbox})
		}
		b.outbox = nil
	}
	hangUp, f.toHangUp, f.toWrite = f.toHangUp, nil, f.toWrite[:0]
	return messages, hangUp
}
