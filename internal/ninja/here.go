package ninja

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/quarrylabs/quarry/internal/ninja/command"
	"github.com/quarrylabs/quarry/internal/ninja/disk"
	"github.com/quarrylabs/quarry/internal/ninja/local"
	"github.com/quarrylabs/quarry/internal/ninja/logs"
	"github.com/quarrylabs/quarry/internal/ninja/manifest"
	"github.com/quarrylabs/quarry/internal/ninja/state"
	"github.com/quarrylabs/quarry/internal/step"
)

// startHere starts as many of the tasks that wait for this machine as -j and their pools allow.
func (b *build) startHere(ctx context.Context) {
	b.forHere = slices.DeleteFunc(b.forHere, func(t *task) bool {
		switch depth := b.graph.Pools[t.Pool]; {
		case t.mayReturn && t.lessons < len(b.learnt):
			t.here, t.mayReturn = "", false
			b.releaseFollowers(t)
			b.release(t)
		case b.goingHere >= b.options.Jobs || depth > 0 && b.pools[t.Pool] >= depth:
			return false
		default:
			b.goHere(ctx, t)
		}
		return true
	})
}

func (b *build) goHere(ctx context.Context, t *task) {
	b.goingHere++
	b.pools[t.Pool]++
	b.spawn(func() error {
		defer func() {
			b.releaseFollowers(t)
			b.pools[t.Pool]--
			if b.goingHere--; b.goingHere == 0 {
				b.unhide(func(disk.ID) bool { return true })
			}
		}()
		if b.stopped() {
			return nil
		}
		return b.runHere(ctx, t)
	})
}

func (b *build) releaseFollowers(t *task) {
	for _, follower := range t.followers {
		b.release(follower)
	}
	t.followers = nil
}

// A former is a file that a task made in an earlier run.
type former struct {
	stat      disk.Stat
	signature disk.Signature
}

func (b *build) runHere(ctx context.Context, t *task) error {
	b.jobOf(t)
	b.explain(t, "runs on this machine, since "+t.here)
	if b.isVolatile(t) && !t.always {
		b.explain(t, "runs in every build, since "+t.record.Volatile)
	}
	if t.Console() {
		b.show(t, ranHere, Event{})
	}
	line := local.Command{Text: t.command()}
	if !b.machine.KeepsLaunchers {
		line.Text = command.WithoutLaunchers(line.Text)
	}
	if !t.Console() || !t.always { // such a one may call on sudo, and nothing would come of observing it
		line.Observation = b.observer(t)
	}
	for {
		if err := b.logs.Forget(t.outputNames()...); err != nil {
			return err
		}
		formers := b.clear(t)
		var run local.Run
		b.await(func() { run = b.runner.RunEdge(ctx, t.Edge, line) })
		b.report.Lap("here")
		o := cmp.Or(line.Observation, &local.Observation{Unsure: "it is not observed"})
		record, err := b.recordHere(t, o, formers, run)
		if run.Err != nil || ctx.Err() != nil {
			record.Command = 0
		}
		b.commit(t, record)
		b.signListings(t, record, o)
		switch {
		case err != nil || ctx.Err() != nil:
			return cmp.Or(err, ctx.Err())
		case o.Privileged:
			line.Observation = nil
		case run.Err != nil:
			return b.failHere(t, run)
		default:
			b.learnFrom(t)
			return b.succeedHere(t, run)
		}
	}
}

func (b *build) succeedHere(t *task, run local.Run) error {
	for id, claimed := range b.claims[t] {
		if b.files.Node(id) != claimed {
			message := fmt.Sprintf("%s is declared hermetic, but %s differs between the cluster and this machine", t.name, b.files.Path(id))
			b.fail(t, &step.Failure{Name: step.Nondeterministic, Step: t.name, Message: message}, message)
			return nil
		}
	}
	return b.succeed(t, ranHere, run.Output)
}

// observer returns an observation that keeps from a task what it would not find in a clean build.
func (b *build) observer(t *task) *local.Observation {
	return &local.Observation{
		Hide: func(path string) bool {
			if !b.layout.Holds(path) {
				return false
			}
			b.mu.Lock()
			defer b.mu.Unlock()
			return b.hide(t, b.files.Below(disk.Root, path))
		},
		Sign: func(path string) disk.Signature {
			b.mu.Lock()
			defer b.mu.Unlock()
			b.files.Rescan()
			id := b.files.Below(disk.Root, path)
			b.keepOriginal(id)
			return b.files.Sign(id, disk.Bytes)
		},
	}
}

// products returns the files that are there only because a task has run, each before its directory.
func (b *build) products(t *task) []disk.ID {
	ids := slices.Clone(t.outputs)
	if t.record != nil {
		for _, w := range t.record.Wrote {
			ids = append(ids, w.File)
		}
	}
	slices.Sort(ids)
	slices.Reverse(ids)
	return slices.DeleteFunc(slices.Compact(ids), func(id disk.ID) bool { return !b.made(t, id) })
}

