package ninja

// This file finds the old entries of CMake's cache.

import (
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
	// settingEntry matches CMake's own options, such as flags, to which a project or a toolchain may give defaults.
	settingEntry = regexp.MustCompile(`^CMAKE_\w+:(BOOL|STRING|PATH)=`)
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

func (e entry) value() string {
	_, value, _ := strings.Cut(strings.TrimSpace(e.line), "=")
	return value
}

// mayComeFrom reports whether an entry's value holds another's, as a directory below a prefix does.
func (e entry) mayComeFrom(others cache) bool {
	for _, other := range others {
		if value, part := e.value(), other.value(); part != "" && part != value && strings.Contains(value, part) {
			return true
		}
	}
	return false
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
		isTool := toolEntry.MatchString(e.line) && !defaultEntry.MatchString(e.line) &&
			(!settingEntry.MatchString(e.line) || strings.Contains(name, "_COMPILER"))
		switch {
		case isTool || propertyEntry.MatchString(e.line) || strings.HasPrefix(e.help, commandLineHelp):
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
	job.Files, job.Env = maps.Clone(job.Files), r.env
	job.Files[r.file] = text.String()
	return job
}

// isOrphan reports whether an entry is a property of one that goes. CMake would make that anew, with no value.
func isOrphan(name string, entries cache, keep func(string, entry) bool) bool {
	owner := name[:max(strings.LastIndex(name, "-"), 0)]
	e, exists := entries[owner]
	return exists && e.kind != fixedEntry && !keep(owner, e)
}

// ask returns the cache of a run that begins with some of the user's entries, or nil if that cannot be tried.
func (r *firstRun) ask(ctx context.Context, have cache, keep func(string, entry) bool) (cache, *configuration) {
	r.obstacle = ""
	made := r.run(ctx, r.jobWith(have, keep))
	if made == nil {
		return nil, nil
	}
	return readCache(made.result.Locate(r.file)), made
}

// askCMake compares the cache with that of a run which has only the user's choices.
func (r *firstRun) askCMake(ctx context.Context) {
	r.file = r.pathOf(cmakeCache)
	have := readCache(r.file)
	r.forgetEarlierChoices(have)
	r.findChoices(ctx, have)
	r.askEntries(ctx, have)
	if r.obstacle == "" {
		r.askInitialFlags(ctx, have)
		r.askPlatform(ctx, have)
	}
	if r.suspects() == nil {
		r.askSecondRun(ctx, have)
	}
	for _, name := range r.undecided {
		r.entries[name] = undecided(have[name])
	}
}

func (r *firstRun) askEntries(ctx context.Context, have cache) {
	fresh, made := r.ask(ctx, have, func(name string, e entry) bool {
		return e.kind != internalEntry && r.isChosen(name, e)
	})
	if made == nil {
		return
	}
	// Any edit of what every run reads would be a weak reason to call an answer old.
	changes := slices.DeleteFunc(r.changesAfter(r.looks, disk.Born(r.runner.Path("CMakeFiles"))), func(c change) bool {
		return r.try.seenAt(r.files.Path(c.file)).First.Exists() || !made.seenAt(r.files.Path(c.file)).Opened
	})
	for _, name := range slices.Sorted(maps.Keys(have)) {
		// A run that fails may not have come to an entry.
		if have[name].kind != fixedEntry && (made.isWhole() || fresh[name].kind != noEntry) {
			r.judgeEntry(name, have[name], fresh[name], changes)
		}
	}
	if r.suspects() != nil { // a project may keep an option of the user's among its own entries
		others, again := r.ask(ctx, have, r.isChosen)
		for _, names := range []*[]string{&r.old, &r.odd, &r.options} {
			*names = slices.DeleteFunc(*names, func(name string) bool { return others[name].line == have[name].line })
		}
		if !made.isWhole() && (again == nil || !again.isWhole()) {
			r.failed = made
		}
	}
	r.options, _ = r.ifTheyMatter(ctx, r.options, have, fresh)
	r.odd, _ = r.ifTheyMatter(ctx, r.odd, have, fresh)
	r.old, r.mended = r.ifTheyMatter(ctx, r.old, have, fresh)
}

// judgeEntry takes the changes since CMake's first run, which are all that tells of an answer that was never compared.
func (r *firstRun) judgeEntry(name string, have, fresh entry, changes []change) {
	known, wasKnown := r.entries[name]
	own, given := state.Entry{Signature: signText(have.line)}, chosen(have)
	isAnswer := have.kind == probeAnswer || have.kind == packageAnswer
	if isAnswer {
		given.Signature = signText(have.line + "\x00" + fresh.line)
	}
	agreed := wasKnown && !known.Given && r.steady || r.wasDefault[name]
	isCause := func(c change) bool {
		return have.kind == probeAnswer && c.sure || strings.HasSuffix(r.files.Name(c.file), ".pc")
	}
	switch {
	case known == given || known == chosen(have):
	case have.line == fresh.line:
		r.entries[name] = own
	case agreed && known == own && have.kind == optionalEntry:
		r.options = append(r.options, name)
	case agreed && known.Signature == signText(fresh.line) && have.kind != packageAnswer: // only the user's has changed
		r.entries[name] = chosen(have)
	case agreed && (known == own || have.kind == internalEntry) || isAnswer && slices.ContainsFunc(changes, isCause):
		r.entries[name], r.old = own, append(r.old, name)
	default:
		r.entries[name] = given
	}
	if isAnswer && r.entries[name] == given {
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
	job.Env = r.try.job.Env
	if made, err := r.configure(ctx, job); err != nil || made.isWhole() && !r.differsFromTry(made) {
		return nil, ""
	}
	return names, job.Files[r.file]
}
