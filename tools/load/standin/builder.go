package standin

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/quarrylabs/quarry/internal/beat"
	"github.com/quarrylabs/quarry/internal/builder/leases"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/rpc/failover"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// These are as in a real builder.
const (
	heartbeat  = 250 * time.Millisecond
	maxSilence = 3 * time.Second
	stalePause = 20 * time.Millisecond
)

// These are about what a real builder takes, or reports, in a Day.
const (
	storeTime    = 4 * time.Millisecond
	prefetchTime = 10 * time.Millisecond
	stepMemory   = 4 << 20
	traffic      = 20 << 20 // bytes a second
	busy         = 0.4
)

// A builder has a real one's table of leases, which decides all that it says.
type builder struct {
	fleet *Fleet
	tool  Tool
	ctx   context.Context
	stop  context.CancelFunc
	news  chan struct{}
	born  time.Time

	mu    sync.Mutex
	table *leases.Table
	jobs  map[leases.Name]*job
}

type job struct {
	name      leases.Name
	interrupt context.CancelFunc
	started   time.Time
	result    *Result
}

func newBuilder(fleet *Fleet, slots int, tool Tool) *builder {
	b := &builder{
		fleet: fleet, tool: tool, news: make(chan struct{}, 1), born: time.Now(),
		table: leases.NewTable(step.DefaultPlatform, slots, slots), jobs: map[leases.Name]*job{},
	}
	b.ctx, b.stop = context.WithCancel(fleet.ctx) // or all steps would meet at the fleet's lock
	// No real builder has this image, so no real build can hit a stand-in's result.
	image := step.StampImage(content.Sum([]byte("a stand-in has no system")))
	b.table.SetImage(image[:])
	return b
}

func (b *builder) attend(link *failover.Link) {
	defer b.stop()
	for b.ctx.Err() == nil {
		_ = link.Attend(b.ctx, b.state, b.converse) // the table keeps all for the next stream
		pause(b.ctx, heartbeat)
	}
}

func (b *builder) state() (state *wire.BuilderState) {
	b.update(func() { state = b.table.State() })
	return state
}

// update runs change with the table locked, and wakes the stream if there is news.
func (b *builder) update(change func()) {
	b.mu.Lock()
	change()
	hasNews := b.table.HasNews()
	b.mu.Unlock()
	if hasNews {
		b.wake()
	}
}

func (b *builder) wake() {
	select {
	case b.news <- struct{}{}:
	default:
	}
}

// converse holds one stream, and is done with the table when it returns.
func (b *builder) converse(ctx context.Context, conn *grpc.ClientConn) error {
	var speaking sync.WaitGroup
	defer speaking.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	silence := time.AfterFunc(maxSilence, cancel)
	defer silence.Stop()
	stream, err := wire.NewDispatchClient(conn).Work(ctx)
	if err != nil {
		return err
	}
	b.update(b.table.Connect)
	var padding atomic.Int32
	padding.Store(wire.PacketBytes)
	speaking.Go(func() { b.speak(ctx, stream, &padding) })
	for {
		message := &wire.LeaderMessage{}
		if err := wire.ReceivePieces(stream, message, func() {}); err != nil {
			return err
		}
		silence.Reset(maxSilence)
		if message.GetMeasure() > 0 {
			padding.Store(message.GetMeasure())
			b.wake()
		}
		b.update(func() { b.apply(b.table.Receive(message)) })
		for _, prefetch := range message.GetPrefetches() {
			time.AfterFunc(prefetchTime, func() {
				b.update(func() {
					if ctx.Err() == nil {
						b.table.Prefetched(prefetch.GetSerial())
					}
				})
			})
		}
	}
}