// clear removes what earlier runs of a task made, as a clean build would not have it, and returns what that was.
// An edge that runs only because it always does keeps its undeclared files: they may be a whole build of its own.
func (b *build) clear(t *task) map[disk.ID]former {
	formers, unchanged := map[disk.ID]former{}, !t.forced && b.holds(t)
	for _, id := range b.products(t) {
		formers[id] = former{b.files.Stat(id), b.files.Sign(id, disk.Bytes)}
		if b.files.Stat(id).IsDir() && t.declares(id) && t.record.Write(id) == nil {
			b.removeYoung(id)
		}
		if !unchanged || t.declares(id) {
			b.remove(id)
		}
	}
	for _, id := range t.outputs {
		if b.files.Stat(id).IsDir() && b.holdsDead(id) {
			b.removeDead(id)
		}
	}
	return formers
}

// removeYoung empties a directory that real ninja has filled.
func (b *build) removeYoung(dir disk.ID) {
	names, _ := disk.ReadNames(b.files.Path(dir)) // a file has none
	for _, name := range names {
		if id := b.files.Child(dir, name); len(b.makersOf(id)) == 0 && b.isYoung(id) && (b.isScratch(id) || !b.isTracked(id)) {
			if b.files.Stat(id).IsDir() {
				b.removeYoung(id)
			}
			b.remove(id)
		}
	}
}

func (b *build) holdsDead(dir disk.ID) bool {
	names, _ := disk.ReadNames(b.files.Path(dir)) // a file has none
	return slices.ContainsFunc(names, func(name string) bool {
		id := b.files.Child(dir, name)
		return b.deadMaker(id) != nil || b.files.Stat(id).IsDir() && b.holdsDead(id)
	})
}

// recordHere turns what a task was seen to do into its record.
func (b *build) recordHere(t *task, o *local.Observation, formers map[disk.ID]former, run local.Run) (*state.Record, error) {
	b.files.Rescan()
	r := &state.Record{Command: b.hashCommand(t, false), Volatile: o.Unsure, Deps: b.spellDeps(run.Deps)}
	if t.lasting {
		r.Here = t.here
	}
	if t.Deps() == "" && t.Depfile() != "" {
		r.Deps = b.spellDeps(b.readDepfile(t))
	}
	before := b.recordLooks(r, o, func(id disk.ID) bool {
		_, own := formers[id]
		return own || t.declares(id)
	})
	for id := range formers {
		before[id] = disk.Absent
	}
	for _, id := range t.outputs {
		if _, changed := before[id]; !changed {
			before[id] = disk.Absent
			if seen := o.Files[b.files.Path(id)]; seen != nil && seen.First.Exists() || o.Files == nil && !b.isScratch(id) {
				before[id] = b.files.Sign(id, disk.Bytes)
			}
		}
	}
	if t.Rspfile() != "" {
		rspfile := b.locate(t.Rspfile())
		r.Found = slices.DeleteFunc(r.Found, func(look state.Look) bool { return look.File == rspfile })
	}
	if run.Err == nil && b.lacksOutput(t) && (r.Volatile == "" || !b.statOf(t.name).Exists()) {
		r.Volatile = unwritten
	}
	return r, b.recordWrites(t, r, before, formers, run.Began)
}

// archivers keep or show the times of directories.
var archivers = []string{"tar", "bsdtar", "cpio", "pax", "zip", "jar", "7z", "mksquashfs", "rsync", "stat"}

// recordLooks fills in what an observed command found and missed, but for its own files. It returns how those that it changed were before.
func (b *build) recordLooks(r *state.Record, o *local.Observation, own func(disk.ID) bool) map[disk.ID]disk.Signature {
	before, ids := map[disk.ID]disk.Signature{}, make(map[disk.ID]*local.Seen, len(o.Files))
	var read []disk.ID
	for path, seen := range o.Files {
		id := b.files.Below(disk.Root, path)
		if ids[id] = seen; seen.Opened || seen.Changed {
			read = append(read, id)
		}
	}
	b.files.Hash(read)
	// A generated file's time differs in every clean build, so as a rule only its bytes count. But
	// Clang notes it in a precompiled header or a module, and refuses that once the time has changed.
	keepsTimes := slices.ContainsFunc(o.Programs, func(program string) bool { return command.ToolName(program) == "clang" })
	// Most programs ask about a directory only to learn that it is one, and its time changes whenever an editor saves in it.
	archives := slices.ContainsFunc(o.Programs, func(program string) bool { return slices.Contains(archivers, command.ToolName(program)) })
	for id, seen := range ids {
		first, now := seen.First, b.files.Stat(id)
		if seen.Linked || first.IsDir() || len(b.makersOf(id)) == 0 && first.Links+now.Links > 2 { // a new name or a new entry changes these
			first.Links, first.Changed = now.Links, now.Changed
		}
		if first.IsDir() {
			first.Size, first.Modified = now.Size, now.Modified
		}
		look, made := state.Look{File: id, Sight: disk.Examined}, len(b.makersOf(id)) > 0
		switch {
		case seen.Changed && (first != now || own(id)):
			before[id] = seen.Before
			continue
		case own(id):
			continue
		case !first.Exists():
			if parent := ids[b.files.Parent(id)]; parent == nil || !parent.Changed || parent.First.Exists() {
				r.Missed = append(r.Missed, id)
			}
			continue
		case made && (keepsTimes || b.isDated(id)) && !first.IsDir(), archives && first.IsDir() && seen.Named && !b.files.Within(id, b.dir) && !b.files.Within(b.dir, id):
			look.Sight = disk.Dated
		case made:
			look.Sight = disk.Bytes
		case seen.Opened || seen.Changed:
			look.Sight = disk.Opened
		}
		if look.Signature = disk.Unknown; first == now {
			look.Signature = b.files.Sign(id, look.Sight)
		}
		r.Found = append(r.Found, look)
	}
	return before
}

