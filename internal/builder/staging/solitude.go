package staging

// Until the first visit a step is alone with its copies. The kernel does not tell when that came, so the builder
// keeps asking whether it has. No program can set a change time, so one from before the last "no" is the step's doing.

import (
	"io/fs"
	"path/filepath"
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

// A fileID tells a file from a later one with its inode, if the file system keeps times of birth.
type fileID struct {
	inode uint64
	born  unix.StatxTimestamp
}

func (s signature) id() fileID { return fileID{s.inode, s.born} }

// A census is all that an upper directory holds after a run.
type census struct {
	limit  int64
	byPath map[string]signature
	paths  map[fileID]string
}

// changedOnlyBefore reports whether all that became of the copies, wherever they are now, happened before limit.
func (b *workDir) changedOnlyBefore(limit int64) bool {
	if limit <= 0 {
		return false
	}
	c := census{limit, map[string]signature{}, map[fileID]string{}}
	err := filepath.WalkDir(b.upper(), func(path string, _ fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		now, err := signatureOf(path)
		c.byPath[path], c.paths[now.id()] = now, path
		return err
	})
	return err == nil && c.paths[b.snapshot.signature.id()] == b.upper() && c.settled(b.upper(), b.copies, &b.snapshot)
}

// early is false for a path that is not there, and for a time that may have been cut to whole seconds.
func (c census) early(path string) bool {
	changed := c.byPath[path].changed
	return changed.Nsec != 0 && time.Unix(changed.Sec, int64(changed.Nsec)).UnixNano() < c.limit
}

// settled checks the entries of an input directory that is now at dir, or that was removed early if dir is "".
func (c census) settled(dir string, tree *trees.Tree, r *snapshot) bool {
	for i, child := range tree.Children {
		was := &r.below[i]
		home, path := dir+"/"+tree.Entries[i].Name, c.paths[was.signature.id()]
		if path != home && dir != "" {
			// Moving an entry sets its own time and its directory's. One that takes its name does so no earlier.
			_, replaced := c.byPath[home]
			if replaced && !c.early(home) || !replaced && !c.early(path) && !c.early(dir) {
				return false
			}
		}
		if child != nil && !c.settled(path, child, was) || child == nil && path != "" && c.byPath[path] != was.signature && !c.early(path) {
			return false
		}
	}
	return true
}
