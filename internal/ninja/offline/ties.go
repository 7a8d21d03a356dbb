package offline

// This file runs a command in each order of two sources that it may compare. If that makes no difference, its result
// holds whatever their times are on the user's disk.

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/content"
)

// A tie is two different sources of which a command may ask which is newer.
type tie [2]string

func (t tie) refusal() error {
	return fmt.Errorf("the command asks whether %s or %s is newer, and sources keep no times; "+
		"have it compare their bytes, or touch the newer one first in the generator's command", t[0], t[1])
}

// maxTies bounds the runs of a command, which double with each tie.
const maxTies = 3

// inEveryOrder runs a command once for each way to break the ties, and fails unless all runs succeed.
func inEveryOrder(ties []tie, run func() error) error {
	if len(ties) == 0 {
		return run()
	} else if len(ties) > maxTies {
		return ties[0].refusal()
	}
	for order := range 1 << len(ties) {
		times := breakTies(ties, order)
		for file, time := range times {
			if err := setTime(Path(file), time); err != nil {
				return err
			}
		}
		if err := run(); err != nil {
			return fmt.Errorf("the command has failed (%s), perhaps since %w", err.Error(), ties[0].refusal())
		}
		for file, time := range times {
			if now := lookAt(file); now == nil || now.ModTime().UnixNano() != time {
				return errors.Join(fmt.Errorf("the command changes %s", file), ties[0].refusal())
			}
		}
	}
	return nil
}

// breakTies returns times for the files. Each bit of order says which file of a tie is the older.
func breakTies(ties []tie, order int) map[string]int64 {
	times := map[string]int64{}
	for _, t := range ties {
		times[t[0]], times[t[1]] = stagedTime, stagedTime
	}
	for range ties { // they may form a chain
		for i, t := range ties {
			older := order >> i & 1
			times[t[older]] = min(times[t[older]], times[t[1-older]]-tick)
		}
	}
	return times
}

// alikeInEveryOrder is inEveryOrder for an edge, whose files are its result. Each run must leave the same ones,
// and is undone before the next.
func alikeInEveryOrder(ties []tie, wasPrepared func(Path) bool, run func() error) error {
	if len(ties) == 0 {
		return run()
	}
	times := map[Path]int64{}
	for _, t := range ties {
		for _, file := range t {
			times[Path(file)] = lookAt(file).ModTime().UnixNano()
		}
	}
	wanted := func(path Path) bool { return wasPrepared(path) || times[path] != 0 }
	start, err := saveFiles(wanted)
	if err != nil {
		return err
	}
	var last outcome
	err = inEveryOrder(ties, func() error {
		if err := start.restore(slices.Sorted(maps.Keys(last))); err != nil {
			return err
		}
		now, err := outcomeOf(run, wanted)
		if err == nil && last != nil && !maps.Equal(now, last) {
			err = errors.New("it leaves other files in another run")
		}
		last = now
		return err
	})
	for file, time := range times {
		if err == nil {
			err = setTime(file, time)
		}
	}
	return err
}

// An outcome describes each path that a run has changed.
type outcome map[Path]string

func outcomeOf(run func() error, wasPrepared func(Path) bool) (outcome, error) {
	during := clock{began: time.Now().UnixNano()}
	before, err := surveyBefore(wasPrepared)
	if err != nil {
		return nil, err
	} else if err := run(); err != nil {
		return nil, err
	}
	after, err := before.again(writable)
	if err != nil {
		return nil, err
	}
	made := outcome{}
	for _, path := range after.differences(before) {
		made[path] = describe(path, after[path].info, during)
	}
	return made, nil
}

func describe(path Path, info fs.FileInfo, during clock) string {
	if info == nil {
		return "removed"
	}
	text := fmt.Sprintln(info.Mode(), hasOtherNames(info))
	if !during.hasShown(info.ModTime()) {
		text += info.ModTime().String()
	}
	return text + contentOf(path)
}

// contentOf returns a file's digest or a link's target. A file that cannot be read is like no other.
func contentOf(path Path) string {
	if info := lookAt(string(path)); info == nil || !info.Mode().IsRegular() {
		target, _ := os.Readlink(string(path)) // other kinds have none
		return target
	}
	data, err := os.ReadFile(string(path))
	if err != nil {
		return rand.Text()
	}
	return content.Sum(data).Hex()
}
