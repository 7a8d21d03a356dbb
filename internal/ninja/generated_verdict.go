package ninja

// The generator is an edge under rules 3 to 7. In doubt it is tried. Other configured files are swapped in, and other
// commands fail the build.
//
// Unlike an edge, it has run unseen, in surroundings that are part of the configuration. So a difference counts only if
// something has changed that could have caused it. Any other is odd: the file stays, and the manifest is listed.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/quarrylabs/quarry/internal/lazy"
	"github.com/quarrylabs/quarry/internal/ninja/disk"
	"github.com/quarrylabs/quarry/internal/ninja/manifest"
	"github.com/quarrylabs/quarry/internal/ninja/replay"
	"github.com/quarrylabs/quarry/internal/ninja/state"
	"github.com/quarrylabs/quarry/internal/step"
)

// errRegenerate ends a build whose generator --redo must run first.
var errRegenerate = errors.New("the generator must run")

// maxRedone bounds the runs of the generator for --redo. The first may leave files that the second must not find.
const maxRedone = 2

// runEnders are written as a run of CMake or Meson ends, after the manifest.
var runEnders = []string{"CMakeFiles/cmake.check_cache", "meson-logs/meson-log.txt"}

var testRunner = lazy.Regexp(`\b(ctest|meson test)( |$)`)

// A comparison is that of the generator's try with the user's disk.
type comparison struct {
	*build
	task *task
	try  *configuration
	// old is the last record, if it vouches for anything. It is current if the generator has not run since.
	old      *state.Record
	current  bool
	changes  []change // since the generator ran, or since a current record
	cause    string   // those, in words
	asBefore bool     // the tries have the environment of the last record's, as far as it matters
	ended    int64    // when its last run did

	began int64 // when this comparison did

	generator *replay.Generator // nil unless it is CMake or Meson
	known     *replay.Record
	othersRan bool // somebody else has run it, or changed its settings, since the last check
	settling  *settling
	// affected are the files that a regeneration makes otherwise than the replay. Of those, it makes the explained ones
	// as the user has them. When they are swapped, so are the settings, for those of mended.
	affected, explained []string
	mended              *configuration

	inPlace func() *configuration // a regeneration that finds all files, made once it is wanted

	found state.Findings
	swaps []*state.Write
	rerun bool // --redo has the generator run
	// swapsManifest says that the try's takes the place of the user's.
	swapsManifest bool
	// endangered are the files that this run may overwrite.
	endangered []disk.ID
}

// manifestTask stands for the generator in what the user is told.
func (b *build) manifestTask() *task {
	edge := b.graph.Node(b.options.File).Producer
	return &task{Edge: edge, name: edge.Name()}
}

// checkGenerator brings state.Generator up to date, or fails the build. If it has tried, files may have new makers.
func (b *build) checkGenerator(ctx context.Context) (tried bool, err error) {
	tasks := b.generatorTasks()
	if len(tasks) == 0 {
		return false, nil
	}
	c := b.newComparison(tasks[len(tasks)-1])
	stamp := max(b.statOf(b.options.File).Modified, b.statOf(tasks[len(tasks)-1].name).Modified)
	command := uint64(signText(b.options.File))
	if old := b.state.Generator; old != nil && old.Command != 0 {
		c.old, c.current = old, old.Logged == stamp && old.Command == command && !c.othersRan
	}
	defer b.closeConfigurations()
	if c.current {
		if c.changes = b.changesTo(c.old); len(c.changes) == 0 && c.stillHolds() {
			return false, c.noteCheck()
		}
	}
	b.explain(c.task, strings.TrimSuffix("is tried, to learn which files it makes: "+b.describeChanges(c.changes), ": "))
	b.redatesManifest = true
	_ = state.MakeKey() // before anything looks at the user's home; without a key no variables are recorded
	for _, name := range append(slices.Clone(runEnders), c.options.File) {
		c.ended = max(c.ended, stamp, c.statOf(name).Modified)
	}
	if c.generator != nil {
		err = c.tryReplays(ctx)
	} else {
		env := c.environments()[0]
		c.try, c.asBefore = c.tryRegeneration(ctx, env), c.isKnownEnvironment(env)
	}
	if err = cmp.Or(ctx.Err(), err); err != nil || len(b.failures) > 0 {
		return true, err
	}
	r := c.try.record
	r.Command, r.Logged, r.Committed = command, stamp, time.Now().UnixNano()
	c.prepare(ctx)
	if c.compare(); len(b.failures) == 0 {
		c.recordEnvironment(ctx)
	}
	if c.rerun {
		c.endangered = c.filesAtRisk()
	}
	if err = ctx.Err(); err != nil || len(b.failures) > 0 {
		return true, err // the old record stays, and holds again if the user takes the change back
	}
	if err := c.swapFiles(); err != nil {
		return true, err
	}
	if old := b.state.Generator; old != nil && r.Unverified == "" {
		old.Wrote = slices.DeleteFunc(old.Wrote, func(w state.Write) bool { return b.isSetting(w.File) })
		b.addOrphans(old, r)
	}
	if b.state.Generator, b.state.Findings, b.state.FirstRun, b.state.Changed = r, c.found, nil, true; c.rerun {
		r.Logged = 0
		return true, errRegenerate
	} else if c.swapsManifest {
		return true, errReload
	}
	return true, nil
}

