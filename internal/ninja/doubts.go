package ninja

// Times and places do not always tell an unobserved command's file from the generator's or the user's. Once an edge meets
// such a file, the generator and then the edges run without it. If none of them writes it, the user must decide.

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/quarrylabs/quarry/internal/ninja/command"
	"github.com/quarrylabs/quarry/internal/ninja/disk"
	"github.com/quarrylabs/quarry/internal/ninja/layout"
	"github.com/quarrylabs/quarry/internal/ninja/local"
	"github.com/quarrylabs/quarry/internal/ninja/state"
)

func (b *build) doubt(id disk.ID) { b.judge(id, state.Doubt{Modified: b.files.Stat(id).Modified}) }

// redoubt is for a file that an edge has built on, and that no build may set aside.
func (b *build) redoubt(id disk.ID) {
	b.state.Doubts[b.relative(b.files.Path(id))], b.state.Changed = state.Doubt{Modified: b.files.Stat(id).Modified, Stays: true}, true
}

func (b *build) isInDoubt(id disk.ID) bool {
	doubt, known := b.state.Doubts[b.relative(b.files.Path(id))]
	return known && !doubt.Source
}

// judge does nothing if the file has been judged before.
func (b *build) judge(id disk.ID, doubt state.Doubt) {
	name := b.relative(b.files.Path(id))
	if _, known := b.state.Doubts[name]; !known {
		b.state.Doubts[name], b.state.Changed = doubt, true
	}
}

// mayWriteLess reports whether the edge of an output may have left undeclared files under ninja, and leave none now.
func (b *build) mayWriteLess(output string) bool {
	node := b.graph.Nodes[output]
	if node == nil || node.Producer == nil {
		return true
	}
	probe := *b.byEdge[node.Producer.ID] // jobOf keeps its answer, and nothing is planned yet
	return !b.logs.Current(output, probe.command(), probe.RspfileContent()) || b.jobOf(&probe) == nil || b.declarationOf(&probe) != nil ||
		slices.ContainsFunc(probe.job.Calls, func(call command.Call) bool { return call.Compiler != nil && call.Compiler.IsFortran() })
}

// recallDoubts takes for a source each file that the user has touched since the last build.
func (b *build) recallDoubts() {
	if b.byNinja || b.state.Unobserved < b.state.Configured {
		b.state.Unobserved, b.state.Changed = time.Now().UnixNano(), true
	}
	if b.before.logged {
		b.state.NinjaEnded = b.logTime
	}
	for name, doubt := range b.state.Doubts {
		if stat := b.statOf(name); !stat.Exists() {
			delete(b.state.Doubts, name)
			b.state.Changed = true
		} else if !doubt.Source && stat.Modified != doubt.Modified {
			// If ninja has run since, it may have been one of its commands.
			doubt.Modified, doubt.Source = stat.Modified, !b.byNinja || stat.Modified > b.logTime
			b.state.Doubts[name], b.state.Changed = doubt, true
		}
	}
}

// dateDoubts keeps an edge's write from passing for the user's touch, and forgets the files that edges have made anew.
func (b *build) dateDoubts() {
	for name, doubt := range b.state.Doubts {
		id := b.locate(name)
		switch modified := b.files.Stat(id).Modified; {
		case doubt.Source || modified == 0: // it is on trial
		case slices.ContainsFunc(b.makersOf(id), func(m *task) bool { return !m.isUnknown() && b.made(m, id) }):
			delete(b.state.Doubts, name)
			b.state.Changed = true
		case modified != doubt.Modified:
			doubt.Modified = modified
			b.state.Doubts[name], b.state.Changed = doubt, true
		}
	}
}

// doubtRewritten is for when ninja has run. A change to the file of an edge that is gone may be that edge's last work, and not the user's edit.
func (b *build) doubtRewritten(gone *task) {
	for _, w := range gone.record.Wrote {
		if id := w.File; len(b.makersOf(id)) == 1 && !b.made(gone, id) && b.inProject(id) && b.files.Stat(id).Modified <= b.logTime {
			b.doubt(id)
		}
	}
}

// doubtChanged is called before a task first changes a file. One that is newer than the manifest may be its own, from a run that
// failed under ninja. So may a leftover that has been written since it was found, unless an edge of this build has done that.
func (b *build) doubtChanged(t *task, id disk.ID) {
	stat, makers := b.files.Stat(id), b.makersOf(id)
	switch {
	case !b.isScratch(id) || t.always || t.action || !stat.IsRegular() || stat.Changed >= b.before.opened || slices.Contains(bookkeeping, b.files.Name(id)):
	case len(makers) == 1 && makers[0].isUnknown() && !b.made(makers[0], id):
		delete(b.state.Doubts, b.relative(b.files.Path(id)))
		b.doubt(id)
	case len(makers) == 0 && b.cameBetween(id, b.state.Manifest):
		b.doubt(id)
	}
}