func (b *builder) speak(ctx context.Context, stream wire.Dispatch_WorkClient, padding *atomic.Int32) {
	for due, tick := true, beat.After(heartbeat); ; {
		var message *wire.BuilderMessage
		b.update(func() {
			if due || b.table.HasNews() || padding.Load() > 0 {
				message = b.table.Next()
				message.Padding, message.State.Uptime = make([]byte, padding.Swap(0)), time.Since(b.born).Microseconds()
				message.State.Traffic, message.State.Busy = traffic, busy
			}
		})
		if message != nil && wire.SendInPieces(stream, message) != nil {
			return // the receiver has the reason
		}
		select {
		case <-b.news:
			due = false
		case <-tick:
			due, tick = true, beat.After(heartbeat)
		case <-ctx.Done():
			return
		}
	}
}

// apply carries out the table's effects, with b.mu held. One message can end a lease and grant it again.
func (b *builder) apply(effects leases.Effects) {
	for _, name := range effects.Reupload {
		go b.storeAgain(b.jobs[name])
	}
	for _, name := range slices.Concat(effects.Settle, effects.Discard) {
		b.jobs[name].interrupt()
		delete(b.jobs, name)
	}
	for _, lease := range effects.Start {
		ctx, interrupt := context.WithCancel(b.ctx)
		j := &job{name: leases.NameOf(lease.GetName()), interrupt: interrupt, started: time.Now()}
		b.jobs[j.name] = j
		go b.work(ctx, j, lease)
	}
	for _, name := range effects.Stop {
		b.jobs[name].interrupt()
	}
}

// work reads and stores during a step's duration, so that the few real files add no wait. If either takes longer, that
// is staging or storing, as on a real builder, and no part of the run.
func (b *builder) work(ctx context.Context, j *job, lease *wire.Lease) {
	var receipts []*wire.Receipt
	var err error
	if j.result, err = b.tool(ctx, lease); err == nil {
		b.whileLeased(j, func() { b.table.CountExecution(j.name) })
		ends := j.started.Add(j.result.Takes)
		running := time.AfterFunc(time.Until(ends), func() { b.whileLeased(j, func() { b.table.Vacate(j.name) }) })
		defer running.Stop()
		if receipts, err = b.fleet.store(ctx, j.result, false); err == nil {
			pause(ctx, max(time.Until(ends), 0)+storeTime)
		}
	}
	b.finish(ctx, j, receipts, err)
}

func (b *builder) storeAgain(j *job) {
	pause(b.ctx, stalePause)
	receipts, err := b.fleet.store(b.ctx, j.result, true)
	b.finish(b.ctx, j, receipts, err)
}

// finish reports a job's result, unless it had an error or was interrupted.
func (b *builder) finish(ctx context.Context, j *job, receipts []*wire.Receipt, err error) {
	report := &wire.Report{PeakMemory: stepMemory}
	switch r := j.result; {
	case ctx.Err() != nil:
		report = leases.Fault(wire.Fault_CAUSE_ABORTED, "")
	case err != nil: // which fails the build, and so the run's gate
		failure := &step.Failure{Name: step.StepFailed, Message: "a stand-in: " + err.Error()}
		report.Outcome = &wire.Report_Failure{Failure: wire.FromFailure(failure)}
	default:
		report.Outcome = &wire.Report_Success{Success: &wire.Success{
			Outputs: wire.FromOutputs(r.Outputs), Listing: r.Listing, Receipts: receipts,
			Started: j.started.UnixMicro(), InputFiles: r.InputFiles, InputBytes: r.InputBytes,
			Timing: &wire.Timing{Run: r.Takes.Microseconds(), Store: storeTime.Microseconds()},
		}}
	}
	b.whileLeased(j, func() { b.table.Finish(j.name, report) })
}

func (b *builder) whileLeased(j *job, change func()) {
	b.update(func() {
		if b.jobs[j.name] == j {
			change()
		}
	})
}

// pause reports whether ctx outlasted the delay.
func pause(ctx context.Context, delay time.Duration) bool {
	select {
	case <-time.After(delay):
		return true
	case <-ctx.Done():
		return false
	}
}
