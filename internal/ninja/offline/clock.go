package offline

// This file gives times to the files that got theirs from the clock. Notes must be the same in each run, so
// they have ticks, which only order the edges. A step turns those into the last moments before its command.

import (
	"cmp"
	"fmt"
	"io/fs"
	"os"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/localcache/blobs"
)

// tick parts an edge's files from those before them, also for tools that compare whole seconds.
const tick = int64(time.Second)

// maxSkew is how long an edge waits for its clock to reach that of an earlier one.
const maxSkew = time.Minute

// slack allows for the coarser clock from which files get their times.
const slack = 2 * time.Second

const stagedTime = blobs.FixedTime * int64(time.Second)

// A clock places ticks in time. All its fields are in nanoseconds.
type clock struct {
	start int64 // of tick 0; a whole second
	last  int64 // the highest tick that files have
	began int64 // when the command did

	ticks map[int64]int64 // of the real times that files have
}

// fixedClock has the same times in each run.
func (h history) fixedClock() clock {
	c := clock{start: stagedTime, began: time.Now().UnixNano(), ticks: map[int64]int64{}}
	for _, change := range h {
		if c.last = max(c.last, change.Tick); change.Clock != 0 && change.Time == nil {
			c.ticks[change.Clock] = max(c.ticks[change.Clock], change.Tick)
		}
	}
	return c
}

// recentClock has times after all dates that have passed, such as those of the system's files.
// If the build names a date of the last moments, it waits.
func (h history) recentClock() (clock, error) {
	c := h.fixedClock()
	length := (c.last/tick + 2) * tick
	c.start = c.began/tick*tick - length
	await := func(date int64) {
		if date <= c.began {
			c.start = max(c.start, date/tick*tick)
		}
	}
	for _, change := range h {
		if change.Time != nil {
			await(*change.Time)
		} else if ahead := time.Duration(change.Clock - c.began); ahead > maxSkew {
			return c, fmt.Errorf("an earlier edge ran on a builder whose clock is %s ahead of this one's",
				ahead.Round(time.Second))
		} else if change.Clock != 0 { // so that the next tick is later
			c.start = max(c.start, (change.Clock-change.Tick)/tick*tick)
		}
	}
	if epoch, err := strconv.ParseInt(os.Getenv("SOURCE_DATE_EPOCH"), 10, 33); err == nil {
		await(epoch * tick)
	}
	time.Sleep(time.Duration(c.start + length - c.began))
	c.began = time.Now().UnixNano()
	return c, nil
}

func (c clock) timeOf(change Change) int64 {
	if change.Time != nil {
		return *change.Time
	}
	return cmp.Or(change.Clock, c.start+change.Tick)
}

// read gives a change the time of its file: a tick that the command has kept or copied, a date that it has chosen,
// or neither.
func (c clock) read(change *Change, modified time.Time) {
	if known := c.ticks[modified.UnixNano()]; known != 0 { // however long ago that was
		change.Tick, change.Clock = known, modified.UnixNano()
	} else if since := modified.Sub(time.Unix(0, c.start)); int64(since) >= tick && int64(since) <= c.last {
		change.Tick = int64(since)
	} else if !c.hasShown(modified) {
		change.Time = new(modified.UnixNano())
	}
}

// hasShown reports whether a time has passed while the command ran.
func (c clock) hasShown(t time.Time) bool {
	return !t.Before(time.Unix(0, c.began).Add(-slack)) && time.Until(t) <= slack
}

// chosenAccess returns a file's time of access if a command has set just that. One with a fraction of a second may be
// that of some earlier read on this builder, which "cp -p" has copied, and would not repeat.
func (c clock) chosenAccess(info fs.FileInfo) *int64 {
	access := time.Unix(info.Sys().(*syscall.Stat_t).Atim.Unix())
	if access.Nanosecond() != 0 || access.UnixNano() == stagedTime || access.Equal(info.ModTime()) || c.hasShown(access) {
		return nil
	}
	return new(access.UnixNano())
}

// accessOf returns the time of access that a file has if nothing has read it since a change.
func (c clock) accessOf(change Change) unix.Timespec {
	if chosen := cmp.Or(change.Access, change.Time); chosen != nil {
		return unix.NsecToTimespec(*chosen)
	} else if c.start <= stagedTime {
		return unix.Timespec{Nsec: unix.UTIME_OMIT}
	}
	return unix.NsecToTimespec(c.timeOf(change) | 1) // with a fraction, since nobody chose it
}
