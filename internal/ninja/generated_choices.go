package ninja

// CMake's cache does not say which options the user gave. This file finds that out, for those that are new to Quarry.

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/quarrylabs/quarry/internal/ninja/disk"
	"github.com/quarrylabs/quarry/internal/ninja/layout"
	"github.com/quarrylabs/quarry/internal/ninja/state"
)

// birthEntry is no entry of the cache. It stands for the time of CMake's first run.
const birthEntry = ":born"

func chosen(e entry) state.Entry { return state.Entry{Signature: signText(e.line), Given: true} }

func undecided(e entry) state.Entry {
	return state.Entry{Signature: signText(e.line + "?"), Given: true}
}

func (r *firstRun) isChosen(name string, e entry) bool { return r.entries[name] == chosen(e) }

// firstConfigured returns when CMake last began with no cache, or 0. It then makes its directory for the compiler anew.
func (r *firstRun) firstConfigured() (born int64) {
	for _, dir := range r.glob([]string{"CMakeFiles/[0-9]*"}) {
		born = min(cmp.Or(born, math.MaxInt64), disk.Born(dir))
	}
	return born
}

// forgetEarlierChoices follows "cmake --fresh", which leaves no old default either.
func (r *firstRun) forgetEarlierChoices(have cache) {
	born := state.Entry{Signature: disk.Signature(r.firstConfigured())}
	if last, known := r.entries[birthEntry]; known && last != born {
		// Its files are also new if the directory has been restored, but they then have their old times.
		system := r.platformDir() + "/CMakeSystem.cmake"
		fresh := disk.Born(system) <= disk.StatOf(system).Modified
		maps.DeleteFunc(r.entries, func(name string, e state.Entry) bool {
			return fresh && (e.Given || have[name].kind == optionalEntry)
		})
	}
	r.entries[birthEntry] = born
}

// answersAndChoices selects the entries for a run that only has to show defaults, and so repeats no probe.
func (r *firstRun) answersAndChoices(without ...string) func(string, entry) bool {
	return func(name string, e entry) bool {
		return e.kind == probeAnswer || e.kind == packageAnswer || strings.HasPrefix(name, "__pkg_config_") ||
			e.kind == optionalEntry && r.isChosen(name, e) && !slices.Contains(without, name)
	}
}

// findChoices takes for the user's those options that come out otherwise without, unless they follow from the others,
// or are defaults of earlier sources.
func (r *firstRun) findChoices(ctx context.Context, have cache) {
	known, open := maps.Clone(r.entries), maps.Clone(have)
	maps.DeleteFunc(open, func(name string, e entry) bool {
		return e.kind != optionalEntry ||
			r.entries[name].Signature == signText(e.line) && (r.steady || r.isChosen(name, e))
	})
	differing, unreached, whole := r.guessChoices(ctx, have, open)
	if whole {
		differing = append(differing, r.takeBack(ctx, have, unreached)...)
		for _, name := range differing {
			if len(differing) > 1 && !r.hasPlainDefault(name) {
				r.takeBack(ctx, have, []string{name})
			}
		}
	}
	r.doubtChoices(ctx, have, slices.DeleteFunc(differing, func(name string) bool {
		last, wasKnown := known[name]
		return !r.isChosen(name, have[name]) || wasKnown && last != undecided(have[name])
	}))
}

// guessChoices chooses round by round, since each option may lead the project to further ones. It also chooses those
// that a run has not reached. The last run is whole if it has come to its end.
func (r *firstRun) guessChoices(ctx context.Context, have, open cache) (differing, unreached []string, whole bool) {
	choose := func(into *[]string, is func(string, entry) bool) (found bool) {
		for _, name := range slices.Sorted(maps.Keys(open)) {
			if e := open[name]; is(name, e) {
				r.entries[name], *into, found = chosen(e), append(*into, name), true
				delete(open, name)
			}
		}
		return found
	}
	for len(open)+len(differing)+len(unreached) > 0 && ctx.Err() == nil {
		defaults, made := r.ask(ctx, have, r.answersAndChoices())
		differs := func(name string, e entry) bool { return defaults[name].line != "" && defaults[name].line != e.line }
		others := maps.Clone(open)
		maps.DeleteFunc(others, func(name string, e entry) bool { return !differs(name, e) })
		switch {
		case choose(&differing, func(name string, e entry) bool { return differs(name, e) && !e.mayComeFrom(others) }):
		case made != nil && made.isWhole():
			return differing, unreached, true
		case choose(&unreached, func(name string, e entry) bool { // a switch may spare it a download
			return defaults[name].kind == noEntry && strings.Contains(e.line, ":BOOL=")
		}):
		case !choose(&unreached, func(name string, _ entry) bool { return defaults[name].kind == noEntry }):
			return differing, unreached, false
		}
	}
	return differing, unreached, false
}

// takeBack drops those of some choices that come out the same without, and returns those that come out otherwise.
// It bisects if the project cannot be tried without them.
func (r *firstRun) takeBack(ctx context.Context, have cache, names []string) (differing []string) {
	if len(names) == 0 || ctx.Err() != nil {
		return nil
	}
	defaults, made := r.ask(ctx, have, r.answersAndChoices(names...))
	if half := len(names) / 2; made == nil || !made.isWhole() {
		if half == 0 {
			return nil
		}
		return append(r.takeBack(ctx, have, names[:half]), r.takeBack(ctx, have, names[half:])...)
	}
	for _, name := range names {
		if defaults[name].line == have[name].line {
			delete(r.entries, name)
		} else if defaults[name].kind != noEntry {
			differing = append(differing, name)
		}
	}
	return differing
}

