package ninja

// Some edges cannot run twice without harm. They run only when ninja would, and where a clean build would then differ, the build fails.

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/quarrylabs/quarry/internal/ninja/disk"
	"github.com/quarrylabs/quarry/internal/ninja/local"
	"github.com/quarrylabs/quarry/internal/ninja/manifest"
	"github.com/quarrylabs/quarry/internal/ninja/state"
	"github.com/quarrylabs/quarry/internal/step"
)

// isHeld reports whether a task runs only when ninja would, and once.
func (t *task) isHeld() bool { return t.action || t.record != nil && t.record.Held != "" }

// judgeWrites fills in Held and Keeps. isSource says whether a file was one before the run.
func (b *build) judgeWrites(t *task, r *state.Record, isSource func(state.Write) bool) {
	for _, w := range r.Wrote {
		inGit := b.isInGit(w.File)
		if w.Before == w.After || b.isCache(w.File) || !inGit && (w.Before == disk.Absent || b.files.Stat(w.File).IsDir() || !isSource(w) || b.isScratch(w.File) && !b.isKept(w.File)) {
			continue
		}
		// What it wrote beside a repository is a checkout. What it wrote in place of a source may be the only copy.
		r.Held, r.Keeps = cmp.Or(r.Held, "it changes "+b.files.Path(w.File)), r.Keeps || inGit || w.After == disk.Absent || !b.layout.Separate
	}
	r.Keeps = r.Keeps || t.action
}

// isKept reports whether a file in a separate build directory is no less the user's for that.
func (b *build) isKept(id disk.ID) bool {
	return b.isTracked(id) || slices.ContainsFunc(b.makersOf(id), func(m *task) bool { return b.keeps(m, id) && !m.declares(id) })
}

// adoptWrites keeps the files of a record that says so, also once the edge no longer writes them, or is gone.
func (b *build) adoptWrites(t *task, r *state.Record) {
	for _, w := range r.Wrote {
		if r.Keeps && w.After != disk.Absent && b.inProject(w.File) && !b.isInGit(w.File) && (t.action || !t.declares(w.File)) &&
			!slices.ContainsFunc(b.makersOf(w.File), func(m *task) bool { return m != t && m.declares(w.File) }) {
			b.adopt(b.relative(b.files.Path(w.File)))
		}
	}
}

// judgeOld does for a record of an earlier release what a run does for a new one.
func (b *build) judgeOld(t *task) {
	if r := t.record; r != nil && r.Old && !r.Remote && r.Held == "" && !r.Keeps {
		b.judgeWrites(t, r, func(w state.Write) bool {
			return (len(b.makersOf(w.File)) == 1 || b.isKept(w.File)) && !t.declares(w.File) && b.inProject(w.File)
		})
		if r.Keeps = r.Keeps || t.Edge == nil && r.Volatile == unwritten; r.Held != "" {
			r.Stamp = -1 // its looks tell more than bytes, so only times can be compared
		}
		b.adoptWrites(t, r)
	}
}

// holdBack ends a task that ninja would skip, and that must not run again. It may have been stopped short of the file barred.
func (b *build) holdBack(t *task, r *state.Record, why string, barred disk.ID) error {
	_, hadTurn := b.hadTurn[t.name]
	if t.forced = false; t.always || t.action && hadTurn {
		b.finish(t)
		return nil
	}
	if err := b.rememberIfForgotten(t); err != nil {
		return err
	}
	if deps, known := b.logs.Deps(t.name); known && t.Deps() != "" { // ninja may have run it last
		r.Deps = b.spellDeps(slices.Clone(deps))
	}
	if id, differs := b.findConflict(t, r, barred); differs {
		if t.record == nil {
			b.setRecord(t, new(state.Record))
			b.state.Records[t.name] = t.record
		}
		t.record.Stamp, t.record.Refused, b.state.Changed = b.stampOf(t), true, true
		b.refuse(t, fmt.Errorf("%s has changed since %s was built, but ninja would not run that edge again, and %s; remove %[2]s to have it run, or touch that to go on without",
			b.files.Path(id), t.name, why))
		return nil
	}
	if r.Held == "" && !t.action {
		b.explain(t, "runs only when ninja would, since "+why)
		r.Held, b.state.Changed = why, true
	}
	pinned := *r
	b.pin(t, &pinned, false)
	b.setRecord(t, &pinned)
	b.state.Records[t.name] = &pinned
	b.finish(t)
	return b.settle(t, false)
}

