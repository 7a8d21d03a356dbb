package ninja

// A run that ninja would skip gives its outputs new times, since an install goes by those. That must not make the edges after
// it due, or they would run with no guard. So Quarry lists the times that it alone has caused, and judges by the ones before.

import (
	"bytes"
	"encoding/gob"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/quarrylabs/quarry/internal/ninja/disk"
	"github.com/quarrylabs/quarry/internal/ninja/state"
)

const (
	// timesFile has a line for each shift, of which the last for one thing counts.
	timesFile   = state.Dir + "/times-2"
	shiftFormat = "%c %q %d %d\n"
	// oldTimesFile is a gob of the fifth version's. It has by their paths the outputs that were given their old times back.
	oldTimesFile = state.Dir + "/old-times-1"
)

// The kinds of dated thing.
const (
	remadeFile  = 'r' // by a run that ninja would have skipped
	carriedFile = 'f' // see carry.go
	carriedLine = 'l' // likewise, in ninja's log
)

// A dated thing has a time by which ninja judges. A file is named from the build directory.
type dated struct {
	kind rune
	name string
}

// A shift says that a time would be was, had only ninja built. It counts for as long as that time is now.
type shift struct{ was, now int64 }

func readShifts(dir string) (map[dated]shift, error) {
	text, err := os.ReadFile(filepath.Join(dir, timesFile))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	shifts := map[dated]shift{}
	for line := range strings.Lines(string(text)) {
		var thing dated
		var s shift
		if _, err := fmt.Sscanf(line, shiftFormat, &thing.kind, &thing.name, &s.was, &s.now); err == nil { // one that was cut short matches no time
			shifts[thing] = s
		}
	}
	return shifts, nil
}

func (p *Project) setShifts(shifts map[dated]shift) {
	p.shifts, p.shifted = shifts, map[int64]bool{}
	for _, s := range shifts {
		p.shifted[s.now] = true
	}
}

// noteShift is on the disk when it returns.
func (p *Project) noteShift(thing dated, s shift) error {
	if p.shifts[thing] == s {
		return nil
	}
	p.shifts[thing], p.shifted[s.now] = s, true
	file, err := os.OpenFile(p.runner.Path(timesFile), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o666)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(file, "\n"+shiftFormat, thing.kind, thing.name, s.was, s.now) // a full disk may have cut the last line short
	return errors.Join(err, file.Close())
}

// loadShifts keeps those that still count, and takes back what was carried.
func (b *build) loadShifts() error {
	shifts, err := readShifts(b.runner.Dir)
	if err != nil {
		return err
	}
	b.setShifts(shifts)
	if err := b.renewOldTimes(); err != nil || len(b.shifts) == 0 {
		return err
	}
	if err := errors.Join(b.startWarden(), b.takeBackCarried()); err != nil {
		return err
	}
	maps.DeleteFunc(b.shifts, func(thing dated, s shift) bool {
		return thing.kind != remadeFile || b.statOf(thing.name).Modified != s.now
	})
	var text []byte
	for thing, s := range b.shifts {
		text = fmt.Appendf(text, shiftFormat, thing.kind, thing.name, s.was, s.now)
	}
	name := b.runner.Path(timesFile)
	if len(text) == 0 {
		return os.Remove(name)
	}
	if err := os.WriteFile(name+".new", text, 0o666); err != nil {
		return err
	}
	return os.Rename(name+".new", name)
}

// renewOldTimes replaces oldTimesFile.
func (b *build) renewOldTimes() error {
	list, err := os.ReadFile(b.runner.Path(oldTimesFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	var times map[string]int64
	_ = gob.NewDecoder(bytes.NewReader(list)).Decode(&times) // if it was cut short, no time had been changed
	now := time.Now()
	for name, was := range times {
		if id := b.locate(name); b.files.Stat(id).IsRegular() && b.files.Stat(id).Modified == was {
			if err := errors.Join(b.setTime(id, now), b.noteShift(dated{remadeFile, b.relative(name)}, shift{was, b.files.Stat(id).Modified})); err != nil {
				return err
			}
		}
	}
	return os.Remove(b.runner.Path(oldTimesFile))
}

// timeAlone returns the time that a file would have, had only ninja built.
func (b *build) timeAlone(file string, modified int64) int64 {
	if !b.shifted[modified] {
		return modified
	}
	name := b.relative(b.files.Path(b.files.Resolve(b.dir, file, true, nil)))
	for _, kind := range []rune{carriedFile, remadeFile} {
		if s, known := b.shifts[dated{kind, name}]; known && s.now == modified {
			modified = s.was
		}
	}
	return modified
}

// noteRemade follows whatever may have changed the times of a task's outputs.
func (b *build) noteRemade(t *task) (err error) {
	v := b.viewOf(t)
	for i, name := range t.outputNames() {
		id := b.locate(name)
		stat := b.files.Stat(id)
		if !stat.Exists() || stat.IsLink() || stat.Modified <= v.alone[i] || stat.Modified == v.times[i] && t.runs == 0 {
			continue
		}
		if b.verdictOn(t, map[*task]*verdict{}).runs {
			break
		}
		err = errors.Join(err, b.startWarden(), b.noteShift(dated{remadeFile, b.relative(b.files.Path(id))}, shift{v.alone[i], stat.Modified}))
	}
	return err
}

// noteUndeclaredRemade is noteRemade for a file that the manifest does not know, but a depfile may.
func (a *attempt) noteUndeclaredRemade(id disk.ID) error {
	was, now := a.formers[id].stat, a.files.Stat(id)
	if a.asked || a.task.declares(id) || !was.IsRegular() || !now.IsRegular() || now.Modified <= was.Modified {
		return nil
	}
	name := a.relative(a.files.Path(id))
	return a.noteShift(dated{remadeFile, name}, shift{a.timeAlone(name, was.Modified), now.Modified})
}

// noteStaged is noteRemade for a step's files, before they are put in place with the times that they have.
func (b *build) noteStaged(t *task, files []file) (err error) {
	for _, f := range files {
		if was, now := b.files.Stat(f.id), disk.StatOf(f.staged); t.runs == 0 && was.IsRegular() && now.IsRegular() && now.Modified > was.Modified {
			name := b.relative(b.files.Path(f.id))
			err = errors.Join(err, b.startWarden(), b.noteShift(dated{remadeFile, name}, shift{b.timeAlone(name, was.Modified), now.Modified}))
		}
	}
	return err
}

// latestRemade returns 0 if no output has been.
func latestRemade(shifts map[dated]shift) (latest int64) {
	for thing, s := range shifts {
		if thing.kind == remadeFile {
			latest = max(latest, s.now)
		}
	}
	return latest
}