// signListings must follow the commit, since a task's own files are no part of a listing. Nor are those that come and go in /tmp.
func (b *build) signListings(t *task, r *state.Record, o *local.Observation) {
	for path, seen := range o.Files {
		if id := b.files.Below(disk.Root, path); seen.Names != nil && r.Write(id) == nil && (b.inProject(id) || path != "/tmp" && path != os.TempDir()) {
			r.Found = append(r.Found, state.Look{File: id, Sight: disk.Listed, Signature: b.signNames(t, id, seen.Names)})
		}
	}
}

// recordWrites fills in what a task left. A file that came back equal gets its old time, wherever ninja can bear that.
func (b *build) recordWrites(t *task, r *state.Record, before map[disk.ID]disk.Signature, formers map[disk.ID]former, began time.Time) (err error) {
	for id, was := range before {
		w, stat := state.Write{File: id, Before: was, After: b.files.Sign(id, disk.Bytes)}, b.files.Stat(id)
		if w.Before == disk.Absent && w.After == disk.Absent && !t.declares(id) {
			continue
		}
		old := formers[id]
		if w.Dated = stat.IsRegular() && (stat.Modified < began.Add(-logs.ClockTick).UnixNano() || stat.Modified > time.Now().UnixNano()); old.stat == stat {
			w.Dated = t.record.Write(id) != nil && t.record.Write(id).Dated
		}
		r.Wrote = append(r.Wrote, w)
		if old.signature == w.After && !w.Dated && stat.IsRegular() && stat.Links == 1 && stat.Modified != old.stat.Modified && (t.Restat() || !t.declares(id)) {
			err = cmp.Or(err, b.setTime(id, time.Unix(0, old.stat.Modified)))
		}
	}
	return err
}

// failHere fails a task, unless it may have run too early.
func (b *build) failHere(t *task, run local.Run) error {
	if t.runs < maxRuns && !t.Console() {
		planned, err := b.planMakers(t)
		if err != nil {
			return err
		}
		if waits := b.awaitMakers(t); waits || planned || !b.looksHold(t, t.record, true) || b.awaitSuspects(t, run.Output) {
			t.forced = true
			b.release(t)
			return nil
		}
	}
	b.fail(t, failureHere(t.Edge, run.Output, run.Err), run.Output)
	return nil
}

// planMakers adds the edges that the targets do not need, but whose files a task has missed.
func (b *build) planMakers(t *task) (added bool, _ error) {
	for _, id := range t.record.Missed {
		for _, m := range b.makersOf(id) {
			if m.Edge != nil && !m.planned && !m.Console() {
				if err := b.plan(m.AllOutputs()); err != nil {
					return false, err
				}
				added = added || !b.dependsOn(m, t)
			}
		}
	}
	return added, nil
}

// awaitSuspects has a task that complains of an absent file wait, once, for all that might write it without declaring that.
func (b *build) awaitSuspects(t *task, output string) (waits bool) {
	complains := slices.ContainsFunc(t.record.Missed, func(id disk.ID) bool { return b.inProject(id) && strings.Contains(output, b.files.Name(id)) })
	if !complains || t.suspected {
		return false
	}
	t.suspected = true
	var suspects []*task
	for _, other := range b.tasks {
		if other != t && other.phase != done && other.phase != failed && !b.runsNothing(other) && !other.Console() && b.jobOf(other) == nil && !b.dependsOn(other, t) {
			suspects = append(suspects, other)
		}
	}
	for _, suspect := range suspects {
		b.follow(t, suspect)
	}
	return len(suspects) > 0
}

func failureHere(edge *manifest.Edge, output string, err error) *step.Failure {
	return &step.Failure{Name: step.StepFailed, Step: edge.Name(), Message: fmt.Sprintf("%v, on this machine\n%s", err, output)}
}
