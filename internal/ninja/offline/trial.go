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
	"maps"
	"path/filepath"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/step"
)

// A trial runs one command as often as that takes. Afterwards the tree is as its last attempt has left it.
type trial struct {
	// attempt prepares the tree, calls the begin of its argument, and runs the command. It returns the survey that it
	// took just before the command, or nil if it did not get so far.
	attempt func(attempt) (before survey, failure error)
	// originals is a directory that has the BuildMount as it was staged.
	originals string
	// dir is the build directory, but for the generator.
	dir string
	// isUndated is for a test whose built files have the sources' time. In an attempt that is not level, it gives them
	// their own.
	isUndated bool
	// outputs are the declared ones, which the command is free to replace.
	outputs []string
	// edited are the sources that the first run has changed or removed, and that have no originals.
	edited []Path
	// isTest says that only the command's verdict counts, and not its files.
	isTest bool
	// wasFalseStart, if set, reports whether the first attempt must be undone and made again.
	wasFalseStart func() bool

	looks        looks
	start        survey // before the first run
	first        *run
	last         *run          // whose files are in the tree, unless it is undone
	restored     map[Path]bool // from the originals
	fixed        map[Path]bool // the sources that are the oldest in every order: see learn
	remade       map[Path]bool // see followProducts
	shipped      shipments
	record       record
	trustsRecord bool
	isOutdated   map[Path]bool // see findOutdated
	runs         int           // after the first
}

// do returns the command's failure, or else why its result cannot be trusted. It reports whether level sources give
// another result than those with an order.
func (t *trial) do() (needsOrder bool, _ error) {
	level := &run{attempt: firstAttempt()}
	if level.before, level.failure = t.attempt(level.attempt); level.before == nil {
		return false, level.failure
	}
	if t.wasFalseStart != nil && t.wasFalseStart() {
		if err := t.startAgain(level); err != nil {
			return false, err
		}
	}
	t.start = level.before
	if t.looks.update(); !t.mayHaveCompared() {
		return false, level.failure
	}
	return t.follow(level)
}

// startAgain undoes the first run, and puts another in its place.
func (t *trial) startAgain(level *run) (err error) {
	t.last, t.restored = level, map[Path]bool{}
	if level.left, err = t.outcomeOf(level); err != nil {
		return err
	} else if err := t.undo(); err != nil {
		return err
	}
	*level = run{attempt: attempt{isLevel: true, restored: t.restored, output: level.output}}
	if level.before, level.failure = t.attempt(level.attempt); level.before == nil {
		return level.failure
	}
	return nil
}

// mayHaveCompared counts the level files whose status was asked for, and the directories that were not only passed.
// It leaves out what happens in each test as a matter of course: its tool asks about its own files and the programs
// that it runs, and Python about each module that it reads.
func (t *trial) mayHaveCompared() bool {
	if t.looks.unknown {
		return !t.isUndated
	}
	passed, count, modules := t.looks.passed(), 0, 0
	for path := range t.looks.statted {
		switch name := string(path); {
		case !t.isLevel(path) || t.start[path].kind.IsDir() && (passed[path] || !t.isSource(path)):
		case t.isUndated && (toolsOwn().MatchString(name) || t.looks.programs[filepath.Base(name)]):
		case t.isUndated && step.Within(name, t.dir) && t.looks.isListings(path):
		case t.isUndated && filepath.Ext(name) == ".py" && t.looks.opened[path]:
			modules++
		default:
			count++
		}
	}
	return count > 0 && count+modules > 1
}

// follow takes the run on level sources, which has just ended.
func (t *trial) follow(level *run) (needsOrder bool, err error) {
	defer func(began time.Time) {
		fmt.Printf("quarry: the command may go by the times of sources, so it ran again (runs: %d, in %.1f s)\n",
			t.runs, time.Since(began).Seconds())
	}(time.Now())
	if t.last, t.fixed, t.remade = level, map[Path]bool{}, map[Path]bool{}; t.restored == nil {
		t.restored = map[Path]bool{}
	}
	t.record = readRecord(t.originals)
	opened := t.countOpened()
	t.first = level
	if level.left, err = t.outcomeOf(level); err != nil {
		return false, errors.Join(level.failure, err)
	} else if err := t.checkEdits(level); err != nil {
		return false, err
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
	varying, chosen := t.differences(one, other), t.readInOneOrder(one, other)
	if err := t.blameOrder(varying, one, other); err != nil {
		return false, err
	} else if len(varying) > 0 && len(chosen) > 0 {
		return false, t.refuse("the command reads %s only under some order of its sources' times", someOf(chosen))
	}
	// A file that varies does not show whether the level run has skipped work, but the sources that were read do.
	hasSkipped := len(varying) > 0 && (t.looks.unknown || len(t.fixed)+len(t.isOutdated) > 0 || t.countOpened() > opened)
	isSteady := func(path Path) bool { _, varies := slices.BinarySearch(varying, path); return !varies }
	if level.failure != nil || hasSkipped || slices.ContainsFunc(t.differences(level, one), isSteady) {
		return true, nil
	}
	hasFired := slices.ContainsFunc(slices.Collect(maps.Keys(t.last.left)), func(path Path) bool {
		_, alsoWhenLevel := level.left[path]
		return !alsoWhenLevel
	})
	if len(varying) == 0 && !hasFired {
		return false, nil
	}
	last, err := t.runUnder(order{}) // it leaves no time that was made up, and no trace of a rule that fired to no effect
	if err == nil && last.failure != nil {
		err = last.report()
	}
	return false, err
}

func (t *trial) countOpened() (sources int) {
	for path := range t.looks.opened {
		if t.isSource(path) {
			sources++
		}
	}
	return sources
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
		}
		t.findOutdated(level, one, other)
		if hasLearnt, err := t.judge(level, one, other); !hasLearnt {
			return one, other, err
		}
	}
}