// altersSource reports whether what m has written in a file is what the next clean build starts from.
func (b *build) altersSource(m *task, id disk.ID) bool {
	return m.isHeld() && !slices.ContainsFunc(b.makersOf(id), func(other *task) bool {
		w := other.record.Write(id)
		return other.declares(id) || w != nil && w.Before == disk.Absent && !b.keeps(other, id)
	})
}

// standingLooks leaves out a task's looks at what a held edge after it has changed in this build. Those are for the next one.
func (b *build) standingLooks(t *task) *state.Record {
	if len(b.hadTurn) == 0 {
		return t.record
	}
	changed := func(id disk.ID) bool {
		return slices.ContainsFunc(b.makersOf(id), func(m *task) bool {
			_, hadTurn := b.hadTurn[m.name]
			return hadTurn && m.Edge != nil && m.record.Write(id) != nil && b.dependsOn(m, t) && b.altersSource(m, id)
		})
	}
	return &state.Record{
		Remote: t.record.Remote,
		Missed: slices.DeleteFunc(slices.Clone(t.record.Missed), changed),
		Found: slices.DeleteFunc(slices.Clone(t.record.Found), func(look state.Look) bool {
			if look.Sight != disk.Listed {
				return changed(look.File)
			}
			names, _ := disk.ReadNames(b.files.Path(look.File)) // its own look tells if it has gone
			return slices.ContainsFunc(b.tidied[look.File], changed) || slices.ContainsFunc(names, func(name string) bool { return changed(b.files.Child(look.File, name)) })
		}),
	}
}

// carryChanges has an action's record lead back to another edge's file as that edge left it, however often the action has changed it since.
func (b *build) carryChanges(t *task, r *state.Record) {
	if !t.action || t.record == nil {
		return
	}
	var untouched []state.Write
	for _, old := range t.record.Wrote {
		if old.Before == old.After || old.After == disk.Absent || t.declares(old.File) || b.altersSource(t, old.File) {
			continue
		}
		now := b.files.Sign(old.File, disk.Bytes)
		switch w := r.Write(old.File); {
		case slices.ContainsFunc(b.makersOf(old.File), func(m *task) bool { return m != t && m.leaves(old.File) && m.record.Write(old.File).After == old.After }):
		case w != nil && w.Before == old.After:
			w.Before = old.Before
		case w == nil && now == old.After:
			untouched = append(untouched, old)
		}
	}
	r.Wrote = append(r.Wrote, untouched...)
	r.SortWrites()
}

func (b *build) rememberIfForgotten(t *task) error {
	if t.runs > 0 || b.logs.Current(t.name, t.command(), t.RspfileContent()) {
		return nil
	}
	return b.remember(t)
}

// stampOf changes whenever ninja runs a task, or the user touches one of its outputs.
func (b *build) stampOf(t *task) (stamp int64) {
	if started := b.logs.Started(t.name); !started.IsZero() {
		stamp = started.UnixNano()
	}
	for _, output := range t.AllOutputs() {
		stamp = max(stamp, b.statOf(output.Path).Modified)
	}
	return stamp
}