// declarations returns the project's calls that may give an option its default, each as its text and its command.
func (r *firstRun) declarations(name string) [][]string {
	call := regexp.MustCompile(`(\w+)\s*\(\s*(?:APPEND\s+)?"?` + regexp.QuoteMeta(name) + `(?:_INIT)?\b"?` +
		`(?:"[^"]*"|[^)"])*`)
	return slices.DeleteFunc(call.FindAllStringSubmatch(r.text(), -1), func(match []string) bool {
		return slices.Contains([]string{"if", "elseif", "else", "endif", "mark_as_advanced", "message"},
			strings.ToLower(match[1]))
	})
}

// hasPlainDefault spares a run for an option that the project spells out once, or leaves to CMake.
func (r *firstRun) hasPlainDefault(name string) bool {
	calls := r.declarations(name)
	if len(calls) != 1 {
		return len(calls) == 0 && (name == "CMAKE_BUILD_TYPE" || name == "CMAKE_INSTALL_PREFIX")
	}
	return !strings.Contains(calls[0][0], "$") && slices.Contains([]string{"option", "set"}, strings.ToLower(calls[0][1]))
}

// doubtChoices tries the sources as git has had them since CMake's first run. An option that one of them gives its
// value is an old default. Where git does not tell, it is undecided.
func (r *firstRun) doubtChoices(ctx context.Context, have cache, names []string) {
	if len(names) == 0 {
		return
	}
	mentions := func(text string) (lines string) {
		for line := range strings.Lines(text) {
			if slices.ContainsFunc(names, func(name string) bool { return strings.Contains(line, name) }) {
				lines += line
			}
		}
		return lines
	}
	firstRun := r.firstConfigured()
	earlier := []map[string]string{{}} // the first has the oldest text of every file, and each other a later one
	var untold []string
	for _, c := range r.changesAfter(r.try.record, firstRun) {
		name := r.files.Path(c.file)
		if !c.sure || firstRun == 0 || r.isCopied() || r.isScratch(c.file) || layout.IsGits(name) ||
			!r.files.Stat(c.file).IsRegular() || !r.try.seenAt(name).Opened {
			continue
		}
		texts, complete := layout.Versions(name, time.Unix(0, firstRun))
		if !complete {
			untold = append(untold, readText(name))
		}
		tried := map[string]bool{mentions(readText(name)): true}
		for i, text := range texts {
			if i == 0 && text != readText(name) {
				earlier[0][name] = text
			} else if !tried[mentions(text)] {
				earlier = append(earlier, map[string]string{name: text})
			}
			tried[mentions(text)] = true
		}
	}
	for _, files := range earlier {
		r.findOldDefaults(ctx, have, names, files)
	}
	for _, name := range names {
		if !r.wasDefault[name] && untold != nil && len(r.declarations(name)) > 0 &&
			(!r.hasPlainDefault(name) || strings.Contains(strings.Join(untold, "\n"), name)) {
			r.undecided = append(r.undecided, name)
		}
	}
}

// findOldDefaults takes back those of some choices that are defaults if some sources have other texts.
func (r *firstRun) findOldDefaults(ctx context.Context, have cache, names []string, files map[string]string) {
	if len(files) == 0 {
		return
	}
	job := r.jobWith(have, r.answersAndChoices(names...))
	maps.Copy(job.Files, files)
	made, err := r.configure(ctx, job)
	if err != nil || made.result == nil {
		return
	}
	defaults := readCache(made.result.Locate(r.file)) // which CMake also writes if it misses a source of that time
	for _, name := range names {
		if defaults[name].line == have[name].line {
			r.entries[name], r.wasDefault[name] = state.Entry{Signature: signText(have[name].line)}, true
		}
	}
}

// askInitialFlags is for flags that CMake has joined from a variable such as CFLAGS and a toolchain's own. They pass
// for a choice, but their second part is a default.
func (r *firstRun) askInitialFlags(ctx context.Context, have cache) {
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(have)), func(name string) bool {
		_, kind, isFlags := strings.Cut(name, "_FLAGS")
		return !isFlags || !r.isChosen(name, have[name]) || !strings.Contains(r.text(), "_FLAGS"+kind+"_INIT")
	})
	if len(names) == 0 {
		return
	}
	defaults, _ := r.ask(ctx, have, r.answersAndChoices(names...))
	for _, name := range names {
		key := fmt.Sprint(":part of ", signText(have[name].line))
		part := state.Entry{Signature: signText(defaults[name].line), Given: true}
		switch known, wasKnown := r.entries[key]; {
		case defaults[name].kind == noEntry:
		case wasKnown && known != part && defaults[name].line != have[name].line:
			r.options = append(r.options, name)
		case defaults[name].value() != "" && strings.HasSuffix(have[name].value(), defaults[name].value()):
			r.entries[key] = part
		}
	}
}
