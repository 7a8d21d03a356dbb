// Package dispatcher runs each wanted step once for all builds. It lives for one
// term of one leader, and has no I/O, clock or goroutine: events go in through
// its methods, and Flush gives what should be done about them.
//
// Invariants:
//   - A task that some build waits for is queued, or parked until a builder can
//     run it, or has an attempt that is not aborted.
//   - A success is passed on only after the ledger has applied it.
//   - Leases only save work. Any number of attempts at one step is safe.
//   - Queues are indexes: a claim on a task that is no longer queued is skipped.
package dispatcher

import (
	"time"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/dispatcher/placement"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// Config is what a new leader knows.
type Config struct {
	Term     uint64
	LeaseKey []byte                    // shared by the schedulers
	Hot      func(step.ID) *step.Entry // knows at least the recently applied entries
	Images   []*wire.PlatformImage
	Roster   []*wire.BuilderSeen
}

// Effects is what the dispatcher asks of its surroundings.
type Effects struct {
	Messages   []Message
	Facts      []*wire.Fact // to propose, in order
	Deliveries []Delivery
	HangUp     []Connection
	Leased     []*step.Run // to stamp with the time
}

// A Connection numbers one stream of one builder. It is never 0.
type Connection uint64

// A Message goes to a builder.
type Message struct {
	Connection Connection
	Body       *wire.LeaderMessage
}

// A Delivery goes to a build's evaluator.
type Delivery struct {
	Build   string
	Answers []*step.Answer // shared between builds
}

// A Dispatcher is not safe for concurrent use.
type Dispatcher struct {
	config Config
	now    time.Duration // since the term began
	serial uint64        // numbers leases, proposals and turns

	tasks            map[taskKey]*task
	waiting, running int // of the tasks
	builds           map[string]*build
	proposals        map[uint64]*attempt
	orphans          []*task          // adopted from an earlier leader, oldest first
	audited          map[step.ID]bool // the entries that Audit has taken

	builders    map[string]*builder
	roster      []*builder // in order, since maps have none
	connections map[Connection]*builder
	placer      *placement.Placer
	pools       []*pool
	platforms   map[string]*platform
	takeover    takeover
	commits     commitRate
	cacheDown   bool
	outageEnds  time.Duration // until when builders may still feel the last outage of the cache

	meanRun    time.Duration
	effects    Effects
	toWrite    []*builder
	toAnswer   []*build
	imageStale []*platform
}

// New returns the dispatcher of a term that has just begun.
func New(config Config) *Dispatcher {
	d := &Dispatcher{
		config: config, meanRun: time.Second,
		tasks: map[taskKey]*task{}, builds: map[string]*build{}, proposals: map[uint64]*attempt{},
		builders: map[string]*builder{}, connections: map[Connection]*builder{}, platforms: map[string]*platform{},
		placer: placement.New(),
	}
	for _, image := range config.Images {
		p := d.platform(image.GetPlatform())
		p.recorded = wire.ToDigest(image.GetImage())
		p.proposed = p.recorded
	}
	for _, seen := range config.Roster {
		b := d.builder(seen.GetName())
		b.Slots, b.draining, b.seen = int(seen.GetSlots()), seen.GetDraining(), seen
		d.placer.Restore(&b.Builder, toLineages(seen.GetWarm()))
		if b.expected = seen.GetUp(); b.expected {
			d.takeover.expected++
		}
	}
	return d
}

func (d *Dispatcher) nextSerial() uint64 {
	d.serial++
	return d.serial
}

// Tick lets time pass. Leave out time during which this process did not run, or
// builders will be blamed for it.
func (d *Dispatcher) Tick(elapsed time.Duration) {
	before := d.now
	d.now += elapsed
	d.placer.Tick(elapsed)
	d.commits.tick(d.now)
	d.checkTakeover()
	d.findLate()
	d.ejectOutliers()
	for _, b := range d.roster {
		d.checkBuilder(b, before/time.Second != d.now/time.Second)
	}
	for _, p := range d.pools {
		d.restartStranded(p)
		d.failParked(p)
		d.startAudits(p)
	}
	d.dropOrphans()
	d.dropUnused()
}

// SetCacheDown says whether too few cache nodes take writes. While they do, a
// builder that cannot use the cache is itself at fault.
func (d *Dispatcher) SetCacheDown(down bool) { d.cacheDown = down }

// Flush hands out free slots, and returns all effects since the last call.
func (d *Dispatcher) Flush() Effects {
	d.publishImages()
	if !d.takeover.holding() {
		for _, p := range d.pools {
			d.assign(p)
			d.yieldAudits(p)
		}
	}
	for _, b := range d.toWrite {
		if b.connection != 0 {
			d.effects.Messages = append(d.effects.Messages, Message{b.connection, b.outbox})
		}
		b.outbox = nil
	}
	for _, b := range d.toAnswer {
		if !b.dropped {
			d.effects.Deliveries = append(d.effects.Deliveries, Delivery{b.id, b.answers})
		}
		b.answers = nil
	}
	effects := d.effects
	d.effects, d.toWrite, d.toAnswer = Effects{}, d.toWrite[:0], d.toAnswer[:0]
	return effects
}

func (d *Dispatcher) outbox(b *builder) *wire.LeaderMessage {
	if b.outbox == nil {
		b.outbox = &wire.LeaderMessage{}
		d.toWrite = append(d.toWrite, b)
	}
	return b.outbox
}

func (d *Dispatcher) propose(fact *wire.Fact) { d.effects.Facts = append(d.effects.Facts, fact) }

func (d *Dispatcher) pool(platformName string, image content.Digest) *pool {
	platform := d.platform(platformName)
	for _, p := range platform.pools {
		if p.image == image {
			return p
		}
	}
	p := &pool{platform: platform, image: image, sizes: map[int]int{}}
	platform.pools, d.pools = append(platform.pools, p), append(d.pools, p)
	return p
}