// findConflict returns a file for which a clean build would differ from a task's last run.
func (b *build) findConflict(t *task, r *state.Record, barred disk.ID) (_ disk.ID, found bool) {
	stamp := b.stampOf(t)
	current := r.Stamp == stamp && r.Command != 0 // or else ninja has run it since, and only times can tell
	switch {
	case r.Refused && r.Stamp != stamp:
		return disk.Root, false
	case r.Remote && r.Command == 0: // its entry is in quarantine
		return t.outputs[0], true
	}
	for _, id := range t.outputs {
		w := r.Write(id)
		if t.runs == 0 && b.files.Stat(id).IsRegular() && b.files.Stat(id).Modified > max(b.windowOf(t).to, b.state.NinjaEnded) && (w == nil && id == barred || w != nil && !b.writeHolds(t, *w)) {
			return id, true
		}
	}
	for _, w := range r.Wrote {
		reverted := w.Before != disk.Absent && w.Before != w.After && b.files.Sign(w.File, disk.Bytes) == w.Before && !b.isInGit(w.File)
		if current && !w.Unsure && !b.writeHolds(t, w) && !b.isCache(w.File) && (reverted || w.File == barred || b.isScratch(w.File) && !b.keeps(t, w.File)) {
			return w.File, true
		}
	}
	if r.Command == 0 && t.runs == 0 {
		for _, id := range b.madeInputs(t) {
			if old := b.state.Replaced[b.relative(b.files.Path(id))]; old.Until > stamp && old.Was != b.files.Sign(id, disk.Bytes) {
				return id, true
			}
		}
	}
	for _, look := range r.Found {
		switch stat := b.files.Stat(look.File); {
		case !b.isHeeded(r, look) || look.Signature == disk.Unknown && t.runs > 0 || !current && (look.File == barred || look.Sight == disk.Rewritten):
		case !current && (stat.IsDir() || stat.Modified <= stamp || look.Signature == disk.Unknown && len(b.makersOf(look.File)) > 0):
		case !b.looksHold(t, &state.Record{Found: []state.Look{look}}, false) && !b.isMadeUpFor(t, look.File):
			return look.File, true
		}
	}
	for _, id := range r.Missed {
		if b.isWatched(r, id) && (current || b.files.Stat(id).Modified > stamp) && !b.looksHold(t, &state.Record{Missed: []disk.ID{id}}, false) {
			return id, true
		}
	}
	return disk.Root, false
}

// isMadeUpFor reports whether a file is the script by which t has cloned an ExternalProject, and this build runs that project's update.
// Both scripts name the tag, and either brings the clone to it.
func (b *build) isMadeUpFor(t *task, id disk.ID) bool {
	project, clones := strings.CutSuffix(b.files.Name(id), "-gitclone.cmake")
	if !clones {
		return false
	}
	update := b.files.Child(b.files.Parent(id), project+"-gitupdate.cmake")
	return slices.ContainsFunc(b.tasks, func(m *task) bool {
		reads := m.record != nil && slices.ContainsFunc(m.record.Found, func(look state.Look) bool { return look.File == update })
		return !m.Phony && (reads || strings.Contains(m.command(), "/"+b.files.Name(update))) && b.dependsOn(m, t) && b.verdictOn(m, map[*task]*verdict{}).runs
	})
}

// carryRewrites keeps what a run has done to a source from passing for an edit with the other edges that rewrite it.
// An edit that came before the run remains one.
func (b *build) carryRewrites(r *state.Record) {
	if r.Held == "" {
		return
	}
	for name, other := range b.state.Records {
		if other.Held == "" {
			continue
		}
		_, hadTurn := b.hadTurn[name] // the two may have run at once
		for i, look := range other.Found {
			if w := r.Write(look.File); look.Sight == disk.Rewritten && w != nil && (hadTurn || w.Before == look.Signature) {
				other.Found[i].Signature, b.state.Changed = w.After, true
			}
		}
	}
}

