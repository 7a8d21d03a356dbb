package staging

// Until the first visit a step is alone with its copies. The kernel does not tell when that came, so the builder
// keeps asking whether it has. No program can set a change time, so one from before the last "no" is the step's doing.

import (
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/builder/trees"
)

const (
	// The pause between two questions is 1/pauseShare of the step's age, and at least minPause.
	minPause, pauseShare = 20 * time.Millisecond, 8
	// clockSlack is how far a change time may lag behind the clock: a tick of the kernel, at most.
	clockSlack = 10 * time.Millisecond
)

// A solitude is the start of a run, up to its first visit.
type solitude struct {
	began time.Time

	mu    sync.Mutex
	timer *time.Timer // nil once it has ended
	until int64       // no visitor's change has an earlier time, in Unix nanoseconds
}

// follow lasts until the count of visits is no longer seen.
func (v *visits) follow(seen uint64) *solitude {
	s := &solitude{began: time.Now()}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.timer = time.AfterFunc(minPause, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		var now unix.Timespec // by the clock of change times
		if s.timer != nil && unix.ClockGettime(unix.CLOCK_REALTIME_COARSE, &now) == nil && v.count() == seen {
			s.until = now.Nano()
			s.timer.Reset(max(minPause, time.Since(s.began)/pauseShare))
		}
	})
	return s
}

// end returns a time before which no visitor changed anything. That is zero if the clock was set back. s may be nil.
func (s *solitude) end() int64 {
	if s == nil {
		return 0
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.timer != nil {
		s.timer.Stop()
		s.timer = nil
	}
	if now := time.Now(); now.Round(0).Sub(s.began) < now.Sub(s.began)-clockSlack {
		return 0
	}
	return s.until - int64(clockSlack)
}

// changedOnlyBefore reports whether every copy is still in its place, and none has changed since limit.
// A copy that has left its place may have met with anything afterwards.
func changedOnlyBefore(limit int64, path string, tree *trees.Tree, was *snapshot) bool {
	now, err := signatureOf(path)
	if err != nil || now.inode != was.signature.inode || now.born != was.signature.born {
		return false
	}
	if tree == nil { // a time without nanoseconds may have been cut to whole seconds
		return now == was.signature || now.changed.Nsec != 0 && time.Unix(now.changed.Sec, int64(now.changed.Nsec)).UnixNano() < limit
	}
	for i, child := range tree.Children {
		if !changedOnlyBefore(limit, path+"/"+tree.Entries[i].Name, child, &was.below[i]) {
			return false
		}
	}
	return true
}