// doubtUpdated is for a task that has built on an output from before its record. Ninja's log is made anew with the manifest, so
// only a trial tells whether that was the generator's file or its own.
func (a *attempt) doubtUpdated(r *state.Record) {
	t := a.task
	if len(a.generators) == 0 || t.always || t.action || a.windowOf(t).to == 0 {
		return
	}
	for _, id := range t.outputs {
		w, old, seen := r.Write(id), t.record.Write(id), a.seen.Files[a.files.Path(id)]
		if w != nil && w.Before != disk.Absent && w.Before != w.After && (old == nil || old.Before == old.After) && a.isScratch(id) && len(a.makersOf(id)) == 1 &&
			seen != nil && seen.First.IsRegular() && (!seen.Replaced || seen.Consulted) {
			a.doubt(id)
		}
	}
}

// cameBetween reports whether a file was created after a time, and before this command began. A later one may be that of an edge which is still running.
func (b *build) cameBetween(id disk.ID, since int64) bool {
	born := disk.Born(b.files.Path(id))
	return since < born && born < b.before.opened
}

// doubtIgnored looks among the sources, where a task has left undeclared files, for those of its runs that ninja's log does not date.
// They are newer than the build directory, git ignores them, and the task has added to them or they end like its own.
func (b *build) doubtIgnored(t *task, files map[string]*local.Seen) {
	since, endings, suspects := disk.Born(b.runner.Dir), map[disk.ID][]string{}, map[string]disk.ID{}
	if !b.layout.Separate {
		since = b.began()
	}
	suspect := func(id disk.ID) {
		if name := b.files.Path(id); b.files.Stat(id).IsRegular() && b.cameBetween(id, since) {
			suspects[name] = id
		}
	}
	for _, w := range t.record.Wrote {
		if t.always || t.declares(w.File) || b.isScratch(w.File) || b.isCache(w.File) || !b.inProject(w.File) {
			continue
		}
		dir, now := b.files.Parent(w.File), b.files.Stat(w.File)
		endings[dir] = append(endings[dir], path.Ext(b.files.Name(w.File)))
		if seen := files[b.files.Path(w.File)]; seen != nil && w.Before != disk.Absent && len(b.makersOf(w.File)) == 1 && seen.First.Inode == now.Inode && seen.First.Size < now.Size {
			suspect(w.File)
		}
	}
	for dir, own := range endings {
		names, _ := disk.ReadNames(b.files.Path(dir)) // one that has gone holds nothing
		for _, name := range names {
			if id := b.files.Child(dir, name); slices.Contains(own, path.Ext(name)) && b.isStray(id) {
				suspect(id)
			}
		}
	}
	standings, _ := layout.Standings(slices.Collect(maps.Keys(suspects))) // where git cannot tell, all count as ignored
	for name, id := range suspects {
		if standings[name] == layout.Ignored {
			b.judge(id, state.Doubt{Modified: b.files.Stat(id).Modified, Tried: len(b.makersOf(id)) == 0})
		}
	}
}

// doubtNewFiles judges the files of a separate build directory that edges have found, and that none makes.
func (b *build) doubtNewFiles() {
	ranHere := slices.DeleteFunc(slices.Clone(b.tasks), func(t *task) bool { return t.how == upToDate || t.record == nil || t.record.Remote })
	since := max(b.state.Manifest, b.began())
	for _, t := range b.tasks {
		if t.record == nil || t.how == upToDate || t.action {
			continue
		}
		// An edge that failed under ninja has no line in its log, but is still due.
		mayHaveFailed := slices.ContainsFunc(ranHere, func(other *task) bool { return other != t || len(t.record.Wrote) > len(t.outputs) })
		for _, look := range t.record.Found {
			id := look.File
			if !b.isScratch(id) || !b.files.Stat(id).IsRegular() || slices.Contains(bookkeeping, b.files.Name(id)) || len(b.makersOf(id)) > 0 && b.makersOf(id)[0].Edge != nil || b.deadMaker(id) != nil {
				continue
			}
			b.noteConfigured(id)
			modified := b.files.Stat(id).Modified
			// A regeneration drops the lines of edges that are gone, so where edges write, no age clears a file.
			dir := b.files.Parent(id)
			ninjas := b.byNinja && modified < b.before.opened && (b.before.configured < modified || len(b.generators) > 0 && (dir == b.dir || b.written[dir]))
			// A first ninja that fails at once leaves no log, and no sign but a file that is newer than the manifest.
			ninjas = ninjas || b.before.unbuilt && mayHaveFailed && len(b.generators) > 0 && b.cameBetween(id, b.before.manifest)
			b.judge(id, state.Doubt{Modified: modified, Source: modified <= since && !ninjas || modified > b.state.Unobserved && !mayHaveFailed})
		}
	}
}

