package offline

// This file hands on the order in which the generator wrote its files. That differs between its runs, since the
// kernel's clock is coarse. So it is no part of the plan, and an edge depends on it only if it may have used it.

import (
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/quarrylabs/quarry/internal/lazy"
)

// RanksFile is among the parts if the generator's files have an order. It has offsets like those of a companion.
const RanksFile = "ranks.json"

// toolsOwn matches the files in which CMake and Meson describe the build.
var toolsOwn = lazy.Regexp(`/(CMakeFiles|meson-(private|info|logs))/|` +
	`/(CMakeCache\.txt|cmake_install\.cmake|CTestTestfile\.cmake|compile_commands\.json|build[^/]*\.ninja|\.(git|hg)ignore)$`)

// writeRanks gives the tool's own files one time, that of the last, so that a plain project has one order in each run.
// A directory has the time of its newest file.
func writeRanks(parts string, changes []Change) error {
	var ranked, own []Change
	var described int64
	for _, change := range changes {
		if info, err := peek(change.Path); err != nil || change.Time != nil || info.IsDir() {
			continue
		} else if toolsOwn().MatchString(string(change.Path)) {
			own, described = append(own, change), max(described, info.ModTime().UnixNano())
		} else {
			ranked = append(ranked, change)
		}
	}
	offsets, ofOwn := offsetsOf(ranked), int64(0)
	for _, change := range ranked {
		if info, _ := peek(change.Path); info.ModTime().UnixNano() <= described { // it was there a moment ago
			ofOwn = max(ofOwn, offsets[Key(string(change.Path))]+tick)
		} else if len(own) > 0 {
			offsets[Key(string(change.Path))] += 2 * tick
		}
	}
	for _, change := range own {
		offsets[Key(string(change.Path))] = ofOwn
	}
	hasOrder := false
	for _, change := range slices.Concat(ranked, own) {
		offset, dir := offsets[Key(string(change.Path))], Key(filepath.Dir(string(change.Path)))
		offsets[dir], hasOrder = max(offsets[dir], offset), hasOrder || offset > 0
	}
	if !hasOrder {
		return nil
	}
	return errors.Join(os.MkdirAll(parts, 0o777), writeJSON(filepath.Join(parts, RanksFile), offsets))
}

// peekAtRanks does not make the step depend on them: see dependOnRanks.
func peekAtRanks() (offsets map[string]int64, _ error) {
	data, err := readUnseen(PartsDir + "/" + RanksFile)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return offsets, json.Unmarshal(data, &offsets)
}

func dependOnRanks() { _, _ = os.ReadFile(PartsDir + "/" + RanksFile) } // the builder sees the look, whatever it finds

// mayHaveSeenRanks reports whether a command has looked at two files that have their times from the generator's.
func (h history) mayHaveSeenRanks(l looks) bool {
	var last int64
	for _, change := range h {
		if change.author == "" {
			last = max(last, change.Tick)
		}
	}
	seen := map[bool]int{}
	for path, change := range h {
		if change.Time == nil && change.Tick <= last && !change.Mode.IsDir() && (l.maySeeTime(path) || l.opened[path]) {
			seen[toolsOwn().MatchString(string(path))]++
		}
	}
	return seen[false]+min(seen[true], 1) > 1
}
