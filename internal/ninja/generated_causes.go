package ninja

// A value that no replay gets, while no source is seen to have changed, is most likely the user's. This file finds the
// other things that can have caused it in CMake's cache: the clock, an earlier run with other options, a file's status,
// and a file that has gone from a directory whose entries always come and go.
// See journal/bugs/values-that-pass-for-choices.md.

import (
	"context"
	"maps"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/quarrylabs/quarry/internal/lazy"
	"github.com/quarrylabs/quarry/internal/ninja/disk"
	"github.com/quarrylabs/quarry/internal/ninja/replay"
	"github.com/quarrylabs/quarry/internal/ninja/state"
	"github.com/quarrylabs/quarry/internal/step"
)

// stoppedClock has CMake's string(TIMESTAMP) give a time of which no part is likely to be today's.
const stoppedClock = "export SOURCE_DATE_EPOCH=951868799\n"

// toolsOwn matches what CMake, git and ccache look for in a home, or above a project.
var toolsOwn = lazy.Regexp(`/(HEAD|\.git|\.cmake|\.config|\.cache|\.ccache)$`)

// words matches all that can differ between two times in one format.
var words = lazy.Regexp(`[[:alnum:] ]+`)

// vet takes the options that have been chosen in addition to the known ones. It drops those whose values the project can
// have left, and gives a Default to those that can be a time.
func (s *settling) vet(ctx context.Context, known, chosen replay.Options) replay.Options {
	if s.generator.Opaque || s.build.options.KeepSettings {
		return chosen
	}
	vetted := maps.Clone(chosen)
	changed, changedOnce, ranOnce := s.generator.SinceCheck(s.runner.Dir, s.ended)
	scripts := sync.OnceValue(func() replay.Scripts {
		read := slices.Collect(maps.Keys(s.replay(ctx, chosen).seen.Files))
		for _, name := range s.generatorInputs() { // the manifest lists the scripts of the last run
			read = append(read, s.pathOf(name))
		}
		return replay.ReadScripts(s.have, read, ranOnce)
	})
	for _, name := range slices.Sorted(maps.Keys(chosen)) {
		option, value := chosen[name], s.have[name].Value
		if option == known[name] {
			continue
		}
		bare := s.replay(ctx, chosen.Without(name))
		usual, reached := s.settingsOf(bare)[name]
		gone := s.mayHaveGone(bare, value, scripts)
		script := slices.IndexFunc(gone, replay.IsScript)
		// What set it may be behind an option that is off. CMake heeds some settings of its own with no declaration.
		isLeft := !reached && bare.isWhole() && !strings.HasPrefix(name, "CMAKE_")
		switch {
		case !changedOnce && (isLeft || scripts().MayGive(name, value)):
			s.otherCause = "CMake has run more than once since the last build"
		case !ranOnce && script >= 0: // it may have set anything, and its removal has had CMake run again
			s.otherCause = gone[script] + " may have been removed"
		case len(gone) > 0 && scripts().MayGive(name, value):
			s.otherCause = gone[0] + " may have been there, or held other files"
		case len(s.changesSince(changed)) > 0 && scripts().MayGive(name, value):
			s.otherCause = s.describeChanges(s.changesSince(changed))
		default:
			option.Default = s.defaultWithATime(ctx, chosen, name, usual)
			vetted[name] = option
			continue
		}
		if delete(vetted, name); known[name] != (replay.Option{}) {
			vetted[name] = known[name]
		}
		s.trusted = slices.DeleteFunc(s.trusted, func(other string) bool { return other == name })
	}
	return vetted
}

// defaultWithATime returns "" unless the user's value may be what the usual one was at another time.
func (s *settling) defaultWithATime(ctx context.Context, options replay.Options, name string, usual replay.Setting) string {
	if usual.Type == "BOOL" || usual.Value == "" ||
		words().ReplaceAllString(usual.Value, "") != words().ReplaceAllString(s.have[name].Value, "") {
		return ""
	}
	timeless, made := s.timelessDefault(ctx, options, name)
	isDate := func(program string) bool { return path.Base(program) == "date" } // whose clock does not stand
	if timeless == usual.Value && (!slices.ContainsFunc(made.seen.Programs, isDate) || !strings.ContainsAny(timeless, "0123456789")) {
		return ""
	}
	return timeless
}

// timelessDefault returns the value that a setting gets without its option while the clock stands, and that replay.
func (s *settling) timelessDefault(ctx context.Context, options replay.Options, name string) (string, *configuration) {
	made := s.run(ctx, stoppedClock+s.generator.Command(options.Without(name)))
	return s.settingsOf(made)[name].Value, made
}

// dropOutdated removes each option that may be an old default with a time in it, once the rest of that default changes.
func (s *settling) dropOutdated(ctx context.Context, options replay.Options) {
	for _, name := range slices.Sorted(maps.Keys(options)) {
		old := options[name].Default
		if old == "" {
			continue
		}
		now, made := s.timelessDefault(ctx, options, name)
		if now != old && (made.again() == nil || !differsByChance(old, now, s.settingsOf(made.again())[name].Value)) {
			delete(options, name)
		}
	}
}

// mayHaveGone returns what a replay misses or lists in the directories that have changed, and that changesAfter passes
// over. The places in which CMake looks for any program or package count only against a path there that has gone.
func (s *settling) mayHaveGone(made *configuration, value string, scripts func() replay.Scripts) (gone []string) {
	files, looks, since := s.build.files, new(state.Record), s.lastCheck()
	s.recordGeneratorLooks(looks, made)
	prefixes := strings.Split(s.have["CMAKE_INSTALL_PREFIX"].Value+";"+s.have["CMAKE_PREFIX_PATH"].Value, ";")
	for _, variable := range s.env {
		if name, list, _ := strings.Cut(variable, "="); strings.HasSuffix(name, "PATH") {
			for _, dir := range filepath.SplitList(list) {
				prefixes = append(prefixes, path.Clean(dir), strings.TrimSuffix(path.Clean(dir), "/bin"))
			}
		}
	}
	isOldAnswer := !slices.Contains(prefixes, value) && !disk.StatOf(value).Exists()
	add := func(id, dir disk.ID) {
		name := files.Path(id)
		if files.Stat(dir).Modified <= since || s.isScratch(dir) || askedUnbidden().MatchString(name) {
			return
		}
		isSearched := toolsOwn().MatchString(name) || slices.ContainsFunc(prefixes, func(prefix string) bool {
			return step.Within(prefix, name) && id != dir || prefix == files.Path(dir)
		})
		if !isSearched || isOldAnswer && step.Within(value, name) || !toolsOwn().MatchString(name) && scripts().Name(name) {
			gone = append(gone, name)
		}
	}
	for _, id := range looks.Missed {
		add(id, files.Parent(id))
	}
	for _, look := range looks.Found {
		if look.Sight == disk.Listed {
			add(look.File, look.File)
		}
	}
	slices.Sort(gone)
	return gone
}
