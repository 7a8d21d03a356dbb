package offline

// This file finds out whether a command's result depends on which of its sources are newer. Sources keep no times, so
// all have one in a step, while on the user's disk they have an order that no step knows.
//
// The command first runs on these level sources. If it has not asked for the status of two, that run stands. Otherwise
// it is undone, and the command runs under an order of those sources and under the opposite one. Each pair is then seen
// both ways, so each rule of a makefile fires in one of the runs. See journal/translation-two-orders.md.

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// A trial runs one command as often as that takes. Afterwards the tree is as its last attempt has left it.
type trial struct {
	// attempt prepares the tree, calls the begin of its argument, and runs the command. It returns the survey that it
	// took just before the command, or nil if it did not get so far.
	attempt func(attempt) (before survey, failure error)
	// originals is a directory that has the BuildMount as it was staged.
	originals string
	// buildDir is set for a test whose built files have the sources' time. In an attempt that is not level, it gives
	// them their own.
	buildDir string
	// outputs are the declared ones, which the command is free to replace.
	outputs []string
	// isTest says that only the command's verdict counts, and not its files.
	isTest bool

	looks    looks
	start    survey         // before the first run
	last     *run           // whose files are in the tree, unless it is undone
	restored map[Path]bool  // from the originals
	fixed    map[Path]int64 // the times of the sources that have one place in every order: see learn
	shipped  shipments
	runs     int // after the first
}

// An attempt is how one run differs from the others.
type attempt struct {
	isFirst, isLevel bool
	times            map[Path]int64
	restored         map[Path]bool
	output           io.Writer
}

// firstAttempt has level sources, and prints to the step's log.
func firstAttempt() attempt { return attempt{isFirst: true, isLevel: true, output: os.Stdout} }

