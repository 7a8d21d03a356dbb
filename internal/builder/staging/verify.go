package staging

// Rot stays, so a file that is right after a run was right during it. Nothing that a run
// reports counts until each input that it may have read has been read again. Layers' files are read
// once the kernel says that they were closed, so for a long step most of that is done before it ends.

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/builder/blobs"
	"github.com/quarrylabs/quarry/internal/builder/guard"
	"github.com/quarrylabs/quarry/internal/builder/priority"
	"github.com/quarrylabs/quarry/internal/content"
)

// verifyInterval is how often a running step's closed files are verified.
const verifyInterval = 100 * time.Millisecond

// untilRoundAfter makes the timers of all steps fall together, so that they share a wake-up and the reading of a file.
func untilRoundAfter(rest time.Duration) time.Duration {
	return time.Until(time.Now().Add(rest + verifyInterval).Truncate(verifyInterval))
}

// inlineBytes is the size of copies up to which reading them costs less than waking a thread.
const inlineBytes = 128 << 10

// Verify starts to check a run whose processes have all ended. readable lists the files that it may have
// read, and is called only if the kernel has not told which it opened. The function that Verify returns
// must be called. It gives guard.ErrDamaged or ErrCopyChanged if the run may have seen anything but its inputs.
func (st *Stage) Verify(readable func() []blobs.Key) (wait func() error) {
	st.stopVerifying()
	ended, done := time.Now(), make(chan error, 1)
	switch copies := st.workDir.copies; {
	case len(st.Layers) > 0:
		go func() { done <- st.verifyLayers(ended, readable) }()
	case room(copies) > inlineBytes:
		go func() { done <- st.verifyCopies() }()
	default:
		done <- st.verifyCopies()
	}
	return func() error {
		found := <-done
		_, damage := st.stager.guard.Check()
		if _, err := os.Lstat(st.Upper); err != nil {
			found = fmt.Errorf("%w: %s", guard.ErrDamaged, st.Upper)
		}
		if found == nil && st.changedDuringVisit() {
			found = ErrCopyChanged
		}
		if found != nil {
			st.found = nil
		}
		return cmp.Or(damage, found)
	}
}

func (st *Stage) linkTrees() (all []*linkTree) {
	if st.delta != nil {
		all = append(all, st.delta)
	}
	for _, l := range st.cached {
		for ; l != nil; l = l.base {
			all = append(all, l.links)
		}
	}
	return all
}

func (st *Stage) verifyLayers(ended time.Time, readable func() []blobs.Key) error {
	s := st.stager
	coverage, err := s.guard.Check()
	if err != nil {
		return err
	}
	overflows, hears := s.opens.Drain()
	heard := hears && overflows == st.overflows
	for _, t := range st.linkTrees() {
		if err := t.audit(coverage, ended); err != nil {
			return err
		}
		if heard {
			if err := t.verifyAccessed(st.ctx, s.blobs, ended); err != nil {
				return err
			}
		}
	}
	if heard {
		return nil
	}
	var uses []blobs.Use
	for _, key := range readable() {
		uses = append(uses, blobs.Use{Key: key, Until: ended})
	}
	return s.blobs.Verify(st.ctx, uses)
}

// verifyAccessed reads the files that steps have closed and, if one has ended, those that are still open too.
func (t *linkTree) verifyAccessed(ctx context.Context, cache *blobs.Cache, ended time.Time) error {
	t.mu.Lock()
	uses := make([]blobs.Use, 0, len(t.unverified))
	for key, last := range t.unverified {
		if last.closed {
			uses = append(uses, blobs.Use{Key: key, Until: last.by})
		} else if !ended.IsZero() {
			uses = append(uses, blobs.Use{Key: key, Until: ended})
		}
	}
	t.mu.Unlock()
	if err := cache.Verify(ctx, uses); err != nil {
		return err
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, use := range uses {
		if t.unverified[use.Key] == (access{closed: true, by: use.Until}) {
			delete(t.unverified, use.Key)
		}
	}
	return nil
}

// verifyMeanwhile follows a run until stopVerifying is called. What it finds or leaves, Verify meets again.
func (st *Stage) verifyMeanwhile() {
	ctx, cancel := context.WithCancel(priority.With(context.Background(), priority.Background))
	stopped := make(chan struct{})
	timer := time.AfterFunc(untilRoundAfter(verifyInterval/2), func() {
		defer close(stopped)
		for ctx.Err() == nil {
			began := time.Now()
			for _, t := range st.linkTrees() {
				_ = t.verifyAccessed(ctx, st.stager.blobs, time.Time{})
			}
			select { // a step that keeps opening a large file gets no more than half of a processor for this
			case <-time.After(untilRoundAfter(time.Since(began))):
			case <-ctx.Done():
			}
		}
	})
	st.stopVerifying = sync.OnceFunc(func() {
		if cancel(); !timer.Stop() {
			<-stopped
		}
	})
}

// HeardClose reports whether the kernel has told that the stage's run closed a file of its delta.
func (st *Stage) HeardClose() bool {
	st.stager.opens.Drain()
	t := st.delta
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.ContainsFunc(slices.Collect(maps.Values(t.unverified)), func(last access) bool { return last.closed })
}

// audit looks at every entry if the guard has missed events since the last look. Runs that end together share one.
func (t *linkTree) audit(now guard.Coverage, ended time.Time) error {
	t.auditing.Lock()
	defer t.auditing.Unlock()
	if now.Unbroken(t.audited) || t.auditBegan.After(ended) {
		return nil
	}
	began := time.Now()
	if err := inspect(t.root, t.changes); err != nil {
		return err
	}
	t.audited, t.auditBegan = now, began
	return nil
}

// inspect relies on the fixed times: a write moves a file's, by whichever link,
// and a new or lost entry moves its directory's.
func inspect(dir string, changes []change) error {
	for i := range changes {
		c, path := &changes[i], dir+"/"+changes[i].Name
		var stat unix.Stat_t
		intact := unix.Lstat(path, &stat) == nil
		if c.Kind == content.KindFile {
			intact = intact && blobs.KeyOf(c.Node).Matches(&stat)
		} else if c.Kind != 0 {
			intact = intact && stat.Mtim == unix.Timespec{Sec: blobs.FixedTime}
		}
		if !intact {
			return fmt.Errorf("%w: %s", guard.ErrDamaged, path)
		}
		if err := inspect(path, c.below); err != nil {
			return err
		}
	}
	return nil
}
