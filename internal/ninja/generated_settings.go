package ninja

// CMake and Meson are tried by a replay: a first run in an empty directory, with the recorded options and variables.
// This file finds the options, and fails the build if the user's directory has settings that may or may not be some.

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"

	"github.com/quarrylabs/quarry/internal/ninja/disk"
	"github.com/quarrylabs/quarry/internal/ninja/replay"
	"github.com/quarrylabs/quarry/internal/step"
)

// A settling is the comparison of the user's settings with those of replays in one environment.
type settling struct {
	*comparison
	env     []string
	have    replay.Settings
	options replay.Options
	replays map[string]*configuration // by their commands

	made    *configuration // the replay with the options
	fresh   replay.Settings
	files   []string // those that it makes otherwise than the user has them
	changes []change // since the last check; with none, only the user can have changed a setting
	// drifted are the settings that a second run has changed, as that of the replay does.
	drifted []string
	trusted []string // the settings that the user is known to have caused
	// otherCause says what else can have caused a setting, although no source is seen to have changed.
	otherCause string
}

// tryReplays sets c.try, or fails the build. It leaves it to its caller to ask ctx.
func (c *comparison) tryReplays(ctx context.Context) error {
	var s *settling
	have := c.generator.Read(c.pathOf)
	for _, env := range c.environments() {
		next := &settling{comparison: c, env: env, have: have, replays: map[string]*configuration{}}
		if next.findOptions(ctx); s == nil || next.isMatch() {
			s = next
		}
		if s.isMatch() {
			break
		}
	}
	c.settling, c.try, c.asBefore = s, s.made, c.isKnownEnvironment(s.env)
	if !s.made.isWhole() {
		s.explainFailure(ctx)
	} else {
		s.explainFiles(ctx)
	}
	if ctx.Err() != nil {
		return nil
	}
	return s.save(s.have)
}

func (s *settling) isMatch() bool { return s.made.isWhole() && s.files == nil }

func (s *settling) replay(ctx context.Context, options replay.Options) *configuration {
	return s.run(ctx, s.generator.Command(options))
}

func (s *settling) run(ctx context.Context, command string) *configuration {
	if s.replays[command] == nil {
		s.replays[command] = s.tryFirstRun(ctx, command, s.env)
	}
	made := s.replays[command]
	if lines := replay.WithoutUnknown(made.run.Output); !made.isWhole() && !strings.Contains(command, lines) {
		return s.run(ctx, lines+command)
	}
	return made
}

func (s *settling) settingsOf(made *configuration) replay.Settings {
	return s.generator.Read(func(name string) string { return made.locate(s.pathOf(name)) })
}

func (s *settling) use(ctx context.Context, options replay.Options) {
	s.options, s.made = options, s.replay(ctx, options)
	if s.fresh, s.files = s.settingsOf(s.made), nil; s.made.isWhole() {
		s.files = s.differing(s.made, nil, s.filesOf(s.made))
	}
}

// distance counts the settings and files that a replay has otherwise than the user.
func (s *settling) distance(ctx context.Context, options replay.Options) int {
	if s.use(ctx, options); !s.made.isWhole() {
		return math.MaxInt
	}
	return len(s.have.Differing(s.fresh)) + len(s.files)
}

func (s *settling) isNew(name string) bool {
	return s.known.Entries[name].Signature != s.have[name].Sign()
}

func (s *settling) originOf(name string) replay.Origin {
	switch {
	case slices.Contains(s.trusted, name):
		return replay.Unexplained
	case !s.isNew(name):
		return s.known.Entries[name].Origin
	case s.othersRan && !slices.Contains(s.drifted, name), s.known.Entries[name].HasValue(s.have[name].Value):
		return replay.Unknown
	}
	return replay.Regenerated
}

// findOptions takes what somebody else's run has done for the user's choice, if no source can have caused it.
func (s *settling) findOptions(ctx context.Context) {
	options := s.withUntyped(ctx, maps.Clone(s.known.Options))
	if s.known.Checked == 0 && s.generator.Sources != "" {
		if before := s.distance(ctx, options); before > 0 && s.distance(ctx, options.From(s.generator.Sources)) < before {
			options = options.From(s.generator.Sources)
		}
		// What a run in the other directory looks at is of no account.
		s.replays = map[string]*configuration{s.generator.Command(options): s.replay(ctx, options)}
	}
	s.dropOutdated(ctx, options)
	s.replay(ctx, options)
	s.findChanges()
	left := s.withoutDropped(ctx, options)
	s.findTrusted(ctx, left)
	chosen := s.vet(ctx, left, s.choose(ctx, left, s.trusted))
	// An option can have other files read, and giving a value can spare the file that it came from.
	if s.findChanges(); len(s.changes) > 0 && !s.build.options.KeepSettings {
		chosen, s.trusted, s.drifted = options, nil, nil
	}
	s.use(ctx, chosen)
}

