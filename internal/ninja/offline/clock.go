package offline

// This file gives times to the files that got theirs from the clock. What a step leaves must be the same in each run,
// so those have ticks, which count the edges before them. Ticks start at the latest date that the build knows.
// So a file is newer than the sources, than each such date that has passed, and than the files of its edge's ancestors.

import (
	"os"
	"strconv"
	"time"

	"github.com/quarrylabs/quarry/internal/builder/blobs"
)

// tick parts an edge's files from those before them, also for tools that compare whole seconds.
const tick = int64(time.Second)

// slack allows for the coarser clock from which files get their times.
const slack = 2 * tick

const stagedTime = blobs.FixedTime * int64(time.Second)

// A clock places ticks in time. All its fields are in nanoseconds.
type clock struct {
	start int64 // of tick 0; a whole second
	last  int64 // the highest tick that files have
	began int64 // when the command did
}

// awaitClock returns once all ticks have passed. It waits only if the build names a date of the last moments.
func (h history) awaitClock() clock {
	c, now := clock{start: stagedTime}, time.Now().UnixNano()
	follow := func(date int64) {
		if date <= now {
			c.start = max(c.start, date/tick*tick)
		}
	}
	for _, change := range h {
		if c.last = max(c.last, change.Tick); change.Time != nil {
			follow(*change.Time)
		}
	}
	if programs, err := os.Stat("/usr/bin"); err == nil { // a nested make compares its objects with the system's headers
		follow(programs.ModTime().UnixNano())
	}
	if epoch, err := strconv.ParseInt(os.Getenv("SOURCE_DATE_EPOCH"), 10, 33); err == nil {
		follow(epoch * tick)
	}
	time.Sleep(time.Duration(c.start + c.last + slack - now))
	c.began = time.Now().UnixNano()
	return c
}

func (c clock) timeOf(change Change) int64 {
	if change.Time != nil {
		return *change.Time
	}
	return c.start + change.Tick
}

// read gives a change the time of its file: a tick that the command has kept or copied, a date that it has chosen, or
// neither.
func (c clock) read(change *Change, modified time.Time) {
	if since := modified.Sub(time.Unix(0, c.start)); since >= time.Duration(tick) && since <= time.Duration(c.last) {
		change.Tick = int64(since)
	} else if modified.Before(time.Unix(0, c.began-slack)) || time.Until(modified) > time.Duration(slack) {
		change.Time = new(modified.UnixNano())
	}
}