// openDoubts returns the files in doubt, but for those that the manifest or its generator has for sources.
func (b *build) openDoubts() map[disk.ID]bool {
	open := map[disk.ID]bool{}
	for name, doubt := range b.state.Doubts {
		if id := b.locate(name); !doubt.Source && b.files.Stat(id).Exists() && !b.files.Stat(id).IsDir() && !b.isInGit(id) && !b.isTracked(id) {
			if node := cmp.Or(b.graph.Nodes[name], b.graph.Nodes[b.files.Path(id)]); node == nil || node.Producer != nil {
				if !doubt.Slight || b.deadMaker(id) != nil || b.hasUndeclared(b.files.Parent(id)) {
					open[id] = true
				}
			}
		}
	}
	if len(open) == 0 {
		return open
	}
	for id := range b.manifestSources() {
		delete(open, id)
	}
	return open
}

// manifestSources returns the files without which the manifest cannot be loaded or regenerated.
func (b *build) manifestSources() map[disk.ID]bool {
	needed := slices.Clone(b.graph.Files)
	for edge := range b.generators {
		depfile, _ := os.ReadFile(b.runner.Path(edge.Depfile())) // most have none
		needed = append(needed, strings.Fields(string(depfile))...)
		for _, input := range edge.AllInputs() {
			needed = append(needed, input.Path)
		}
	}
	sources := map[disk.ID]bool{}
	for _, name := range needed {
		sources[b.locate(name)] = true
	}
	return sources
}

func (b *build) hasUndeclared(dir disk.ID) bool {
	return slices.ContainsFunc(b.byEdge, func(t *task) bool {
		return t.record != nil && slices.ContainsFunc(t.record.Wrote, func(w state.Write) bool {
			return b.files.Parent(w.File) == dir && !t.declares(w.File) && b.files.Stat(w.File).Exists()
		})
	})
}

// judgeDoubts asks for another build while that may settle a doubt about a file that an edge has met. After that, it fails.
func (b *build) judgeDoubts() error {
	b.doubtNamesakes()
	b.doubtUnexplained()
	if b.doubtNewFiles(); b.removeAbandoned() {
		return errRegenerate
	}
	open, within := b.openDoubts(), map[disk.ID][]disk.ID{}
	for id := range open {
		within[b.files.Parent(id)] = append(within[b.files.Parent(id)], id)
	}
	for id := range b.makers {
		if m := b.deadMaker(id); m != nil && !b.files.Stat(id).IsDir() && !b.mayHide(id) {
			open[id] = true
		}
	}
	met := map[disk.ID]*task{}
	for _, t := range b.tasks {
		if t.record == nil || len(open) == 0 {
			continue
		}
		meet := func(id *disk.ID) {
			if open[*id] && met[*id] == nil {
				met[*id] = t
			}
		}
		t.record.Files(meet)
		for _, look := range t.record.Found {
			// The listing may be older than a file of the console pool's.
			if look.Sight == disk.Listed && len(within[look.File]) > 0 && (t.how != upToDate || b.looksHold(t, t.record, false)) {
				for _, id := range within[look.File] {
					meet(&id)
				}
			}
		}
	}
	ids := slices.Sorted(maps.Keys(met))
	switch {
	case len(ids) == 0:
		return b.judgeUnhidden()
	case b.beginTrial(ids):
		return errRegenerate
	case b.hideDoubtful(ids):
		return errReload
	}
	var others string
	for _, id := range ids[1:] {
		others += "\nthe same holds for " + b.files.Path(id)
	}
	return fmt.Errorf("%s looks for %s, which may be left from an earlier build, and may be missing or different in a clean one; remove it, or touch it if it is yours%s", met[ids[0]].name, b.files.Path(ids[0]), others)
}

// judgeUnhidden fails if an edge has met a file that a clean build would not have had then, and that could not be kept from it.
func (b *build) judgeUnhidden() error {
	lock := b.files.Below(b.dir, state.Dir+"/lock")
	for _, t := range b.tasks {
		if t.record == nil || t.record.Remote || t.action || t.phase != done && t.phase != failed {
			continue
		}
		for _, look := range t.record.Found {
			if id := look.File; len(b.makersOf(id)) > 0 && !b.files.Stat(id).IsDir() && b.isHidden(t, id) && !b.mayHide(id) {
				return fmt.Errorf("%s looks at %s, which a clean build would not have at that point; remove it, or touch it if it is yours", t.name, b.files.Path(id))
			} else if id == lock && (look.Sight == disk.Opened || look.Sight == disk.Bytes) {
				return fmt.Errorf("%s reads the files in %s, which a clean build would not have; have it leave that directory out", t.name, b.files.Path(b.files.Parent(id)))
			}
		}
	}
	return nil
}