// prompt makes the rules fire that a makefile spells out, each by its first source. Two orders are not enough for those
// of Automake, which do nothing if other prerequisites are newer too.
func (t *trial) prompt(level *run) error {
	if err := t.undo(); err != nil {
		return err
	}
	if t.shipped == nil {
		t.shipped = findShipments(t.start, t.sources())
	}
	if len(t.toPrompt(t.ranks())) == 0 {
		return nil
	}
	r, err := t.runUnder(order{isFlat: true, prompts: true})
	if err != nil || r.failure != nil && level.failure != nil {
		return err
	} else if hasLearnt, err := t.judge(level, r); !hasLearnt || r.failure == nil && len(t.learn(level, r)) == 0 {
		return err
	}
	return t.prompt(level)
}

// judge returns why some runs refute the level one. If they have given a source its place, they must be repeated instead.
func (t *trial) judge(level *run, runs ...*run) (hasLearnt bool, _ error) {
	known := len(t.fixed) + len(t.remade)
	var failed []*run
	var replaced []Path
	for _, r := range runs {
		if replaced = append(replaced, t.learn(level, r)...); r.failure != nil {
			failed = append(failed, r)
		}
	}
	if len(t.fixed)+len(t.remade) > known || len(failed) > 0 && t.shipped.heedOldMarks() {
		return true, nil
	} else if len(failed) == 0 && len(replaced) == 0 {
		return false, nil
	} else if trusts, err := t.trustRecord(replaced); trusts || err != nil {
		return trusts, err
	} else if level.failure != nil && len(failed) == len(runs) {
		return false, level.failure
	} else if len(failed) > 0 {
		return false, t.refuse("the command fails (%s) under some order of its sources' times", failed[0].report().Error())
	} else if err := t.followProducts(replaced); err != nil || len(t.fixed)+len(t.remade) > known {
		return err == nil, err
	}
	return false, t.refuse("the command would replace %s with other bytes if that is outdated", someOf(replaced))
}

// followProducts takes a replaced source for a product if it is made again as soon as the known products are, as is
// the script that Libtool writes for a program.
func (t *trial) followProducts(replaced []Path) error {
	if len(t.fixed) == 0 {
		return nil
	}
	r, err := t.runUnder(order{isFlat: true})
	for _, path := range replaced {
		if err == nil && r.left[path] != (remnant{}) && t.isSource(path) {
			t.remade[path], t.fixed[path] = true, true
		}
	}
	return err
}

// failsAgain follows a test that has failed on level sources, and passed under an order. It returns a failure, unless
// the test keeps doing both.
func (t *trial) failsAgain(level *run) error {
	const runs = 15 // with the other three, the toss of a coin gets through once in 262,144 times
	for i := range runs {
		again, err := t.runUnder([]order{{}, forward}[i%2])
		if err != nil {
			return err
		} else if (again.failure != nil) != again.isLevel {
			return fmt.Errorf("the test failed (%s), and then passed by chance", level.failure.Error())
		}
	}
	return nil
}

// blameOrder takes the files in which two runs differ. It repeats each run with the same order at other times. A file
// that then changes follows chance or holds a time, and tells nothing of the order.
func (t *trial) blameOrder(suspects []Path, one, other *run) error {
	const repeats = 8 // the toss of a coin is then blamed on the order once in 512 times
	for i := 0; i < repeats && len(suspects) > 0; i++ {
		again, err := t.runUnder([]order{forward, backward}[i%2].shifted())
		if err != nil {
			return err
		} else if again.failure != nil {
			return again.report()
		}
		first := []*run{one, other}[i%2]
		suspects = slices.DeleteFunc(slices.Clone(suspects), func(path Path) bool { return !t.agree(first, again, path) })
	}
	if len(suspects) == 0 {
		return nil
	}
	return t.refuse("what the command leaves at %s depends on which of its sources is newer", someOf(suspects))
}

// readInOneOrder follows the other run. It shows what an order has chosen where the files cannot, as when they are
// packed with their times. A rule that writes a source reads others too, and has been judged by what it wrote.
func (t *trial) readInOneOrder(one, other *run) []Path {
	for _, path := range slices.AppendSeq(slices.Collect(maps.Keys(one.left)), maps.Keys(other.left)) {
		if _, whenLevel := t.first.left[path]; !whenLevel && t.isSource(path) && t.start[path].kind.IsRegular() {
			return nil
		}
	}
	return slices.DeleteFunc(slices.Concat(one.firstRead, other.firstRead), func(path Path) bool {
		return slices.Contains(one.firstRead, path) && (wasUsed(path) || !showsUse(path))
	})
}

// showsUse reports whether reading a file moves its time of access here.
func showsUse(path Path) bool {
	_, _ = readUnseen(path) // if that fails, the time stays
	return wasUsed(path)
}

func (t *trial) refuse(format string, arguments ...any) error {
	return fmt.Errorf("%s, and sources keep no times. To have a file made again, remove it or declare it as the "+
		`edge's output. To have one count as the newer, begin the generator's command with "touch FILE;"%s`,
		fmt.Sprintf(format, arguments...), t.shipped.advice(t.remade))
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

// differences returns the sorted paths that two runs have left differently. By-products do not count.
func (t *trial) differences(a, b *run) []Path {
	paths := slices.AppendSeq(slices.Collect(maps.Keys(a.left)), maps.Keys(b.left))
	slices.Sort(paths)
	return slices.DeleteFunc(slices.Compact(paths), func(path Path) bool {
		return isByProduct(path) || t.agree(a, b, path)
	})
}