// newComparison takes the last of the generator's edges.
func (b *build) newComparison(last *task) *comparison {
	c := &comparison{build: b, task: b.manifestTask(), began: disk.CoarseNow(), known: new(replay.Record)}
	c.found = state.Findings{Odd: map[string]state.Odd{}, Stale: map[string]state.Stale{}}
	if c.generator = replay.Find(b.runner.Dir, last.command()); c.generator == nil {
		return c
	}
	var err error
	if c.known, err = c.generator.Load(b.runner.Dir); err != nil {
		b.noteOnce(fmt.Sprintf("warning: %v; going on without it", err))
	}
	c.othersRan = c.known.Stamp != b.stampAtStart || b.state.FirstRun != nil
	if known := &b.state.Findings; b.state.FirstRun != nil { // release 0.9 compared with other runs
		if known.Odd = nil; known.Sufficient != nil {
			known.Sufficient = b.state.FirstRun.Variables
		}
	} else if c.known.Checked == 0 {
		known.Odd, known.Sufficient, known.Environment = nil, nil, disk.Absent
	}
	return c
}

// stillHolds reports whether the last check does, given that the generator would see nothing else.
func (c *comparison) stillHolds() bool {
	known, present := c.state.Findings, signEnvironment()
	return c.generatedFilesHold(c.old) && !c.options.KeepSettings && !c.known.Refused &&
		(c.known.Failed == 0 || c.known.Failed == present) &&
		(!known.DoubtsEnvironment() || known.Sufficient.Open() != nil || known.Environment == present)
}

// noteCheck records that no change so far has reached the settings, so that none is in the way of a new option.
// That option may have files read of which the record knows nothing.
func (c *comparison) noteCheck() error {
	if c.generator == nil {
		return nil
	}
	c.known.Checked = c.began
	return c.known.Save(c.runner.Dir)
}

func (b *build) generatedFilesHold(r *state.Record) bool {
	return !slices.ContainsFunc(r.Wrote, func(w state.Write) bool {
		now := b.files.Sign(w.File, disk.Bytes)
		if stale, is := b.state.Findings.Stale[b.files.Path(w.File)]; is { // one among the sources may stay so
			return stale.Signature != now || b.files.Within(w.File, b.dir) && !stale.Fixture || b.options.Redo
		}
		return now != w.After && b.isConfigured(w.File) && !b.isAsAnEdgeLeft(w.File)
	})
}

// isConfigured reports whether a file that the generator writes must be as it would write it now.
func (b *build) isConfigured(id disk.ID) bool {
	for edge := range b.generators {
		if !edge.Phony && (b.locate(edge.Name()) == id || b.locate(edge.Depfile()) == id) { // a stamp, or its own inputs
			return false
		}
	}
	return !b.isNote(id) &&
		!slices.ContainsFunc(b.makersOf(id), func(m *task) bool { return m.Edge != nil && m.declares(id) })
}

func (b *build) isAsAnEdgeLeft(id disk.ID) bool {
	return slices.ContainsFunc(b.makersOf(id), func(m *task) bool {
		w := m.record.Write(id)
		return (m.Edge != nil || m.foreign) && w != nil && w.After == b.files.Sign(id, disk.Bytes)
	})
}