func (s *settling) findChanges() {
	s.changes = slices.DeleteFunc(s.changesSince(s.lastCheck()), func(c change) bool { return c.indirect })
}

// withUntyped adds the new entries that only an unseen -D can have made, since no declaration has given them a type.
// A preset or a script can make such entries too, and then the replay has them.
func (s *settling) withUntyped(ctx context.Context, options replay.Options) replay.Options {
	return s.with(options, slices.DeleteFunc(slices.Collect(maps.Keys(s.have)), func(name string) bool {
		if s.have[name].Kind != replay.Given || !s.isNew(name) || s.known.Seen {
			return true
		}
		made, is := s.settingsOf(s.replay(ctx, options))[name]
		return is && made.Kind == replay.Given && options[name] == replay.Option{}
	})...)
}

// lost returns the options that give a replay a value which the user's directory lacks.
func (s *settling) lost(options replay.Options, fresh replay.Settings) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(options)), func(name string) bool {
		_, gives := fresh[name]
		_, has := s.have[name]
		return !gives || has && s.have.Agree(fresh, name)
	})
}

// withoutDropped forgets the options that the user has removed, as with cmake -U. After a refusal that may leave the
// cache as it was, if the setting had its default already.
func (s *settling) withoutDropped(ctx context.Context, options replay.Options) replay.Options {
	keeps := s.build.options.KeepSettings
	if !keeps && (!s.othersRan || len(s.changes) > 0) {
		return options
	}
	lost := slices.DeleteFunc(s.lost(options, s.settingsOf(s.replay(ctx, options))), func(name string) bool {
		_, had := s.known.Entries[name]
		_, has := s.have[name]
		return !keeps && !s.known.Refused && (has || !had)
	})
	fresh := s.settingsOf(s.replay(ctx, options.Without(lost...)))
	return options.Without(slices.DeleteFunc(lost, func(name string) bool {
		_, has := s.have[name]
		return has && !s.have.Agree(fresh, name)
	})...)
}

// findTrusted passes over what the project changes in each run. If Quarry has seen several commands, it also passes over
// all that none of them gave, since an earlier one may have had the project set that.
func (s *settling) findTrusted(ctx context.Context, options replay.Options) {
	fresh, once := s.settingsOf(s.replay(ctx, options)), s.generator.RanOnce(s.runner.Dir)
	second := sync.OnceValue(func() replay.Settings {
		return s.settingsOf(s.run(ctx, s.generator.Command(options)+" && "+s.regeneration()))
	})
	for _, name := range slices.Sorted(maps.Keys(s.have)) {
		differs := !s.have.Agree(fresh, name)
		switch {
		case !s.isNew(name) && s.have[name].Kind == replay.Answer && s.known.Entries[name].Origin == replay.Replayed:
			continue // an old answer
		case differs && s.build.options.KeepSettings:
		case len(s.changes) > 0 || !s.othersRan || !s.isNew(name) || s.known.Seen && !once:
			continue
		case differs && !once && !s.generator.Opaque && second()[name].Value != fresh[name].Value:
			if s.have.Agree(second(), name) {
				s.drifted = append(s.drifted, name)
			}
			continue
		}
		s.trusted = append(s.trusted, name)
	}
}

func (s *settling) choose(ctx context.Context, known replay.Options, candidates []string) replay.Options {
	ways := func(name string, fresh replay.Settings) []replay.Option {
		ways := s.generator.Ways(name, s.have, fresh)
		if setting := s.have[name]; ways != nil && setting.Kind == replay.Answer && s.isNew(name) &&
			s.known.Entries[name].Origin == replay.Replayed { // the user has overruled it
			ways = append(ways, replay.Option{Argument: "-D" + name + ":" + setting.Type + "=" + setting.Value})
		}
		return ways
	}
	return replay.Choose(s.have, known, candidates, ways, func(options replay.Options) (replay.Settings, bool) {
		made := s.replay(ctx, options)
		return s.settingsOf(made), made.isWhole()
	})
}

// with returns the options, changed so that some settings have the user's values, or none if the user's have none.
func (s *settling) with(options replay.Options, names ...string) replay.Options {
	options = maps.Clone(options)
	for _, name := range names {
		if _, has := s.have[name]; has {
			ways := s.generator.Ways(name, s.have, nil)
			options[name] = ways[len(ways)-1]
		} else {
			delete(options, name)
		}
	}
	return options
}

