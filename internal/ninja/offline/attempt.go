package offline

// This file makes one run of a trial.

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"
)

// An attempt is how one run differs from the others.
type attempt struct {
	isFirst, isLevel bool
	times            map[Path]int64
	restored         map[Path]bool
	output           io.Writer
	looks            *looks // nil in the first
}

// firstAttempt has level sources, and prints to the step's log.
func firstAttempt() attempt { return attempt{isFirst: true, isLevel: true, output: os.Stdout} }

// begin gives the sources their times.
func (a attempt) begin() (err error) {
	if a.looks != nil {
		a.looks.update() // what has been opened so far was not the command's
	}
	for path, modified := range a.times {
		err = errors.Join(err, os.Chtimes(string(path), time.Unix(0, stagedTime), time.Unix(0, modified)))
	}
	return err
}

// hasChanged reports whether the trial itself has changed a file, which a survey must then ask about.
func (a attempt) hasChanged(path Path) bool { return a.times[path] != 0 || a.restored[path] }

// givenTimes has those that the sources got, and so their copies.
func (a attempt) givenTimes() map[int64]bool {
	given := map[int64]bool{stagedTime: true}
	for _, modified := range a.times {
		given[modified] = true
	}
	return given
}

// A run is an attempt that has been made.
type run struct {
	attempt
	ranks     map[Path]int64 // that its times follow
	firstRead []Path         // the sources that got a time, and that no earlier run had opened
	before    survey
	failure   error
	left      outcome
	isUndone  bool
}

// runUnder undoes the last run first. A failure counts only if that has left no port in use.
func (t *trial) runUnder(o order) (*run, error) {
	wereFree := freePorts()
	r, err := t.runOnce(o)
	if err != nil || r.failure == nil || wereFree || t.first.failure != nil {
		return r, err
	}
	for began := time.Now(); !freePorts() && time.Since(began) < 2*time.Minute; {
		time.Sleep(time.Second)
	}
	return t.runOnce(o)
}

func (t *trial) runOnce(o order) (_ *run, err error) {
	if err := t.undo(); err != nil {
		return nil, err
	}
	r := &run{attempt: attempt{isLevel: o == order{}, times: t.timesUnder(o), restored: t.restored, output: new(tail)}}
	r.looks = &t.looks
	r.ranks = t.ranks()
	if r.before, r.failure = t.attempt(r.attempt); r.before == nil {
		return nil, r.failure
	}
	t.last, t.runs = r, t.runs+1
	t.looks.update()
	r.firstRead = slices.DeleteFunc(t.looks.newlyOpened, func(path Path) bool {
		return r.times[path] == 0 || !t.start[path].kind.IsRegular()
	})
	r.left, err = t.outcomeOf(r)
	return r, err
}

// report prints the end of a failed run's output, and returns its failure.
func (r *run) report() error {
	if printed := *r.output.(*tail); len(printed) > 0 {
		fmt.Printf("quarry: in another run, the command printed:\n%s", printed)
	}
	return r.failure
}

// A tail keeps the end of what is written to it.
type tail []byte

func (t *tail) Write(text []byte) (int, error) {
	const kept = 16 << 10
	*t = append(*t, text...)
	*t = (*t)[max(0, len(*t)-kept):]
	return len(text), nil
}