// prepare completes the try's record, and finds what has changed since a run that nobody saw.
func (c *comparison) prepare(ctx context.Context) {
	r, inPlace := c.try.record, c.try.job
	inPlace.Text, inPlace.Hide, inPlace.Files = c.regeneration(), []string{c.runner.Path(state.Dir)}, nil
	if c.recordGeneratorLooks(r, c.try); !c.try.isWhole() {
		r.Wrote, c.found.Unverified = nil, c.try.trouble()
		c.keepGeneratorLooks(r, c.old)
	} else if c.try.failed != nil {
		c.found.Unverified = c.try.failed.trouble()
		c.recordGeneratorLooks(r, c.try.failed)
		c.state.Findings.Unverified, c.kept = c.found.Unverified, nil // what it has fetched is now a setting
	}
	if s := c.settling; s != nil && s.made != c.try && s.made.isWhole() {
		c.recordGeneratorLooks(r, s.made)
	}
	if !c.try.isWhole() || slices.Equal(c.try.job.Hide, inPlace.Hide) && c.try.failed != nil || !c.layout.Separate {
		r.Unverified = "its files are not known" // so none is taken for a leftover
	}
	if !c.current && !c.isCopied() {
		c.changes = c.changesAfter(r, max(r.Logged, c.statOf(c.options.File).Modified))
	}
	c.inPlace = sync.OnceValue(func() *configuration { return c.configure(ctx, inPlace) })
}

// isCopied reports whether the build directory has been copied with its sources, which leaves them in no order.
func (c *comparison) isCopied() bool {
	return disk.Born(c.runner.Path(c.options.File)) > c.statOf(c.options.File).Modified
}

func (c *comparison) compare() {
	if failed := cmp.Or(c.try.failed, c.try); !failed.isWhole() {
		unchecked := slices.DeleteFunc(slices.Clone(c.changes), func(change change) bool {
			name := c.files.Path(change.file)
			if c.try.isWhole() {
				return !change.sure || !failed.seenAt(name).Opened || c.try.seenAt(name).Opened
			}
			// It worked for the user, so any change since may be why it fails.
			return !change.sure && (c.current || failed.obstacle != "" || c.isSurroundings(change.file))
		})
		if len(unchecked) > 0 {
			c.refuseManifest(c.describeChanges(unchecked)+", and "+failed.trouble(), failed.run.Output)
		}
	}
	if !c.try.isWhole() || len(c.failures) > 0 {
		return
	}
	c.compareFiles()
	name := c.pathOf(c.options.File)
	if have, made := c.textOf(nil, name), c.textOf(c.try, name); have == made ||
		!c.differsForCause(name, signText(made), func() bool { return c.cause != "" }) {
		return
	}
	c.swapsManifest = slices.Contains(c.explained, name) && c.canExchange() && (c.options.Redo || c.makesNoMoreDue())
	if !c.swapsManifest {
		var advice string
		if !c.asBefore && c.regenerated == 0 {
			advice = "If you configured with variables that this build lacks, set them first."
		}
		c.refuseManifest(c.cause+", and its generator now writes other commands", advice)
	}
}

// makesNoMoreDue reports whether the try's manifest differs from the user's only in edges that ninja would run anyway.
func (c *comparison) makesNoMoreDue() bool {
	graph, err := c.graphOf(c.try)
	return err == nil && !slices.ContainsFunc(graph.Edges, func(made *manifest.Edge) bool {
		node := c.graph.Nodes[made.Name()]
		if made.Phony || describeEdge(made) == "" {
			return false
		} else if node == nil || node.Producer == nil {
			return true
		}
		return describeEdge(node.Producer) != describeEdge(made) && (!c.runner.Outdated(node.Producer, c.logs) ||
			!slices.Equal(sortedPaths(node.Producer.AllOutputs()), sortedPaths(made.AllOutputs())))
	})
}

// refuseManifest fails the build, unless --redo has the generator run.
func (c *comparison) refuseManifest(cause, output string) {
	if c.rerun = c.options.Redo && c.redone < maxRedone; c.rerun {
		return
	}
	message := fmt.Sprintf("%s is out of date, since %s. With --redo, the generator is run.", c.task.name, cause)
	if output != "" {
		message += "\n" + output
	}
	c.refuse(c.task, &step.Failure{Name: Stale, Step: c.task.name, Message: message})
}

// differsForCause reports whether a change is why the try has made another text than the user has.
func (c *comparison) differsForCause(name string, made disk.Signature, hasCause func() bool) bool {
	odd, wasOdd := c.state.Findings.Odd[name]
	switch {
	case slices.Contains(c.explained, name):
		return true
	case wasOdd && odd.Made == made && c.current:
	case c.isChance(c.try, name, c.textOf(nil, name), len(c.changes) > 0):
		return false
	case wasOdd && odd.Made == made || !hasCause():
		odd = state.Odd{Made: made}
	default:
		return true
	}
	c.found.Odd[name] = odd
	return false
}

