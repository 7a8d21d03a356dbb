package staging

// Most steps only read their inputs, and one stat for each can prove that. It takes the kernel's word, which only a
// guarded builder has, that the step made none of the calls that leave no time of change.
//
// Invariant: an entry is untouched if it was last changed before the step began, and the same holds for all below it.
// Moving an entry changes it, so it is also still where it was, if its directory is. See journal/untouched-copies.md.

import (
	"errors"
	"math"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/localcache/trees"
)

// doubts say which parts of a copy a step may have changed. An untouched copy has nil.
type doubts struct {
	below map[string]*doubts // those of its entries. If the map is nil, all are in doubt
}

var allInDoubt = new(doubts)

func (d *doubts) of(name string) *doubts {
	if d == nil || d.below == nil {
		return d
	}
	return d.below[name]
}

// A mark is the moment just before a step began, by the clock of its tmpfs.
type mark struct {
	changed   int64 // the time of change of Upper, in nanoseconds. No later change gets an earlier one
	clockSets int   // see countClockSets
}

// setMark follows the last change to the inputs. It returns nil if their times would prove nothing.
func setMark(upper string) *mark {
	m := &mark{clockSets: countClockSets()}
	// From Linux 6.13, a file whose time has been read gets a finer one next, which is later than all others so far.
	// Before that, the copies of the clock's last tick stay in doubt.
	var stat unix.Stat_t
	if errors.Join(unix.Stat(upper, &stat), unix.UtimesNano(upper, fixedTimes), unix.Stat(upper, &stat)) != nil {
		return nil
	}
	m.changed = stat.Ctim.Nano()
	return m
}

// doubts is for a run that has ended, and has made no change that leaves no time.
func (m *mark) doubts(upper string, inputs *trees.Tree) *doubts {
	if m == nil || m.clockSets != countClockSets() {
		return allInDoubt
	}
	// Upper cannot be moved, but its time of change tells nothing, since it is the mark.
	return m.doubtsIn(unix.AT_FDCWD, upper, inputs, true)
}

// doubtsIn takes a directory that is known to be the one that was staged there.
func (m *mark) doubtsIn(parent int, name string, tree *trees.Tree, changed bool) (found *doubts) {
	dir, err := open(parent, name, tree)
	if err != nil {
		return allInDoubt
	}
	defer descriptor(dir.fd).close()
	if changed {
		found = &doubts{below: map[string]*doubts{}}
	}
	var stat unix.Stat_t
	for i := range tree.Entries {
		entry, own := &tree.Entries[i], allInDoubt
		err := unix.Fstatat(dir.fd, entry.Name, &stat, unix.AT_SYMLINK_NOFOLLOW)
		isOld := err == nil && stat.Ctim.Nano() < m.changed
		if below := tree.Children[i]; below != nil && (isOld || !changed) {
			own = m.doubtsIn(dir.fd, entry.Name, below, !isOld || isExtended(&stat, below))
		} else if isOld && (entry.Target != "" || hasNewStat(&stat, entry.Node)) { // advice can change its pages
			own = nil
		}
		if own != nil && found == nil {
			found = &doubts{below: map[string]*doubts{}}
		}
		if own != nil {
			found.below[entry.Name] = own
		}
	}
	return found
}

// isExtended reports whether a directory has others in it than its inputs, which were made for the step's outputs.
func isExtended(stat *unix.Stat_t, tree *trees.Tree) bool {
	links := uint64(2)
	for _, child := range tree.Children {
		if child != nil {
			links++
		}
	}
	return uint64(stat.Nlink) != links //nolint:unconvert // it is narrower on arm64
}

var clockSets struct {
	sync.Mutex
	count int
}

// clockWatch is a timer that never expires, and fails one read after each setting of the clock.
var clockWatch = sync.OnceValue(func() int {
	timer, err := unix.TimerfdCreate(unix.CLOCK_REALTIME, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	never := unix.ItimerSpec{Value: unix.Timespec{Sec: math.MaxUint32}}
	if err != nil || unix.TimerfdSettime(timer, unix.TFD_TIMER_ABSTIME|unix.TFD_TIMER_CANCEL_ON_SET, &never, nil) != nil {
		return -1
	}
	return timer
})

// countClockSets rises if the clock may have been set since the last call. A later change could then seem earlier.
func countClockSets() int {
	clockSets.Lock()
	defer clockSets.Unlock()
	if _, err := unix.Read(clockWatch(), make([]byte, 8)); err != unix.EAGAIN {
		clockSets.count++
	}
	return clockSets.count
}