// changedIn returns the names of the options that are not those of the replay.
func (s *settling) changedIn(options replay.Options) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(options)), func(name string) bool {
		return options[name] == s.options[name]
	})
}

// explainFailure takes a replay that has not ended well. A run with the user's settings then stands in for it.
func (s *settling) explainFailure(ctx context.Context) {
	open := slices.DeleteFunc(slices.Sorted(maps.Keys(s.have)), func(name string) bool {
		return s.known.Failed != 0 && !s.isNew(name) || s.originOf(name) == replay.Unexplained
	})
	if needed := s.changedIn(s.choose(ctx, s.options, open)); len(needed) > 0 {
		s.refuseSettings(needed, "")
		return
	}
	if s.try = s.tryRegeneration(ctx, s.env); !s.try.isWhole() {
		return
	}
	if s.try.failed = s.made; s.made.obstacle == "" && !s.mayStayUnexplained() {
		s.refuseSettings(nil, "\nWithout them, the generator fails:\n"+s.made.run.Output)
	}
}

// mayStayUnexplained reports whether settings that no replay has may be the work of the user's variables.
func (s *settling) mayStayUnexplained() bool {
	return s.isUsersWork() || s.build.options.KeepSettings || s.known.Failed != 0
}

func (s *settling) isUsersWork() bool {
	return len(s.changes) == 0 && s.otherCause == "" && s.othersRan && !s.known.Refused
}

// explainFiles finds out whether settings are why the replay makes other files. Any other cause is left to compare.
func (s *settling) explainFiles(ctx context.Context) {
	var unknown, old, hidden []string
	doubtful := slices.DeleteFunc(s.lost(s.options, s.fresh), func(name string) bool {
		return s.have[name] != replay.Setting{} // the others follow
	})
	for _, name := range s.have.Differing(s.fresh) {
		_, reached := s.fresh[name]
		switch origin, isAnswer := s.originOf(name), s.have[name].Kind == replay.Answer; {
		case isAnswer && !reached && !s.generator.Opaque:
			if origin == replay.Unknown || origin == replay.Unexplained {
				hidden = append(hidden, name)
			}
		case origin == replay.Regenerated || origin == replay.Replayed && (isAnswer || s.generator.Opaque):
			old = append(old, name)
		case origin == replay.Unexplained || isAnswer:
			unknown = append(unknown, name)
		default:
			doubtful = append(doubtful, name)
		}
	}
	if name := s.findMoved(s.env); name != "" && s.files != nil {
		s.refuseAsStale(fmt.Sprintf("%s has answers from a directory in your earlier %s, which is gone. To drop them, %s.",
			s.pathOf(s.generator.Cache), name, s.generator.Advice(nil, nil, nil)))
		return
	}
	// If they make no difference, they stay in the cache, and in doubt.
	s.mended = s.replay(ctx, s.with(s.options, doubtful...))
	if !s.mended.isWhole() || s.mended != s.made && !s.makeTheSame(s.made, s.mended) {
		s.refuseSettings(doubtful, "")
		return
	}
	if s.files != nil && hidden != nil { // they may be the user's, as a dependent option is while it is not offered
		if s.mended = s.replay(ctx, s.with(s.options, slices.Concat(doubtful, hidden)...)); !s.mended.isWhole() ||
			!s.makeTheSame(s.made, s.mended) {
			unknown = append(unknown, hidden...)
		}
	}
	isUnknown := unknown != nil || s.known.Failed != 0 || s.generator.Opaque && !s.known.Matched
	if s.files == nil || s.current && !isUnknown {
		return
	}
	env := s.env
	if s.regenerated != 0 {
		env = environment()
	}
	second := s.tryRegeneration(ctx, env)
	if !second.isWhole() {
		return
	}
	s.affected = s.differing(s.made, second, s.files)
	// A setting that grows with each run keeps any from making the user's files again.
	next := s.settingsOf(second)
	grows := slices.ContainsFunc(old, func(name string) bool {
		return s.originOf(name) == replay.Regenerated && !s.have.Agree(next, name)
	})
	s.explained = slices.DeleteFunc(slices.Clone(s.affected), func(name string) bool {
		return second.locate(name) == name || !grows && s.differing(second, nil, []string{name}) != nil
	})
	switch {
	case s.affected == nil:
	case isUnknown && s.mayStayUnexplained():
		s.try, s.explained = second, nil
		s.found.Unverified = fmt.Sprintf("a first run of its generator gets other answers%s than %s has. "+
			"Build with the variables that you configured with", forSome(unknown), s.pathOf(s.generator.Cache))
	case isUnknown:
		s.refuseSettings(unknown, "")
	case len(s.explained) == 0 || (s.othersRan || s.known.Refused) && !s.generator.Opaque && s.findEarlyOptions(ctx):
	case old != nil || s.generator.Opaque:
		s.cause = s.pathOf(s.generator.Cache) + " has old answers" + forSome(old)
	default:
		s.cause = "a regeneration has left other files than a first run makes"
	}
}

