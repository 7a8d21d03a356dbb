package ninja

// This file finds the old entries of CMake's cache.

import (
	"cmp"
	"context"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/ninja/command"
	"github.com/quarrylabs/quarry/internal/ninja/disk"
	"github.com/quarrylabs/quarry/internal/ninja/state"
	"github.com/quarrylabs/quarry/internal/ninja/view"
)

var (
	// cacheEntry matches the help, the line, and in that the name.
	cacheEntry = regexp.MustCompile(`(?m)^((?://.*\n)*)(("[^"\n]*"|[^#/\n:][^\n:]*):\w+=.*\n)`)
	// probeHelp matches what CMake's modules say of a probe's answer.
	probeHelp = regexp.MustCompile(`^//(Have |Test |CHECK_TYPE_SIZE: |Result of (?i:try_compile|try_run))`)
	// propertyEntry matches what CMake notes about other entries, and about projects.
	propertyEntry = regexp.MustCompile(`^[^=]*(-(ADVANCED|STRINGS|MODIFIED)"?:INTERNAL|:STATIC)=`)
)

const (
	commandLineHelp = "//No help, variable specified on the command line"
	// packageMark comes before the prefix of the entries that pkg_check_modules has made.
	packageMark = "__pkg_config_checked_"
)

type entryKind int

const (
	noEntry       entryKind = iota
	fixedEntry              // a tool, or certainly the user's
	optionalEntry           // the user's, or a default
	probeAnswer
	packageAnswer
	internalEntry // whatever else a project has noted, which may be a copy of an option
)

type entry struct {
	kind       entryKind
	help, line string
}

type cache map[string]entry

func readCache(name string) cache {
	entries := cache{}
	var packages []string
	for _, match := range cacheEntry.FindAllStringSubmatch(readText(name), -1) {
		entries[match[3]] = entry{help: match[1], line: match[2]}
		if prefix, is := strings.CutPrefix(match[3], packageMark); is {
			packages = append(packages, prefix+"_")
		}
	}
	for name, e := range entries {
		switch {
		case toolEntry.MatchString(e.line) && !defaultEntry.MatchString(e.line) || propertyEntry.MatchString(e.line) ||
			strings.HasPrefix(e.help, commandLineHelp):
			e.kind = fixedEntry
		case optionEntry.MatchString(e.line):
			e.kind = optionalEntry
		case probeHelp.MatchString(e.help):
			e.kind = probeAnswer
		case command.HasAnyPrefix(name, packages...):
			e.kind = packageAnswer
		default:
			e.kind = internalEntry
		}
		entries[name] = e
	}
	return entries
}

// jobWith returns the generator's try with some of the entries for its cache.
func (r *firstRun) jobWith(entries cache, keep func(name string, e entry) bool) view.Job {
	var text strings.Builder
	for _, name := range slices.Sorted(maps.Keys(entries)) {
		if e := entries[name]; e.kind == fixedEntry && !isOrphan(name, entries, keep) || keep(name, e) {
			text.WriteString(e.help + e.line)
		}
	}
	job := r.try.job
	job.Files = maps.Clone(job.Files)
	job.Files[r.file] = text.String()
	return job
}

// isOrphan reports whether an entry is a property of one that goes. CMake would make that anew, with no value.
func isOrphan(name string, entries cache, keep func(string, entry) bool) bool {
	owner := name[:max(strings.LastIndex(name, "-"), 0)]
	e, exists := entries[owner]
	return exists && e.kind != fixedEntry && !keep(owner, e)
}

// askCMake learns the defaults from a run without options, and the answers from one without answers.
func (r *firstRun) askCMake(ctx context.Context) {
	r.file = r.pathOf(cmakeCache)
	have := readCache(r.file)
	ask := func(keep func(string, entry) bool) (cache, *configuration) {
		made := r.run(ctx, r.jobWith(have, keep))
		if made == nil {
			return nil, nil
		}
		return readCache(made.result.Locate(r.file)), made
	}
	defaults, plain := ask(func(_ string, e entry) bool { return e.kind == probeAnswer })
	answers, probed := ask(func(_ string, e entry) bool { return e.kind == optionalEntry })
	if plain == nil || probed == nil {
		return
	}
	changes := r.changesAfter(r.looks, disk.Born(r.runner.Path("CMakeFiles")))
	for _, name := range slices.Sorted(maps.Keys(have)) {
		fresh, made := answers[name], probed
		if have[name].kind == optionalEntry {
			fresh, made = defaults[name], plain
		}
		// A run that fails may not have come to an entry.
		if have[name].kind != fixedEntry && (made.isWhole() || fresh.kind != noEntry) {
			r.judgeEntry(name, have[name], fresh, changes)
		}
	}
	if r.old != nil || r.odd != nil {
		// A project may ask only while an option has no value, or keep one of the user's among its own entries.
		others, made := ask(func(name string, e entry) bool {
			return (e.kind == optionalEntry || e.kind == internalEntry) && r.entries[name].Given ||
				slices.Contains(r.options, name)
		})
		agrees := func(name string) bool { return others[name].line == have[name].line }
		r.old, r.odd = slices.DeleteFunc(r.old, agrees), slices.DeleteFunc(r.odd, agrees)
		if !probed.isWhole() && (made == nil || !made.isWhole()) {
			r.failed = probed
		}
		for name, e := range others {
			answers[name] = cmp.Or(answers[name], e)
		}
	}
	r.options, _ = r.ifTheyMatter(ctx, r.options, have, defaults)
	r.odd, _ = r.ifTheyMatter(ctx, r.odd, have, answers)
	r.old, r.mended = r.ifTheyMatter(ctx, r.old, have, answers)
}

// judgeEntry takes the changes since CMake's first run, which are all that tells of an answer that was never compared.
func (r *firstRun) judgeEntry(name string, have, fresh entry, changes []change) {
	known, own := r.entries[name], state.Entry{Signature: signText(have.line)}
	given := state.Entry{Signature: own.Signature, Given: true}
	isAnswer := have.kind == probeAnswer || have.kind == packageAnswer
	if isAnswer {
		given.Signature = signText(have.line + fresh.line)
	}
	isCause := func(c change) bool {
		return have.kind == probeAnswer && c.sure || strings.HasSuffix(r.files.Name(c.file), ".pc")
	}
	switch {
	case known == given:
	case have.line == fresh.line:
		r.entries[name] = own
	case known == own && r.steady && have.kind == optionalEntry:
		r.options = append(r.options, name)
	case known == own && r.steady || isAnswer && slices.ContainsFunc(changes, isCause):
		r.entries[name], r.old = own, append(r.old, name)
	default:
		r.entries[name] = given
	}
	if isAnswer && r.entries[name].Given {
		r.odd = append(r.odd, name)
	}
}

// ifTheyMatter returns the names, and the cache with fresh entries for them, if the generator then makes other files.
func (r *firstRun) ifTheyMatter(ctx context.Context, names []string, have, fresh cache) ([]string, string) {
	if len(names) == 0 {
		return nil, ""
	}
	mended := maps.Clone(have)
	for _, name := range names {
		mended[name] = fresh[name]
	}
	job := r.jobWith(mended, func(_ string, e entry) bool { return e.kind != noEntry && e.kind != fixedEntry })
	if made, err := r.configure(ctx, job); err != nil || made.isWhole() && !r.differsFromTry(made) {
		return nil, ""
	}
	return names, job.Files[r.file]
}