// removeAbandoned removes the directories of edges that are gone, if an edge on this machine has met them, and reports
// whether there are any. A regeneration brings back those that are the generator's, and they then stay.
func (b *build) removeAbandoned() (some bool) {
	if b.beneath == nil || len(b.generators) == 0 {
		return false
	}
	for dir, makers := range b.beneath {
		if slices.ContainsFunc(makers, func(m *task) bool { return m.Edge != nil }) || !b.isScratch(dir) || len(b.makersOf(dir)) > 0 || !b.files.Stat(dir).IsDir() {
			continue
		}
		meets := func(t *task) bool {
			return t.record != nil && !t.record.Remote && !b.mayBeAction(t) && slices.ContainsFunc(t.record.Found, func(look state.Look) bool {
				return look.File == dir || look.Sight == disk.Listed && look.File == b.files.Parent(dir)
			})
		}
		if !b.state.Doubts[b.relative(b.files.Path(dir))].Source && b.holdsOnlyDead(dir) && slices.ContainsFunc(b.tasks, meets) {
			b.judge(dir, state.Doubt{Source: true})
			b.removeDead(dir)
			some = true
		}
	}
	return some
}

func (b *build) holdsOnlyDead(dir disk.ID) bool {
	names, err := disk.ReadNames(b.files.Path(dir))
	return err == nil && !slices.ContainsFunc(names, func(name string) bool {
		id := b.files.Child(dir, name)
		if b.files.Stat(id).IsDir() {
			return !b.holdsOnlyDead(id)
		}
		return b.deadMaker(id) == nil || b.deadMaker(id).isUnknown()
	})
}

// beginTrial moves aside those files that the generator may have written, and reports whether there are any.
func (b *build) beginTrial(ids []disk.ID) bool {
	for _, id := range ids {
		name := b.relative(b.files.Path(id))
		doubt := b.state.Doubts[name]
		if doubt.Tried || doubt.Stays || len(b.generators) == 0 || !b.isScratch(id) || min(doubt.Modified, disk.Born(b.files.Path(id))) > b.state.Configured {
			continue
		}
		doubt.Tried = true
		b.state.Doubts[name], b.state.Changed = doubt, true
		b.putOnTrial(id)
	}
	return len(b.onTrial) > 0
}

// putOnTrial sets a file aside until the generator has run. One that cannot be moved is found by the generator, and stays in doubt.
func (b *build) putOnTrial(id disk.ID) {
	if in, err := b.take(id, onTrial, byItsOrigin); err == nil {
		b.onTrial = append(b.onTrial, in)
	}
}

// endTrial takes for sources the files that the generator has written again. They make way for the old ones, which the user
// may have edited, and which leave the shelf first.
// It reports whether the manifest has been made without a file in doubt which the one before it had.
func (b *build) endTrial() (missed bool, err error) {
	for _, in := range b.onTrial {
		if b.files.Rescan(); b.statOf(in.origin).Exists() {
			b.adopt(in.origin)
			_, failure := b.take(b.locate(in.origin), onTrial, justWritten)
			err = errors.Join(err, failure)
		} else if doubt := b.state.Doubts[in.origin]; doubt.Tried && !doubt.Source && doubt.Modified <= b.state.Manifest && b.graph.Nodes[in.origin] == nil {
			missed = true
		}
	}
	b.onTrial = nil
	return missed, err
}

// hideDoubtful takes files for leftovers, so that an edge can show that it makes them. It reports whether any is new.
func (b *build) hideDoubtful(ids []disk.ID) (some bool) {
	for _, id := range ids {
		name := b.relative(b.files.Path(id))
		if !b.isScratch(id) || b.state.Doubts[name].Stays || b.deadMaker(id) != nil || b.state.Leftovers[name].Modified == b.files.Stat(id).Modified || !b.isYoung(id) && !b.state.Doubts[name].Tried {
			continue
		}
		if len(b.makersOf(id)) > 0 && !b.byNinja && !b.state.Doubts[name].Tried { // an edge would write over what may be the user's
			continue
		}
		for _, m := range slices.Clone(b.makersOf(id)) {
			if b.disown(m, id); m.record != nil {
				m.record.Command = 0
			}
		}
		b.logLeftover(id)
		b.state.Leftovers[name], some = state.Leftover{Modified: b.files.Stat(id).Modified, Tried: b.state.Manifest}, true
	}
	return some
}
