package ninja

// CMake and Meson keep what their first run has found out beside the user's options, and never ask again: defaults,
// and the answers of probes and of pkg-config. The generator's try has all that, so a first run is tried as well.
//
// It always gets the same variables. So if it once agreed with what is kept, and no longer does, that is old.

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/ninja/disk"
	"github.com/quarrylabs/quarry/internal/ninja/layout"
	"github.com/quarrylabs/quarry/internal/ninja/state"
	"github.com/quarrylabs/quarry/internal/ninja/view"
	"github.com/quarrylabs/quarry/internal/step"
)

// A firstRun is the comparison of what a generator has kept with what it would find out in one environment.
type firstRun struct {
	*comparison
	env    []string
	steady bool // the entries that are known come from that environment
	looks  *state.Record

	file    string // in which the generator keeps it all
	entries map[string]state.Entry
	// These name the entries that differ, if that makes other files: for a cause, for none that is known, and options
	// whose defaults have changed.
	old, odd, options []string
	mended            string         // the file without the old entries
	failed            *configuration // an attempt that shows why there is no such file, or nil
	obstacle          string
	moved             string // a variable of env that leads to a directory which has gone, and that the user has changed

	// These are CMake's.
	wasDefault map[string]bool   // options that earlier sources gave their values
	undecided  []string          // options of which nothing tells that
	platform   map[string]string // the new texts of its files about the compilers and the system, if those are old
	spoilt     []string          // files that its first run makes otherwise
	usedEarly  string            // an option that is the cause of that, or ""
	otherTools bool              // the cache names those of another compiler
}

// firstRunIsDue passes over mere sizes and times of sources, which change with every edit if git is asked.
func (b *build) firstRunIsDue() bool {
	known := b.state.FirstRun
	if known == nil {
		return b.exists(cmakeCache) || b.exists(mesonCache)
	}
	return known.Unverified != "" && known.Environment != signEnvironment() ||
		slices.ContainsFunc(b.changesTo(&known.Record), func(c change) bool {
			return c.sure || !b.files.Within(c.file, b.checkout) && !layout.IsGits(b.files.Path(c.file))
		})
}

// compareFirstRun fails the build if a fresh build directory would find out other things, and so have other files.
func (c *comparison) compareFirstRun(ctx context.Context) (*state.FirstRun, error) {
	known := c.state.FirstRun
	if c.current && !c.firstRunIsDue() {
		return known, nil
	}
	next := &state.FirstRun{Environment: signEnvironment()}
	if known != nil {
		next.Variables, next.Entries = known.Variables, known.Entries
	}
	if !c.try.isWhole() {
		next.Found, next.Missed = slices.Clone(c.try.record.Found), slices.Clone(c.try.record.Missed)
		return next, nil
	}
	env, recorded := environment(), next.Variables.Open()
	if recorded != nil {
		env = append(slices.DeleteFunc(env, isRecordable), recorded...)
		slices.Sort(env)
	}
	run := c.tryFirstRun(ctx, env, recorded != nil)
	if suspects := run.suspects(); suspects != nil && !slices.Equal(env, environment()) {
		// The user may have configured anew, or only now have the variables of that time.
		other := c.tryFirstRun(ctx, environment(), false)
		if !slices.ContainsFunc(suspects, other.disagrees) {
			run = other
		}
	}
	recorded = slices.DeleteFunc(slices.Clone(run.env), func(variable string) bool { return !isRecordable(variable) })
	next.Record, next.Entries, next.Variables = *run.looks, run.entries, state.Seal(recorded)
	if run.obstacle != "" {
		next.Unverified = "its generator's first run cannot be tried: " + run.obstacle
	} else if run.odd != nil {
		next.Unverified = fmt.Sprintf("a first run of its generator gets other answers for %s than %s has. "+
			"Build with the variables that you configured with", listSome(run.odd), run.file)
	} else if len(run.undecided) > 0 {
		next.Unverified = run.adviseOn("may have", run.undecided)
	}
	if known != nil && run.suspects() != nil {
		run.moved = c.findMoved(run.env, &known.Record)
	}
	return next, run.refuseOld()
}

// findMoved returns the name of a variable that the user has pointed away from a directory which a record has found,
// and which is gone. Neither its old value nor its new one can then be taken for the configuration.
func (b *build) findMoved(env []string, r *state.Record) string {
	for _, variable := range env {
		name, value, _ := strings.Cut(variable, "=")
		now := filepath.SplitList(os.Getenv(name))
		for _, dir := range filepath.SplitList(value) {
			if !filepath.IsAbs(dir) || len(now) == 0 || slices.Contains(now, dir) || disk.StatOf(dir).Exists() {
				continue
			}
			if slices.ContainsFunc(r.Found, func(look state.Look) bool {
				return strings.HasPrefix(b.files.Path(look.File), filepath.Clean(dir)+"/")
			}) {
				return name
			}
		}
	}
	return ""
}