// isWatched reports whether a change to a file that a held edge has looked at is worth a failure. The
// system's files and the user's settings are not, nor are those in a directory of the edge's own, or in a bare repository.
func (b *build) isWatched(r *state.Record, id disk.ID) bool {
	if r.Write(id) != nil || r.Keeps && r.Write(b.files.Parent(id)) != nil || b.isInGit(id) || b.isCache(id) {
		return false
	}
	return b.inCheckout(id) || !b.layout.IsSurroundings(b.files.Path(id)) && !b.isInBareRepository(id)
}

// isInBareRepository knows one by its name, or by what git demands of it.
func (b *build) isInBareRepository(id disk.ID) bool {
	has := func(name string) disk.Stat { return b.files.Stat(b.files.Child(id, name)) }
	for ; id != disk.Root; id = b.files.Parent(id) {
		if strings.HasSuffix(b.files.Name(id), ".git") || b.files.Stat(id).IsDir() && has("HEAD").IsRegular() && has("objects").IsDir() && has("refs").IsDir() {
			return true
		}
	}
	return false
}

// isHeeded is isWatched for a look. Beyond the checkout, only a directory's names count, since programs pass by many that come and go.
func (b *build) isHeeded(r *state.Record, look state.Look) bool {
	stat := b.files.Stat(look.File)
	return look.Sight == disk.Rewritten || !isBeyondBytes(look) && b.isWatched(r, look.File) && (look.Sight == disk.Listed || !stat.Exists() || stat.IsRegular() || stat.IsLink() || b.inCheckout(look.File))
}

func (b *build) inCheckout(id disk.ID) bool {
	return b.inProject(id) || step.Within(b.files.Path(id), b.layout.Checkout)
}

// pin makes a held task's record say what is there now, and no more of a file than its bytes.
// If the task has just run, names that have come or gone meanwhile remain changes.
func (b *build) pin(t *task, r *state.Record, justRan bool) {
	was := *r
	r.Found = slices.DeleteFunc(slices.Clone(r.Found), func(look state.Look) bool {
		return !b.isHeeded(r, look) || look.Sight == disk.Examined && t.always || t.runs == 0 && b.isHidden(t, look.File)
	})
	for i, look := range r.Found {
		switch {
		case look.Signature == disk.Unknown && t.runs > 0: // it changed during the run
		case look.Sight == disk.Listed && justRan:
		case look.Sight == disk.Rewritten:
			if !b.looksHold(t, &state.Record{Found: r.Found[i : i+1]}, false) {
				r.Found[i].Signature = b.files.Sign(look.File, look.Sight)
			}
		case look.Sight == disk.Listed:
			names, _ := disk.ReadNames(b.files.Path(look.File)) // its own look tells if it has gone
			r.Found[i].Signature = b.signNames(t, look.File, names)
		case (look.Sight == disk.Examined || look.Sight == disk.Glanced) && b.files.Stat(look.File).IsRegular():
			r.Found[i] = state.Look{File: look.File, Sight: disk.Glanced, Signature: b.files.Sign(look.File, disk.Glanced)}
		case look.Sight != disk.Bytes || !b.looksHold(t, &state.Record{Found: r.Found[i : i+1]}, false):
			r.Found[i] = state.Look{File: look.File, Signature: b.files.Sign(look.File, disk.Bytes)}
			if b.isDated(look.File) {
				r.Found[i] = state.Look{File: look.File, Sight: disk.Dated, Signature: b.files.Sign(look.File, disk.Dated)}
			}
		}
	}
	if r.Command <= 1 && r.Held != "" { // no run of it has been seen to its end
		b.lookAtInputs(t, r)
	}
	r.Missed = slices.DeleteFunc(slices.Clone(r.Missed), func(id disk.ID) bool {
		return !b.isWatched(r, id) || !justRan && !b.looksHold(t, &state.Record{Missed: []disk.ID{id}}, false)
	})
	var wrote []state.Write
	for _, w := range r.Wrote {
		if !b.writeHolds(t, w) {
			origin := b.originOf(t, w.File)
			if !t.declares(w.File) && (origin == source || w.Unsure) {
				continue
			}
			if w.After, w.Unsure = b.files.Sign(w.File, disk.Bytes), origin == suspected; origin == source {
				w.Before = disk.Unknown
			}
		}
		wrote = append(wrote, w)
	}
	r.Wrote = wrote
	r.Command, r.Refused = cmp.Or(r.Command, 1), false
	b.state.Changed = b.state.Changed || was.Refused || was.Command == 0 || !slices.Equal(was.Found, r.Found) || !slices.Equal(was.Missed, r.Missed) || !slices.Equal(was.Wrote, r.Wrote)
}