// compareFiles goes over them again if the age of one has shown a change, since others may be made from that one.
func (c *comparison) compareFiles() {
	writes := c.try.record.Wrote
	made, older := slices.Clone(writes), ""
	c.cause = cmp.Or(c.cause, c.describeChanges(c.changes))
	for _, id := range c.leftovers() {
		if name := c.files.Path(id); !c.current && c.try.seen.Files[name] != nil {
			c.cause = cmp.Or(c.cause, name+" is left from an earlier configuration")
		}
	}
	for i := range writes {
		older = cmp.Or(older, c.compareFile(&writes[i]))
	}
	if c.cause == "" && older != "" {
		c.cause = older
		for i, w := range made {
			if _, isOdd := c.found.Odd[c.files.Path(w.File)]; isOdd {
				delete(c.found.Odd, c.files.Path(w.File))
				writes[i] = w
				c.compareFile(&writes[i])
			}
		}
	}
}

// compareFile decides what becomes of a file of the try's. It returns the change that has outdated it, or "".
func (c *comparison) compareFile(w *state.Write) (cause string) {
	id, staged := w.File, c.try.staged[w.File]
	name, now, stat := c.files.Path(id), c.files.Sign(id, disk.Bytes), c.files.Stat(id)
	earlier, wasStale := c.state.Findings.Stale[name]
	wasStale = wasStale && earlier.Signature == now
	last, isDir := c.old.Write(id), disk.StatOf(staged).IsDir()
	switch {
	case now == w.After || !c.isConfigured(id) || isDir && stat.IsDir():
		w.After = now
		return ""
	case c.try.addsTo(name): // so its file is not a fresh directory's either
		c.found.Odd[name], w.After = state.Odd{Made: w.After + now}, now
		return ""
	case c.isAsAnEdgeLeft(id) && last != nil && last.After == w.After:
		return ""
	case !stat.Exists() && c.files.Within(id, c.dir) && (isDir || last != nil && !wasStale && c.asBefore) &&
		c.canExchange():
		c.swaps = append(c.swaps, w) // nothing is lost, and ninja would run all that needs it
		return ""
	case describeFile(name) == c.textOf(c.try, name): // the user's umask, or a mode that comes from a template
		if c.isScratch(id) && (len(c.changes) > 0 || last != nil && last.After != now) && c.canExchange() {
			c.swaps = append(c.swaps, w)
		} else {
			w.After = now
		}
		return ""
	}
	edit := c.isEdit(id)
	if slices.Contains(c.explained, name) {
		cause = c.cause
	}
	if wasStale {
		cause, edit = earlier.Cause, earlier.Cause == "" && !c.isAsAnEdgeLeft(id)
	}
	var why string
	if !c.differsForCause(name, w.After+now, func() bool {
		if cause = cmp.Or(cause, c.cause); cause != "" || edit || c.isCopied() {
			return cause != "" || edit
		}
		// A file that the generator leaves alone is as old as the run that wrote it.
		cause = c.describeChanges(c.changesAfter(c.try.record, stat.Changed))
		if last == nil || last.After != now {
			why = "it may have been edited"
		}
		return cause != "" && c.inPlace().isWhole() && c.textOf(c.inPlace(), name) == describeFile(name)
	}) {
		w.After = now
		return ""
	}
	if edit {
		cause = ""
	}
	c.replaceOrRefuse(w, cause, why)
	return cause
}

// listFiles matches CMake's own inputs in its settings for Qt. As in the manifest, its first run lists more of them.
var listFiles = lazy.Regexp(`"CMAKE_LIST_FILES"\s*:\s*\[[^\]]*\]`)

// describeFile returns a file's kind, and its bytes or its target.
func describeFile(name string) string {
	switch stat := disk.StatOf(name); {
	case stat.IsRegular() && strings.HasSuffix(name, "/AutogenInfo.json"):
		return "file " + listFiles().ReplaceAllString(readText(name), "")
	case stat.IsRegular():
		return "file " + readText(name)
	case stat.Exists():
		target, _ := os.Readlink(name) // or it is no link
		return "other " + target
	}
	return ""
}

// isEdit reports whether neither the generator nor an edge has left a file as it is.
func (c *comparison) isEdit(id disk.ID) bool {
	last, stat := c.old.Write(id), c.files.Stat(id)
	if !stat.Exists() || c.isAsAnEdgeLeft(id) || last != nil && last.After == c.files.Sign(id, disk.Bytes) {
		return false
	}
	return last != nil && (c.current || stat.Changed < c.regenerated) || stat.Modified > c.ended
}