// isRecordable is true of nearly all variables, since the generator's modules may read any.
func isRecordable(variable string) bool {
	return nameOf(variable) != "TMPDIR" && !secretVariable.MatchString(variable)
}

func listSome(names []string) string { return strings.Join(names[:min(len(names), mostListed)], ", ") }

// tryFirstRun leaves it to its caller to ask ctx.
func (c *comparison) tryFirstRun(ctx context.Context, env []string, steady bool) *firstRun {
	r := &firstRun{comparison: c, env: env, steady: steady, looks: new(state.Record), entries: map[string]state.Entry{}}
	r.wasDefault = map[string]bool{}
	if known := c.state.FirstRun; known != nil {
		maps.Copy(r.entries, known.Entries)
	}
	if c.exists(cmakeCache) {
		r.askCMake(ctx)
	} else if c.exists(mesonCache) {
		r.askMeson(ctx)
	}
	return r
}

// run returns nil if the job cannot be tried.
func (r *firstRun) run(ctx context.Context, job view.Job) *configuration {
	made, err := r.configure(ctx, job)
	if err != nil {
		return nil
	}
	if r.recordGeneratorLooks(r.looks, made); made.obstacle != "" {
		r.obstacle = made.obstacle
		return nil
	}
	return made
}

func (r *firstRun) suspects() []string { return slices.Concat(r.old, r.odd, r.options) }

func (r *firstRun) disagrees(name string) bool {
	return r.obstacle != "" || r.failed != nil || r.entries[name].Given || slices.Contains(r.suspects(), name)
}

func (r *firstRun) adviseOn(has string, options []string) string {
	return fmt.Sprintf("%s %s old defaults for %s, and does not say whether you chose them. "+
		"To take the new ones, run: cmake -U%s %s. To keep one, give cmake -DNAME:STRING=VALUE.",
		r.file, has, strings.Join(options, ", "), strings.Join(options, " -U"), r.runner.Dir)
}

// refuseOld has --redo mend the answers. It leaves options and tools to the user, who may have chosen the old ones.
func (r *firstRun) refuseOld() error {
	var cause string
	switch {
	case r.moved != "":
		cause = r.file + " has answers from a directory in your earlier " + r.moved + ", which is gone. " +
			"Configure again with cmake --fresh and your options, or with meson setup --wipe."
	case r.spoilt != nil:
		cause = "a regeneration has left another " + listSome(r.spoilt) + " than CMake's first run makes"
		if name := r.usedEarly; name != "" {
			cause += fmt.Sprintf(", which lacks %s at first. Unless you gave that option, run: cmake -U%[1]s %s. "+
				"To keep it, give cmake -D%[1]s:STRING=VALUE.", name, r.runner.Dir)
		} else {
			cause += ". Configure again with cmake --fresh, and your options."
		}
	case r.otherTools:
		cause = r.file + " has the tools of another compiler than a fresh build directory would use. " +
			"Configure again with cmake --fresh, and your options."
	case r.options != nil:
		cause = r.adviseOn("has", r.options)
	case r.old == nil:
		return nil
	case r.failed != nil:
		cause = fmt.Sprintf("%s has old answers for %s, and its generator fails without them.\n%s",
			r.file, listSome(r.old), r.failed.run.Output)
	default:
		return r.refuseOrMend(r.file + " has old answers for " + listSome(r.old))
	}
	message := r.task.name + " is out of date, since " + cause
	r.refuse(r.task, &step.Failure{Name: Stale, Step: r.task.name, Message: message})
	return nil
}

func (r *firstRun) refuseOrMend(cause string) (err error) {
	if r.refuseManifest(cause, ""); !r.rerun {
		return nil
	}
	files := map[string]string{r.file: r.mended}
	maps.Copy(files, r.platform)
	for name, text := range files {
		if id, staged := r.locate(name), r.temporaryName(); text != "" {
			r.try.staged[id], r.swaps = staged, append(r.swaps, &state.Write{File: id})
			err = errors.Join(err, os.WriteFile(staged, []byte(text), 0o666))
		}
	}
	return err
}

func (c *comparison) differsIn(other *configuration, read func(*configuration) string) bool {
	first, later := read(other), read(c.try)
	return first != later && (c.again() == nil || !differsByChance(first, later, read(c.again())))
}

// differsFromTry reports whether another attempt has made other commands or configured files.
func (c *comparison) differsFromTry(other *configuration) bool {
	writes := slices.Concat(c.try.record.Wrote, other.record.Wrote)
	return c.differsIn(other, c.commandsMade) || slices.ContainsFunc(writes, func(w state.Write) bool {
		// Probes leave their programs and sources, which a later run does not write again.
		isProbes := c.try.record.Write(w.File) == nil &&
			(c.files.Stat(w.File).Exists() || strings.Contains(c.files.Path(w.File), "/CMakeFiles/"))
		return c.isConfigured(w.File) && !isProbes && c.differsIn(other, func(made *configuration) string {
			return describeFile(made.result.Locate(c.files.Path(w.File)))
		})
	})
}
