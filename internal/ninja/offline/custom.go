package offline

// This file runs an edge that is not plain, and notes what it has done.

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/quarrylabs/quarry/internal/lazy"
	"github.com/quarrylabs/quarry/internal/step"
)

// A custom is such an edge in its step.
type custom struct {
	Run
	command []string
	plan    Plan
	index   int // in the plan
	dir     string
	past    history

	// Of the last attempt:
	last     attempt
	now      turn
	borrowed *borrowing
}

func (r Run) executeAndNote(command []string) (err error) {
	c := &custom{Run: r, command: command}
	if err := readJSON(filepath.Join(PartsDir, PlanFile), &c.plan); err != nil {
		return err
	} else if c.dir, err = syscall.Getwd(); err != nil {
		return err
	}
	c.index = slices.IndexFunc(c.plan.Edges, func(e Edge) bool { return e.Name == r.Name })
	if c.past, err = c.plan.historyOf(c.index); err != nil {
		return err
	} else if err := c.past.checkHoles(); err != nil {
		return err
	}
	t, needsOrder := &trial{attempt: c.attempt, originals: stagedOriginals, dir: c.dir, outputs: r.OldOutputs}, false
	if r.Understood {
		_, err = c.attempt(firstAttempt())
		t.looks.update()
	} else {
		needsOrder, err = t.do()
	}
	if err != nil {
		return err
	} else if c.past.mayHaveSeenRanks(t.looks) {
		dependOnRanks()
	}
	return c.note(needsOrder)
}

var fileName = lazy.Regexp(`[^\s/'"=<>|&;()]+`)

func (c *custom) attempt(a attempt) (_ survey, err error) {
	if err = a.emptyTemp(); err == nil && !a.isFirst {
		_, err = restoreTree()
	}
	if err != nil {
		return nil, err
	}
	c.last, c.output, c.now = a, a.output, turn{author: c.Name, past: c.past, clock: c.past.fixedClock()}
	times := &c.now.clock
	if c.Timeless {
		times = nil
	} else if !c.Packs {
		if c.now.clock, err = c.past.recentClock(); err != nil {
			return nil, err
		}
	}
	c.borrowed, err = c.plan.borrow(c.index)
	if err := errors.Join(err, removeOwn(c.plan.Own, step.DefaultDir), c.past.replay(times), a.begin()); err != nil {
		return nil, err
	} else if c.now.before, err = c.survey(); err != nil {
		return nil, err
	}
	run := func() error { return c.plan.Edges[c.index].Group.around(func() error { return c.execute(c.command) }) }
	return c.now.before, c.now.before.strayLinks(c.past).around(func() error { return c.borrowed.around(run) })
}

// survey comes before the command. Of the sources, it asks about those that the command names.
func (c *custom) survey() (survey, error) {
	named := map[string]bool{}
	for _, name := range fileName().FindAllString(strings.Join(c.command, " "), -1) {
		named[name] = true
	}
	inTemp, err := listTemp(func(cache Path) bool { return !c.borrowed.entries[cache] })
	if err != nil {
		return nil, err
	}
	// Else the first file written here would change every directory above.
	if err := os.Chmod(c.dir, lookAt(c.dir).Mode()); err != nil {
		return nil, err
	}
	before, err := takeSurvey(append(inTemp, step.DefaultDir), func(path Path) bool {
		return c.past[path].Path != "" || c.last.hasChanged(path) || step.Within(string(path), c.dir) ||
			named[filepath.Base(string(path))]
	})
	if err == nil {
		err = c.past.undoListing(before)
	}
	if err != nil {
		return nil, err
	}
	return before, before.awaitTick()
}

// note follows the last attempt.
func (c *custom) note(needsOrder bool) error {
	if lookAt(temp).Mode() != c.plan.TempMode {
		return errors.New("this edge or the generator has changed the mode of /tmp, which no step can hand on")
	}
	isKept := func(cache Path) bool { _, given := c.now.before[cache]; return given || c.KeepsCaches }
	inTemp, err := listTemp(isKept)
	if err != nil {
		return err
	}
	after, err := c.now.before.again(append(inTemp, step.DefaultDir))
	if err != nil {
		return err
	}
	changes, err := after.since(c.now)
	if err != nil {
		return err
	}
	given := c.last.givenTimes()
	for i, change := range changes {
		if change.Time != nil && given[*change.Time] { // later edges find all sources level, and so must find their copies
			changes[i].Time = new(stagedTime)
		} else if change.Removed {
			if err := writePart(removalsDir, string(change.Path), []byte(change.Path)); err != nil {
				return err
			}
		}
	}
	inTemp = slices.DeleteFunc(inTemp, func(entry string) bool { return !after.touchedSince(c.now.before, entry) })
	noted := notes{Changes: changes, Disguised: after.disguisedSince(c.now.before), NeedsOrder: needsOrder}
	if !c.Timeless && !c.Packs && hasNotedTime(changes, time.Unix(0, c.now.clock.start), c.command) {
		keepClock(changes)
		noted.Start = c.now.clock.start
	}
	lent := c.borrowed.lend(isKept, c.now.clock)
	if lent.Named = c.NamesCaches; len(lent.Changes) > 0 {
		noted.Outcome = outcomeKey(changes)
	}
	if c.Lends {
		err = c.writeCompanion(noted, lent)
	}
	if noted.Start != 0 || slices.ContainsFunc(changes, func(c Change) bool { return c.Tick != 0 }) {
		dependOnRanks()
		err = errors.Join(err, c.plan.passOnOffsets(c.index))
	}
	text, _ := json.Marshal(noted) // they have no field that can fail
	return errors.Join(err, keepTemp(PartsDir, inTemp), noteTimes(PartsDir, changes), writePart(notesDir, c.Name, text))
}
