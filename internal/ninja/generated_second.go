package ninja

// CMake's second run may make other files than its first, as when an option is used before it is declared. A fresh
// build directory has the first run's, and any regeneration leaves the second's.

import (
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/ninja/state"
)

// firstRunsFile comes before the path of a file that the user has had as only a first run makes it.
const firstRunsFile = ":first "

// askSecondRun finds such files that a regeneration has spoilt, and the cache with which CMake would make them again.
func (r *firstRun) askSecondRun(ctx context.Context, have cache) {
	for name, odd := range r.found.Odd {
		if odd.Right {
			r.entries[firstRunsFile+name] = state.Entry{Given: true}
		}
	}
	if r.found.DoubtsEnvironment() { // it is listed, and a run under --redo would lack the user's variables
		return
	}
	var readers []func(*configuration) string
	for _, key := range slices.Sorted(maps.Keys(r.entries)) {
		name, is := strings.CutPrefix(key, firstRunsFile)
		if _, odd := r.found.Odd[name]; !is || odd || r.found.Stale[name].Message != "" || r.rerun {
			continue
		}
		read := func(made *configuration) string { return describeFile(made.result.Locate(name)) }
		if name == r.pathOf(r.build.options.File) {
			read = r.commandsMade
		}
		if r.anew() != nil && r.differsIn(r.anew(), read) {
			r.spoilt, readers = append(r.spoilt, name), append(readers, read)
		}
	}
	if readers == nil {
		return
	}
	job := r.jobWith(have, r.answersAndChoices())
	if made := r.run(ctx, job); made != nil && made.isWhole() &&
		!slices.ContainsFunc(readers, func(read func(*configuration) string) bool { return !r.differsIn(made, read) }) {
		r.mended = job.Files[r.file]
	}
}