// findEarlyOptions looks for options that are used above their declarations. Such a one has its value there if the user
// gave it, even as its default, and also in any second run.
func (s *settling) findEarlyOptions(ctx context.Context) (found bool) {
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(s.have)), func(name string) bool {
		return s.have[name].Kind != replay.Choice || s.options[name] != replay.Option{} || !s.have.Agree(s.fresh, name)
	})
	reproduces := func(options replay.Options) bool {
		made := s.replay(ctx, options)
		return made.isWhole() && s.differing(made, nil, s.explained) == nil
	}
	all := s.with(s.options, names...)
	if !reproduces(all) {
		return false
	}
	needed := replay.Shrink(all, names, reproduces)
	if s.build.options.KeepSettings || s.isUsersWork() && s.generator.RanOnce(s.runner.Dir) {
		s.use(ctx, needed)
		s.try, s.explained = s.made, nil
	} else {
		s.refuseSettings(s.changedIn(needed), "")
	}
	return true
}

func forSome(names []string) string {
	if len(names) == 0 {
		return ""
	}
	return " for " + listSome(names)
}

// refuseSettings is not overruled by --redo, which would have to guess.
func (s *settling) refuseSettings(names []string, more string) {
	// One that the replay lacks is more likely left from other sources.
	reached := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return s.fresh[name] == replay.Setting{} })
	names = slices.DeleteFunc(names, func(name string) bool { return slices.Contains(reached, name) })
	names = slices.Concat(reached, names)
	var values strings.Builder
	for _, name := range names {
		if value, fresh := s.have[name].Value, s.fresh[name].Value; !strings.Contains(value, "\n") {
			if fmt.Fprintf(&values, "\n  %s is '%s'", name, value); value == fresh {
				values.WriteString(", also above its declaration")
			} else if slices.Contains(reached, name) {
				fmt.Fprintf(&values, ", and would be '%s'", fresh)
				if s.options[name] != (replay.Option{}) {
					values.WriteString(" by your earlier option")
				}
			}
		}
	}
	why := "Quarry"
	if len(s.changes) > 0 {
		why = s.describeChanges(s.changes) + ", so Quarry"
	} else if s.otherCause != "" {
		why = s.otherCause + ", so Quarry"
	}
	s.refuseAsStale(fmt.Sprintf("%s has other settings%s than a fresh build directory would get. "+
		"%s cannot tell whether you chose them. To keep them, build with --keep-settings. To drop them, %s.%s%s",
		s.pathOf(s.generator.Cache), forSome(names), why, s.generator.Advice(s.have, s.options, names), &values, more))
}

func (c *comparison) refuseAsStale(cause string) {
	message := c.task.name + " is out of date, since " + cause
	c.refuse(c.task, &step.Failure{Name: Stale, Step: c.task.name, Message: message})
}

// save records the options, and the settings that the user's directory has.
func (s *settling) save(have replay.Settings) error {
	next := *s.known
	next.Options, next.Checked, next.Stamp, next.Seen = s.options, s.began, replay.Stamp(s.runner.Dir), false
	next.Entries, next.Matched, next.Failed = map[string]replay.Entry{}, next.Matched || s.isMatch(), disk.Absent
	for name, setting := range have {
		entry := replay.Entry{Signature: setting.Sign(), Origin: s.originOf(name)}
		if have.Agree(s.fresh, name) {
			entry.Origin = replay.Replayed
		} else if _, reached := s.fresh[name]; entry.Origin == replay.Unexplained && !reached && !s.made.isWhole() {
			entry.Origin = replay.Unknown
		}
		next.Entries[name] = entry
	}
	if next.Refused = len(s.failures) > 0; next.Refused {
		next.Failed = s.known.Failed
	} else if s.try != s.made {
		next.Failed = signEnvironment()
	}
	s.stampAtStart = next.Stamp
	s.generator.MarkCheck(s.runner.Dir)
	return next.Save(s.runner.Dir)
}
