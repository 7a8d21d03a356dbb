// Package builder is the node that runs steps.
//
// The protocol's rules are in package leases, and running one step is in package
// execute. This package joins them to the leader's stream, the system image and
// the machine's health. A builder keeps nothing that matters on its disk,
// and starts with an empty cache.
package builder

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/quarrylabs/quarry/internal/builder/download"
	"github.com/quarrylabs/quarry/internal/builder/enclosed"
	"github.com/quarrylabs/quarry/internal/builder/execute"
	"github.com/quarrylabs/quarry/internal/builder/health"
	"github.com/quarrylabs/quarry/internal/builder/leases"
	"github.com/quarrylabs/quarry/internal/cache"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/localcache/priority"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/mirror"
	"github.com/quarrylabs/quarry/internal/monitor"
	"github.com/quarrylabs/quarry/internal/rpc/failover"
	"github.com/quarrylabs/quarry/internal/sandbox"
	"github.com/quarrylabs/quarry/internal/sandbox/image"
	"github.com/quarrylabs/quarry/internal/wire"
)

// cachePatience is how long a step waits for the cache before its lease is handed back.
const cachePatience = 30 * time.Second

// ErrNoGuard reports a builder that refuses to join.
var ErrNoGuard = errors.New("refusing to join, since it cannot guard its steps")

// A systemWatcher is an image.Watcher.
type systemWatcher interface {
	Current() *image.System
	Changed() <-chan struct{}
	Problem() error
	LastChange() string
	Doubt() *image.Doubt
}

type builder struct {
	executor      execute.Config // Dir is the parent of each runner's directory
	news          chan struct{}  // the table may have a message to send
	dismissed     chan struct{}  // the leader has no further use for this process
	doubts        chan struct{}  // a transfer is slow: probe the cache now
	stepMemory    int64          // the most that the operator allows one step
	mostDiskBytes int64          // see diskLimit
	born          time.Time      // when this process began
	monitor       health.Monitor
	backlog       func() time.Duration // of the connection to the leader
	hasBadLink    func() bool          // to the cache
	lookAtLinks   func(doubtful bool)
	watcher       systemWatcher
	noting        sync.Mutex // held from reading the system until the table has its image
	savingRots    sync.Mutex
	tasks         sync.WaitGroup
	heldUp        atomic.Int64 // the runs that were void for that
	attending     atomic.Bool  // a leader has spoken on the present stream

	mu          sync.Mutex
	table       *leases.Table
	jobs        map[leases.Name]*job // one for each lease that has started, until the leader settles it
	runner      *runner              // nil only while the table has a problem
	stopped     []stoppedLog         // oldest first
	excerpts    []*wire.LogExcerpt   // that the leader has asked for, and not been sent
	verdict     health.Verdict       // the monitor's latest
	prefetching int                  // at most maxPrefetches
	loggedImage content.Digest       // so that the log describes each image once
	doubt       *image.Doubt         // the latest
	rots        []rot                // oldest first
	rotsTold    int                  // on the present stream

	link *failover.Link // nil in some tests
}

// Run serves as a builder until stop ends, it is removed, or notice has ended and its steps have too.
// It sets the process's umask.
func Run(stop, notice context.Context, config *cluster.NodeConfig) error {
	if !config.Unguarded {
		if err := sandbox.CanGuard(); err != nil {
			return fmt.Errorf(`%w: %w. Give it that, or set "unguarded": true in its file`, ErrNoGuard, err)
		}
	}
	watched, err := monitor.Start(config)
	if err != nil {
		return err
	}
	defer watched.Close()
	ctx, cancel := context.WithCancel(context.WithoutCancel(stop))
	defer cancel()
	roster := cluster.OpenRoster(config)
	link, err := failover.FollowRoster(config.Credential, roster, config.SiteCache.Name)
	if err != nil {
		return err
	}
	defer link.Close()
	store, err := cache.Follow(link.Credential(), roster,
		func(ctx context.Context) error { return link.Refresh(ctx, 0) }, cachePatience)
	if err != nil {
		return err
	}
	defer store.Close()
	if err := store.ReadThrough(config.SiteCache); err != nil {
		return err
	}
	watcher, err := image.Watch(ctx, image.Options{})
	if err != nil {
		return err
	}
	b := newBuilder(config, store, watcher)
	b.backlog, b.hasBadLink = link.Backlog, store.HasBadLink
	b.link, b.lookAtLinks = link, b.watchLinks(store)
	go resetWhenStuck(ctx, link)
	go b.stopStepsWhileRefused(ctx)
	go func() {
		b.awaitDismissal(stop.Done(), notice.Done())
		cancel()
	}()
	watched.Watch(b)
	return b.run(ctx, store.Reachable, func(ctx context.Context) error { return link.Attend(ctx, b.state, b.converse) })
}

