package sim

import (
	"cmp"
	"fmt"
	"time"

	"github.com/quarrylabs/quarry/internal/builder/leases"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/wire"
	"github.com/quarrylabs/quarry/test/sim/kernel"
)

// This file and job.go mirror package builder, with a model.Program for each process.

const (
	heartbeat      = 250 * time.Millisecond
	maxSilence     = 3 * time.Second
	reconnectPause = 100 * time.Millisecond
)

type builder struct {
	*node
	bound
	life     *builderLife
	image    content.Digest // from its next start
	slowness int            // a factor on its steps' times; with 0 they are not timed
	draining bool           // as an admin wants it
}

type builderLife struct {
	*kernel.Process
	self    *builder
	cluster *cluster
	cell    *cellLife // as it was last told
	seated  seating
	image   content.Digest
	table   *leases.Table
	jobs    map[leases.Name]*job
	blobs   map[content.Ref][]byte // its local cache

	stream  *kernel.End // nil between streams
	deliver func(*wire.BuilderMessage)
	heard   time.Duration
	sick    bool
}

func newBuilder(c *cluster, index int) *builder {
	b := &builder{image: image, bound: bound{total: c.shape.memory}}
	if c.shape.bounds != nil {
		b.bound = c.shape.bounds[index]
	}
	b.node = newNode(c, fmt.Sprint("builder-", index+1), b)
	b.life = &builderLife{Process: b.Process}
	return b
}

func (b *builder) synced() bool { return b.up() && b.life.stream != nil }
func (b *builder) remount()     {}

func (b *builder) boot(p *kernel.Process) {
	l := &builderLife{
		Process: p, self: b, cluster: b.cluster, table: leases.NewTable("default", b.cluster.shape.slots, 1),
		jobs: map[leases.Name]*job{}, blobs: map[content.Ref][]byte{},
	}
	l.image, l.table.Memory = b.image, b.total
	b.life = l
	p.After(p.Within(50*time.Millisecond), func() {
		l.table.SetImage(l.image[:])
		l.speak(false)
	})
	p.Every(heartbeat, func() bool {
		if l.stream != nil && l.Now()-l.heard > maxSilence {
			l.connect()
		}
		if l.sick && b.disk != full {
			l.setProblem("")
		}
		l.speak(true)
		return true
	})
}

// A seating orders the times at which leaders have told a builder of its cell.
type seating struct{ term, serial uint64 }

func (l *builderLife) hearOf(c *cellLife, seated seating) {
	if cmp.Or(cmp.Compare(seated.term, l.seated.term), cmp.Compare(seated.serial, l.seated.serial)) < 0 {
		return
	}
	if l.seated = seated; l.cell != c {
		l.cell = c
		l.connect()
	}
}

// connect opens a stream to the cell, in place of any other.
func (l *builderLife) connect() {
	if l.stream != nil {
		l.stream.Close()
	}
	c := l.cell
	near, far := kernel.Connect(l.Process, c.Process)
	cells := &workStream{cell: c, end: far, builder: l}
	l.stream, l.heard = near, l.Now()
	l.deliver = func(message *wire.BuilderMessage) {
		if c.receive(cells, message); message.GetState().GetLeaving() {
			c.post(func() { l.cluster.checker.announced(cells) })
		}
	}
	near.OnClose = func() {
		l.stream = nil
		l.After(l.Within(reconnectPause), func() {
			if l.stream == nil {
				l.connect()
			}
		})
	}
	l.table.Connect()
	l.speak(true)
}

func (l *builderLife) next() *wire.BuilderMessage {
	message := l.table.Next()
	message.State.StepMemory = l.self.step
	return message
}

func (l *builderLife) speak(due bool) {
	for ; l.stream != nil && (due || l.table.HasNews()); due = false {
		message, deliver := l.next(), l.deliver
		l.stream.Send(func() { deliver(message) })
	}
}

func (l *builderLife) receive(message *wire.LeaderMessage) {
	l.heard = l.Now()
	for _, prefetch := range message.GetPrefetches() {
		l.cluster.checker.tally["prefetches"]++
		stream := l.stream
		l.After(l.Within(time.Second), func() {
			if l.stream == stream {
				l.table.Prefetched(prefetch.GetSerial())
			}
		})
	}
	l.apply(l.table.Receive(message))
	if deliver := l.deliver; message.GetMeasure() > 0 && l.stream != nil {
		answer := l.next()
		answer.Padding = make([]byte, message.GetMeasure())
		l.stream.Send(func() { deliver(answer) })
	}
}

func (l *builderLife) setProblem(problem string) {
	l.sick = problem != ""
	l.apply(l.table.SetProblem(problem))
}

func (l *builderLife) apply(effects leases.Effects) {
	for _, name := range effects.Reupload {
		l.jobs[name].reupload()
	}
	for _, name := range effects.Settle {
		l.jobs[name].settle()
		delete(l.jobs, name)
	}
	for _, name := range effects.Discard {
		l.jobs[name].task.Stop()
		delete(l.jobs, name)
	}
	for _, lease := range effects.Start {
		l.jobs[leases.NameOf(lease.GetName())] = startJob(l, lease)
	}
	for _, name := range effects.Stop {
		l.jobs[name].task.Stop()
		l.jobs[name].running = false
		l.table.Finish(name, leases.Fault(wire.Fault_CAUSE_ABORTED, ""))
	}
	l.speak(false)
}