// replaceOrRefuse takes a file that is outdated for a cause, or else edited. A refusal waits for the edges, since one
// of them may write the file again, or turn out to have changed it.
func (c *comparison) replaceOrRefuse(w *state.Write, cause, why string) {
	id, name := w.File, c.files.Path(w.File)
	_, wasOdd := c.state.Findings.Odd[name]
	ours := c.files.Within(id, c.dir) && !c.isTracked(id)
	switch {
	case !c.canExchange():
		why, ours = "its file system cannot exchange two files", false
	case !ours && c.redone > 0: // the generator has spared it, for a stamp that a fresh build directory lacks
		why, ours = "it is among the sources", true
	case !ours:
		why = "it is among the sources"
	case cause != "" && c.isInClone(id) && c.redone == 0:
		why, ours = "it is in a clone, whose repository would not know", false
	case cause == "":
		why = edited
	case wasOdd:
		why = "it has come out otherwise in a try before"
	case why == "" && !c.isReproduced(id) && (slices.Contains(c.affected, name) || !c.ignoresVariables()):
		why = otherEnvironment
	case why == "":
		why = c.harmAfter(id)
	}
	switch {
	case why == "" || c.options.Redo && ours:
		c.swaps = append(c.swaps, w)
	case c.options.Redo && c.redone == 0:
		c.rerun = true
	default:
		message := fmt.Sprintf("%s. Quarry cannot replace %s: %s", cause, name, why)
		if cause == "" {
			message = name + " is not as its generator left it"
		}
		message = fmt.Sprintf("%s is out of date, since %s. With --redo, that file is kept in %s, and made again.",
			c.task.name, message, c.runner.Path(replacedDir))
		c.found.Stale[name] = state.Stale{
			Signature: c.files.Sign(id, disk.Bytes), Cause: cause, Message: message,
			Fixture: ours && cause == "" && c.isCopyOfSource(w), Reproduced: c.isReproduced(id),
		}
		if wasOdd {
			c.found.Odd[name] = c.state.Findings.Odd[name]
		}
	}
}

func (c *comparison) isCopyOfSource(w *state.Write) bool {
	return slices.ContainsFunc(c.try.record.Found, func(look state.Look) bool {
		return look.Sight == disk.Content && c.files.Name(look.File) == c.files.Name(w.File) &&
			describeFile(c.files.Path(look.File)) == describeFile(c.try.staged[w.File])
	})
}

func (c *comparison) isInClone(id disk.ID) bool {
	for ; id != c.dir; id = c.files.Parent(id) {
		if c.files.Stat(c.files.Child(id, ".git")).Exists() {
			return true
		}
	}
	return false
}

func (c *comparison) isGeneratorInput(id disk.ID) bool {
	return slices.ContainsFunc(c.generatorInputs(), func(name string) bool { return c.locate(name) == id })
}

// leftovers returns the unedited files in the build directory that the generator or an edge once made, and none does.
// What it has fetched stays, since its stamps would keep it from fetching that again.
func (c *comparison) leftovers() (files []disk.ID) {
	if c.try.record.Unverified != "" {
		return nil
	}
	downloads := c.glob(fetched)
	isFetched := func(id disk.ID) bool {
		return slices.ContainsFunc(downloads, func(dir string) bool { return step.Within(c.files.Path(id), dir) })
	}
	for _, old := range []*state.Record{c.old, c.orphans.record} {
		for _, w := range cmp.Or(old, new(state.Record)).Wrote {
			if id := w.File; c.try.record.Write(id) == nil && c.isScratch(id) && !c.isSetting(id) && !c.isNote(id) &&
				(len(c.makersOf(id)) == 0 || c.isGone(id)) && w.Before == disk.Absent && !isFetched(id) &&
				c.files.Stat(id).IsRegular() && c.files.Sign(id, disk.Bytes) == w.After {
				files = append(files, id)
			}
		}
	}
	return files
}