func newBuilder(config *cluster.NodeConfig, store content.Store, watcher systemWatcher) *builder {
	b := &builder{
		news: make(chan struct{}, 1), dismissed: make(chan struct{}, 1), doubts: make(chan struct{}, 1),
		table: leases.NewTable(config.Platform, config.Slots, priority.Processors), jobs: map[leases.Name]*job{},
		backlog: func() time.Duration { return 0 }, hasBadLink: func() bool { return false }, watcher: watcher,
		lookAtLinks: func(bool) {},
	}
	b.executor = execute.Config{
		Dir: config.Dir, CacheBytes: config.CacheBytes, System: watcher.Current,
		Guarded: !config.Unguarded, Cgroup: config.OwnsCgroup,
		Store:   enclosed.Store{Store: health.Store{Store: store, Monitor: &b.monitor, Reading: b.table.Reading}},
		Sending: b.monitor.Moved,
	}
	b.executor.Limits = limitsOf(config)
	for _, m := range config.Mirrors {
		prefix, _ := mirror.ParsePrefix(m.Prefix) // the file has been checked
		b.executor.Mirrors = append(b.executor.Mirrors, download.Credential{Prefix: prefix, Authorization: m.Authorization})
	}
	b.table.Memory, b.stepMemory = b.executor.Limits.TotalMemoryBytes, cmp.Or(config.StepMemoryBytes, math.MaxInt64)
	b.table.Zone, b.table.Machine, b.born = config.Zone, machine(), time.Now()
	return b
}

// run calls attend again whenever it returns, until ctx ends.
func (b *builder) run(ctx context.Context, reachCache, attend func(context.Context) error) error {
	syscall.Umask(sandbox.Umask)
	b.recallRots()
	r, err := b.openFirstRunner(ctx)
	if err != nil {
		return err
	}
	b.tasks.Go(func() { b.supervise(ctx, r) })
	b.tasks.Go(func() { b.probe(ctx, reachCache) })
	b.tasks.Go(func() { b.judge(ctx) })
	b.tasks.Go(func() { b.followSystem(ctx) })
	stayConnected(ctx, attend)
	b.tasks.Wait()
	return nil
}

func (b *builder) followSystem(ctx context.Context) {
	for ctx.Err() == nil {
		changed := b.watcher.Changed()
		b.noteDoubt(b.watcher.Doubt())
		b.noteImage()
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

// noteImage brings the table's image up to date. A step that has begun goes on with the system that it has, but for one
// on a builder without FUSE, which sees the machine's own files.
func (b *builder) noteImage() {
	b.noting.Lock()
	defer b.noting.Unlock()
	system, problem, lastChange := b.watcher.Current(), b.watcher.Problem(), b.watcher.LastChange()
	b.update(func() {
		b.table.SetImageProblem(problem)
		b.table.SetLastChange(lastChange)
		switch r := b.runner; {
		case r == nil: // so the table has a problem
		case system == nil || !system.Unchanged(): // a new build should wait for the next
			b.table.SetImage(nil)
		case r.Shows(system):
			digest := r.Image(system.Tree.Digest)
			if b.table.SetImage(digest[:]); digest != b.loggedImage {
				b.loggedImage = digest
				slog.Info("the builder has an image", "image", digest.Hex(), "parts", r.ImageParts(system))
			}
		default:
			b.table.SetImage(nil)
			for name := range b.jobs {
				b.apply(b.table.Outdate(name))
			}
			signal(r.sick, execute.ErrImageChanged)
		}
	})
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
