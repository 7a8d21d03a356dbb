// Package builder is the node that runs steps.
//
// The protocol's rules are in package leases, and running one step is in package
// execute. This package joins them to the leader's stream, the system image and
// the machine's health. A builder keeps nothing that matters on its disk
// but its findings of rot, and starts with an empty cache.
package builder

import (
	"context"
	ossignal "os/signal"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/quarrylabs/quarry/internal/builder/execute"
	"github.com/quarrylabs/quarry/internal/builder/guard"
	"github.com/quarrylabs/quarry/internal/builder/health"
	"github.com/quarrylabs/quarry/internal/builder/leases"
	"github.com/quarrylabs/quarry/internal/builder/priority"
	"github.com/quarrylabs/quarry/internal/cache"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/monitor"
	"github.com/quarrylabs/quarry/internal/rpc/failover"
	"github.com/quarrylabs/quarry/internal/sandbox"
	"github.com/quarrylabs/quarry/internal/sandbox/image"
	"github.com/quarrylabs/quarry/internal/wire"
)

// cachePatience is how long a step waits for the cache before its lease is handed back.
const cachePatience = 30 * time.Second

// minThreads leaves threads for the network beside those that hold a turn. Go would make it wait 10 ms for each message.
const minThreads = 3

type builder struct {
	executor   execute.Config // Dir is the parent of each runner's directory
	news       chan struct{}  // the table may have a message to send
	dismissed  chan struct{}  // the leader has no further use for this process
	doubts     chan struct{}  // a transfer is slow: probe the cache now
	monitor    health.Monitor
	backlog    func() time.Duration // of the connection to the leader
	hasBadLink func() bool          // to the cache
	// refreshImage brings the table's image up to date, without waiting to be told of a change.
	refreshImage func()
	noting       sync.Mutex // held from reading the image until the table has it
	savingRots   sync.Mutex
	tasks        sync.WaitGroup
	attending    atomic.Bool // a leader has spoken on the present stream

	mu          sync.Mutex
	table       *leases.Table
	jobs        map[leases.Name]*job
	runner      *runner            // nil only while the table has a problem
	excerpts    []*wire.LogExcerpt // that the leader has asked for, and not been sent
	verdict     health.Verdict
	rots        []rot // oldest first
	rotsTold    int   // on the present stream
	lastRot     *guard.RotError
	doubt       *image.Doubt // the latest that it has taken for rot
	prefetching int
}

// Run serves as a builder until ctx ends, it is removed, or it has left on LeaveSignal. It sets the process's umask.
func Run(ctx context.Context, config *cluster.NodeConfig) error {
	watched, err := monitor.Start(config)
	if err != nil {
		return err
	}
	defer watched.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	leave, stopListening := ossignal.NotifyContext(context.Background(), LeaveSignal)
	defer stopListening()
	defer runtime.KeepAlive(newBallast())
	runtime.GOMAXPROCS(max(priority.Processors, minThreads))
	roster := cluster.OpenRoster(config)
	link, err := failover.FollowRoster(config.Credential, roster)
	if err != nil {
		return err
	}
	defer link.Close()
	store, err := cache.Follow(config.Credential, roster, func(ctx context.Context) error { return link.Refresh(ctx, 0) }, cachePatience)
	if err != nil {
		return err
	}
	defer store.Close()
	watcher, err := image.Watch(ctx, image.Options{})
	if err != nil {
		return err
	}
	b := newBuilder(config, store, func() (content.Digest, func() bool) {
		version := watcher.Version()
		if !version.Settled() {
			return content.Digest{}, version.Unchanged // which is no task's image
		}
		return image.Stamp(version.Digest), version.Unchanged
	})
	b.backlog, b.hasBadLink, b.executor.Scanned = link.Backlog, store.HasBadLink, watcher.Version
	b.refreshImage, b.executor.Verify = func() { b.noteImage(watcher) }, watcher.Verify
	go resetWhenStuck(ctx, link)
	go func() {
		b.awaitDismissal(ctx, leave.Done())
		cancel()
	}()
	watched.Watch(b)
	changed := b.noteImage(watcher)
	go func() {
		for ctx.Err() == nil {
			select {
			case <-changed:
				changed = b.noteImage(watcher)
			case <-ctx.Done():
			}
		}
	}()
	return b.run(ctx, store.Reachable, func(ctx context.Context) error { return link.Do(ctx, 0, b.converse) })
}

func newBuilder(config *cluster.NodeConfig, store content.Store, systemImage func() (content.Digest, func() bool)) *builder {
	b := &builder{
		news: make(chan struct{}, 1), dismissed: make(chan struct{}, 1), doubts: make(chan struct{}, 1),
		table: leases.NewTable(config.Platform, config.Slots, runtime.NumCPU()), jobs: map[leases.Name]*job{},
		backlog: func() time.Duration { return 0 }, hasBadLink: func() bool { return false }, refreshImage: func() {},
	}
	b.executor = execute.Config{
		Dir: config.Dir, CacheBytes: config.CacheBytes, Image: systemImage,
		Store: health.Store{Store: store, Monitor: &b.monitor}, Sending: b.monitor.Moved,
	}
	b.executor.Limits = sandbox.Limits{MemoryBytes: config.StepMemoryBytes, DiskBytes: config.StepDiskBytes, Processes: config.StepProcesses}
	b.table.Zone = config.Zone
	b.recallRots()
	return b
}

// run calls attend again whenever it returns, until ctx ends.
func (b *builder) run(ctx context.Context, reachCache, attend func(context.Context) error) error {
	syscall.Umask(sandbox.Umask)
	r, err := b.openFirstRunner(ctx)
	if err != nil {
		return err
	}
	b.tasks.Go(func() { b.supervise(ctx, r) })
	b.tasks.Go(func() { b.probe(ctx, reachCache) })
	b.tasks.Go(func() { b.judge(ctx) })
	stayConnected(ctx, attend)
	b.tasks.Wait()
	return nil
}

func (b *builder) noteImage(watcher *image.Watcher) (changed <-chan struct{}) {
	b.noting.Lock()
	defer b.noting.Unlock()
	changed = watcher.Changed()
	system, settled := watcher.Current()
	digest, problem := image.Stamp(system), watcher.Problem()
	b.noteDoubt(watcher.Doubt())
	b.update(func() {
		b.table.SetImageProblem(problem)
		b.table.SetLastChange(watcher.LastChange())
		var current []byte
		if settled {
			current = digest[:]
		}
		if !b.table.SetImage(current) {
			return
		}
		for name, j := range b.jobs {
			if !j.started.IsZero() {
				b.apply(b.table.Outdate(name))
			}
		}
	})
	return changed
}

// update runs change with the table locked, and wakes the stream if there is news.
func (b *builder) update(change func()) {
	b.mu.Lock()
	change()
	hasNews := b.table.HasNews()
	b.mu.Unlock()
	if hasNews {
		signal(b.news, struct{}{})
	}
}

// signal sends unless the channel is full.
func signal[T any](channel chan<- T, value T) {
	select {
	case channel <- value:
	default:
	}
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