// swapFiles needs no recovery after a kill: the next try finds the new files equal, and the others unedited.
func (c *comparison) swapFiles() error {
	if c.rerun { // it could find them
		for _, id := range c.leftovers() {
			c.swaps = append(c.swaps, &state.Write{File: id})
		}
	}
	mends := !c.rerun && len(c.explained) > 0 && (c.swapsManifest || len(c.swaps) > 0)
	if mends {
		c.addSettingsToSwaps()
	}
	if len(c.swaps) == 0 && len(c.endangered) == 0 {
		return nil
	}
	defer c.files.Rescan()
	if err := c.keepCopies(c.atRisk); err != nil {
		return err
	}
	for _, id := range c.endangered {
		if err := c.takePrecaution(c.files.Path(id)); err != nil {
			return err
		}
	}
	for _, w := range c.swaps { // each directory before its files
		name, staged, date := c.files.Path(w.File), c.try.staged[w.File], disk.CoarseNow()
		if old := disk.StatOf(name); old.Exists() && describeFile(name) == describeFile(staged) {
			date = old.Modified // a new time would have edges run for a mere mode
		}
		if err := c.exchange(w, staged, time.Unix(0, date)); err != nil {
			return fmt.Errorf("replace %s, a stale file of %s: %w", name, c.task.name, err)
		}
	}
	if c.rerun {
		c.noteOnce("the files that the generator overwrites are kept in " + c.runner.Path(replacedDir))
		return nil
	}
	c.noteOnce("stale files have been replaced, and the old ones are kept in " + c.runner.Path(replacedDir))
	if mends {
		return cmp.Or(c.redateManifest(), c.settling.save(c.generator.Read(c.pathOf)))
	} else if slices.ContainsFunc(c.swaps, func(w *state.Write) bool { return c.isGeneratorInput(w.File) }) {
		return c.redateManifest()
	}
	return nil
}

// addSettingsToSwaps keeps the next regeneration from bringing back what old answers have made. Manifests come last.
func (c *comparison) addSettingsToSwaps() {
	add := func(made *configuration, is func(string) bool) {
		for _, name := range made.result.Written {
			inside, within := strings.CutPrefix(name, c.runner.Dir+"/")
			if within && is(inside) && describeFile(name) != describeFile(made.locate(name)) {
				id := c.files.Below(disk.Root, name)
				c.try.staged[id], c.swaps = made.locate(name), append(c.swaps, &state.Write{File: id})
			}
		}
	}
	add(c.mended, func(name string) bool {
		return slices.ContainsFunc(c.generator.Files, func(pattern string) bool {
			matches, _ := path.Match(pattern, name) // the patterns are sound
			return matches
		})
	})
	add(c.mended, func(name string) bool {
		return c.swapsManifest &&
			(name == "compile_commands.json" || path.Ext(name) == ".ninja" && strings.Count(name, "/") < 2)
	})
}

// redateManifest keeps the generator from becoming due for a file of its own.
func (c *comparison) redateManifest() error {
	now := time.Unix(0, disk.CoarseNow())
	for _, t := range c.generatorTasks() {
		for _, name := range t.outputNames() {
			if err := os.Chtimes(c.pathOf(name), time.Time{}, now); err != nil && !errors.Is(err, os.ErrNotExist) {
				return err
			}
		}
		if err := c.logs.Renew(now, t.outputNames()...); err != nil {
			return err
		}
	}
	c.files.Rescan()
	c.try.record.Logged = c.statOf(c.options.File).Modified
	return nil
}

// refuseConfigured fails the build for a stale file of the generator's that no edge has mended or accounted for. One
// among the sources may be another build directory's, and counts only if it is used. So does a fixture, which
// any action but a run of the tests may use. The action is the one that is about to run, or nil.
func (b *build) refuseConfigured(action *task) (refused bool) {
	stale := b.state.Findings.Stale
	names := slices.Sorted(maps.Keys(stale))
	for _, name := range names {
		id, file := b.files.Below(disk.Root, name), stale[name]
		used := b.files.Within(id, b.dir) && !file.Fixture || b.isLookedAt(id) ||
			action != nil && (file.Cause != "" || file.Fixture && !testRunner().MatchString(action.command()))
		if used && b.hasGenerator() && b.files.Sign(id, disk.Bytes) == file.Signature &&
			(file.Cause != "" || !b.isAsAnEdgeLeft(id)) {
			t := b.manifestTask()
			b.options.Failures = 1
			if others := slices.DeleteFunc(names, func(other string) bool { return other == name }); len(others) > 0 {
				file.Message += " The same goes for " + listSome(others) + "."
			}
			b.refuse(t, &step.Failure{Name: Stale, Step: t.name, Message: file.Message})
			return true
		}
	}
	return false
}

func (b *build) isLookedAt(id disk.ID) (looked bool) {
	for _, t := range b.tasks {
		if t.record != nil {
			t.record.Files(func(file *disk.ID) { looked = looked || *file == id })
		}
	}
	return looked
}