// begin gives the sources their times.
func (a attempt) begin() (err error) {
	for path, modified := range a.times {
		err = errors.Join(err, os.Chtimes(string(path), time.Time{}, time.Unix(0, modified)))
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
	before   survey
	failure  error
	left     outcome
	isUndone bool
}

// do returns the command's failure, or else why its result cannot be trusted. It reports whether level sources give
// another result than those with an order.
func (t *trial) do() (needsOrder bool, _ error) {
	level := &run{attempt: firstAttempt()}
	if level.before, level.failure = t.attempt(level.attempt); level.before == nil {
		return false, level.failure
	}
	t.start = level.before
	if t.looks.update(); !t.mayHaveCompared() {
		return false, level.failure
	}
	return t.follow(level)
}

// mayHaveCompared passes over what asks for the status of files as a matter of course: Python, of each module that it
// reads, and a test's tool, of its own files and of the programs that it runs.
func (t *trial) mayHaveCompared() bool {
	if t.looks.unknown {
		return t.buildDir == ""
	}
	files, others := 0, 0
	for path := range t.looks.statted {
		name := string(path)
		if !t.isLevel(path) || t.start[path].kind.IsDir() ||
			t.buildDir != "" && (toolsOwn.MatchString(name) || t.looks.programs[filepath.Base(name)]) {
			continue
		} else if files++; filepath.Ext(name) != ".py" || !t.looks.opened[path] {
			others++
		}
	}
	return files > 1 && others > 0
}

// follow takes the run on level sources, which has just ended.
func (t *trial) follow(level *run) (needsOrder bool, err error) {
	defer func(began time.Time) {
		fmt.Printf("quarry: the command may go by the times of sources, so it ran %d more times, in %.1f s\n",
			t.runs, time.Since(began).Seconds())
	}(time.Now())
	t.last, t.restored, t.fixed = level, map[Path]bool{}, map[Path]int64{}
	if level.left, err = t.outcomeOf(level); err != nil {
		return false, errors.Join(level.failure, err)
	}
	one, other, err := t.runBothWays(level)
	if err != nil {
		return false, err
	} else if level.failure != nil {
		fmt.Println("quarry: the command failed only since all sources had one time; it succeeds in any order of them")
	}
	if t.isTest {
		return level.failure != nil, nil
	}
	varying := t.differences(one, other)
	if err := t.blameOrder(varying, one, other); err != nil {
		return false, err
	}
	isSteady := func(path Path) bool { _, varies := slices.BinarySearch(varying, path); return !varies }
	needsOrder = level.failure != nil || slices.ContainsFunc(t.differences(level, one), isSteady)
	if len(varying) == 0 || needsOrder {
		return needsOrder, nil
	}
	last, err := t.runUnder(order{}) // so that an archive holds no time that was made up
	if err == nil && last.failure != nil {
		err = last.report()
	}
	return false, err
}

// runBothWays returns a run under each order, of which neither has failed or replaced a source.
func (t *trial) runBothWays(level *run) (one, other *run, err error) {
	if err := t.prompt(level); err != nil {
		return nil, nil, err
	}
	for {
		if one, err = t.runUnder(forward); err != nil {
			return nil, nil, err
		} else if t.isTest && level.failure != nil && one.failure == nil {
			if err := t.failsAgain(level); err != nil {
				return nil, nil, err
			}
		}
		if other, err = t.runUnder(backward); err != nil {
			return nil, nil, err
		} else if hasLearnt, err := t.judge(level, one, other); !hasLearnt {
			return one, other, err
		}
	}
}

// prompt makes the rules fire that a makefile spells out, each by its first source. Two orders are not enough for those
// of Automake, which do nothing if other prerequisites are newer too.
func (t *trial) prompt(level *run) error {
	if err := t.undo(); err != nil {
		return err
	} else if t.shipped = findShipments(t.start, t.sources()); len(t.toPrompt()) == 0 {
		return nil
	}
	r, err := t.runUnder(order{prompts: true})
	if err != nil || r.failure != nil && level.failure != nil {
		return err
	} else if hasLearnt, err := t.judge(level, r); !hasLearnt || r.failure == nil && len(t.learn(level, r)) == 0 {
		return err
	}
	return t.prompt(level)
}

// judge returns why some runs refute the level one. If they have given a source its place, they must be repeated instead.
func (t *trial) judge(level *run, runs ...*run) (hasLearnt bool, _ error) {
	known := len(t.fixed)
	var failed []*run
	var replaced []Path
	for _, r := range runs {
		if replaced = append(replaced, t.learn(level, r)...); r.failure != nil {
			failed = append(failed, r)
			t.trustShipments()
		}
	}
	switch {
	case len(t.fixed) > known:
		return true, nil
	case level.failure != nil && len(failed) == len(runs):
		return false, level.failure
	case len(failed) > 0:
		return false, t.refuse("the command fails (%s) under some order of its sources' times", failed[0].report().Error())
	case len(replaced) > 0:
		return false, t.refuse("the command would replace %s with other bytes if that is outdated", someOf(replaced))
	}
	return false, nil
}

// failsAgain returns a test's failure, unless the level sources were its cause.
func (t *trial) failsAgain(level *run) error {
	again, err := t.runUnder(order{})
	if err == nil && again.failure == nil {
		return fmt.Errorf("the test failed (%s), and then passed by chance", level.failure.Error())
	}
	return err
}

// blameOrder takes the files in which two runs differ. It repeats each run with the same order at other times. A file
// that then changes follows chance or holds a time, and tells nothing of the order.
func (t *trial) blameOrder(suspects []Path, one, other *run) error {
	for i, first := range []*run{one, other} {
		if len(suspects) == 0 {
			break
		}
		second, err := t.runUnder([]order{forward, backward}[i].shifted())
		if err != nil {
			return err
		} else if second.failure != nil {
			return second.report()
		}
		suspects = slices.DeleteFunc(slices.Clone(suspects), func(path Path) bool { return !t.agree(first, second, path) })
	}
	if len(suspects) == 0 {
		return nil
	}
	return t.refuse("what the command leaves at %s depends on which of its sources is newer", someOf(suspects))
}

// runUnder undoes the last run first.
func (t *trial) runUnder(o order) (_ *run, err error) {
	if err := t.undo(); err != nil {
		return nil, err
	}
	r := &run{attempt: attempt{isLevel: o == order{}, times: t.timesUnder(o), restored: t.restored, output: new(tail)}}
	if r.before, r.failure = t.attempt(r.attempt); r.before == nil {
		return nil, r.failure
	}
	t.last, t.runs = r, t.runs+1
	t.looks.update()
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

func (t *trial) refuse(format string, arguments ...any) error {
	return fmt.Errorf("%s, and sources keep no times. To have a file made again, remove it or declare it as the "+
		`edge's output. To have one count as the newer, begin the generator's command with "touch FILE;"%s`,
		fmt.Sprintf(format, arguments...), t.shipped.advice())
}

// someOf names the first few paths.
func someOf(paths []Path) (text string) {
	const most = 5
	slices.Sort(paths)
	paths = slices.Compact(paths)
	for _, path := range paths[:min(most, len(paths))] {
		text += ", " + string(path)
	}
	if len(paths) > most {
		text += fmt.Sprintf(" and %d more", len(paths)-most)
	}
	return text[2:]
}

// differences returns the sorted paths that two runs have left differently. Logs do not count.
func (t *trial) differences(a, b *run) []Path {
	paths := slices.AppendSeq(slices.Collect(maps.Keys(a.left)), maps.Keys(b.left))
	slices.Sort(paths)
	return slices.DeleteFunc(slices.Compact(paths), func(path Path) bool { return isLog(path) || t.agree(a, b, path) })
}
