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

// askSecondRun finds such files that a regeneration has spoilt, and an option that is to blame.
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
		read = withoutRepeats(read)
		if r.anew() != nil && r.differsIn(r.anew(), read) {
			r.spoilt, readers = append(r.spoilt, name), append(readers, read)
		}
	}
	if readers == nil {
		return
	}
	candidates := slices.DeleteFunc(slices.Sorted(maps.Keys(have)), func(name string) bool {
		return have[name].kind != optionalEntry || r.isChosen(name, have[name])
	})
	r.usedEarly = bisect(candidates, func(names []string) bool {
		job := r.jobWith(have, func(name string, e entry) bool {
			return e.kind != fixedEntry && !slices.Contains(names, name)
		})
		made, err := r.configure(ctx, job)
		return err == nil && made.isWhole() && r.differsIn(made, readers[0])
	})
}

// withoutRepeats drops the flags that a line has had already, as those of a toolchain file that is read twice.
func withoutRepeats(read func(*configuration) string) func(*configuration) string {
	return func(made *configuration) string {
		var text strings.Builder
		for line := range strings.Lines(read(made)) {
			seen := map[string]bool{}
			for word := range strings.FieldsSeq(line) {
				if !seen[word] || word[0] != '-' {
					text.WriteString(word + " ")
				}
				seen[word] = true
			}
			text.WriteString("\n")
		}
		return text.String()
	}
}

// bisect returns a name that alone has an effect, or "".
func bisect(names []string, hasEffect func([]string) bool) string {
	switch half := len(names) / 2; {
	case len(names) == 0 || !hasEffect(names):
		return ""
	case half == 0:
		return names[0]
	default:
		if name := bisect(names[:half], hasEffect); name != "" {
			return name
		}
		return bisect(names[half:], hasEffect)
	}
}