// lookAtInputs stands in for the looks that nobody saw, with those at the listed inputs that other edges make.
// Quarry may make one anew when ninja would not.
func (b *build) lookAtInputs(t *task, r *state.Record) {
	seen := map[disk.ID]bool{}
	r.Files(func(id *disk.ID) { seen[*id] = true })
	for _, id := range b.madeInputs(t) {
		if !seen[id] {
			r.Found = append(r.Found, state.Look{File: id, Signature: b.files.Sign(id, disk.Bytes)})
		}
	}
}

// madeInputs returns the plain files that a task lists, and that other edges make.
func (b *build) madeInputs(t *task) (ids []disk.ID) {
	seen := map[disk.ID]bool{}
	for open := slices.Concat(t.Inputs, t.Implicit); len(open) > 0; open = open[1:] {
		switch maker, id := open[0].Producer, b.files.Resolve(b.dir, open[0].Path, true, nil); {
		case maker == nil || b.generators[maker] || seen[id]:
		case maker.Phony:
			seen[id], open = true, append(append(open, maker.Inputs...), maker.Implicit...)
		case b.files.Stat(id).IsRegular():
			seen[id], ids = true, append(ids, id)
		}
	}
	return ids
}

// noteReplaced precedes a run. If ninja would skip that, it notes the outputs that a script without a record may have read, which may prove to be held.
func (b *build) noteReplaced(t *task) {
	for _, output := range t.AllOutputs() {
		id := b.locate(output.Path)
		if !b.files.Stat(id).IsRegular() || t.runs > 0 || !b.feedsUnseenScript(output, map[*manifest.Edge]bool{}) || b.isAsked(t) {
			continue
		}
		if name := b.relative(b.files.Path(id)); b.state.Replaced[name].Until <= b.state.NinjaEnded {
			b.state.Replaced[name], b.state.Changed = state.Replaced{Was: b.files.Sign(id, disk.Bytes), Until: time.Now().UnixNano()}, true
		}
	}
}

// feedsUnseenScript reports whether a file is listed by an edge that runs here, and of which no whole run has been observed.
func (b *build) feedsUnseenScript(file *manifest.Node, seen map[*manifest.Edge]bool) bool {
	return slices.ContainsFunc(file.Consumers, func(edge *manifest.Edge) bool {
		if seen[edge] {
			return false
		}
		if seen[edge] = true; edge.Phony {
			return slices.ContainsFunc(edge.AllOutputs(), func(output *manifest.Node) bool { return b.feedsUnseenScript(output, seen) })
		}
		user := *b.byEdge[edge.ID] // jobOf keeps its answer, and its turn has not come
		r := user.record
		return (r == nil || r.Command <= 1 || r.Privileged || r.Volatile == local.Unobservable) && b.jobOf(&user) == nil
	})
}

// refuse fails a task for a reason that is no fault of its command. What is running may end.
func (b *build) refuse(t *task, why error) {
	t.phase, b.refusals = failed, append(b.refusals, why)
	b.stopRounds()
}

func (t *task) whyHeld() string {
	if t.record == nil || t.record.Held == "" {
		return "it is a target in the console pool"
	}
	return t.record.Held
}
