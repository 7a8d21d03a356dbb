package ninja

// This file says what ninja would have done, had it run in this build's place.

import (
	"cmp"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/ninja/logs"
	"github.com/quarrylabs/quarry/internal/ninja/manifest"
)

// A view is what ninja's log and the disk said of an edge before this build changed either.
type view struct {
	times      []int64 // of its outputs; 0 for one that is missing
	alone      []int64 // what those would be, had only ninja built
	logged     int64   // 0 unless the log vouches for its command
	newCommand bool    // the log has another
	window     window
	shared     *manifest.Depfile // what was in a depfile that other edges write too
	verdict    *verdict          // once it cannot change
}

// A window is about when an edge's command last ran. It is zero if that is not logged.
type window struct{ from, to int64 }

func (w window) holds(at int64) bool { return w.to != 0 && w.from <= at && at <= w.to }

type verdict struct {
	runs   bool
	newest int64 // of its inputs
}

func (b *build) windowOf(t *task) window {
	if t.Edge == nil {
		return b.loggedWindow(t.name)
	}
	return b.viewOf(t).window
}

func (b *build) loggedWindow(output string) window {
	ended := b.logs.Ended(output)
	if ended.IsZero() {
		return window{}
	}
	return window{ended.Add(-b.logs.Took(output) - logs.ClockTick).UnixNano(), ended.UnixNano()}
}

func (b *build) viewOf(t *task) *view {
	if t.view != nil {
		return t.view
	}
	t.view = new(view)
	v, vouched := t.view, !t.Phony
	if b.sharesDepfile(t) {
		v.shared = new(b.parseDepfile(t))
	}
	for _, name := range t.outputNames() {
		var modified int64
		if stat := b.statOf(name); stat.Exists() {
			modified = max(stat.Modified, 1)
		}
		started, alone := b.logs.Started(name), b.timeAlone(name, modified)
		if !t.Phony && !started.IsZero() && alone > started.UnixNano() && b.logs.Paused(name, t.command(), t.RspfileContent()) {
			alone = min(alone, started.UnixNano()) // the machine died during its rerun
		}
		if v.times, v.alone = append(v.times, modified), append(v.alone, alone); t.Phony {
			continue
		}
		if started.IsZero() {
			vouched = false
			continue
		}
		if own := b.loggedWindow(name); own.to > v.window.to {
			v.window = own
		}
		v.logged = min(cmp.Or(v.logged, started.UnixNano()), started.UnixNano())
		v.newCommand = v.newCommand || !b.logs.Current(name, t.command(), t.RspfileContent()) && !b.logs.Paused(name, t.command(), t.RspfileContent())
	}
	if !vouched || v.newCommand && !t.Generator() {
		v.logged = 0
	}
	return v
}

// isAsked reports whether ninja would run a task now: it is out of date and has not had its turn, or has failed.
func (b *build) isAsked(t *task) bool {
	if t.runs > 0 {
		return t.failedAsked
	}
	// An action that alters nothing follows an input that only Quarry has made anew, as it would in ninja's next build.
	return b.verdictOn(t, map[*task]*verdict{}).runs || t.action && (t.record == nil || t.record.Held == "") && b.newestInput(t) > b.viewOf(t).logged
}

func (b *build) verdictOn(t *task, open map[*task]*verdict) *verdict {
	v := b.viewOf(t)
	if known := cmp.Or(v.verdict, open[t]); known != nil {
		return known
	}
	found := &verdict{runs: t.always || !t.Phony && (v.logged == 0 || slices.Contains(v.times, 0))}
	if open[t] = found; t.phase == done {
		v.verdict = found
	}
	if found.runs {
		return found
	}
	names, unknown := b.inputsForNinja(t)
	found.runs = unknown
	for i := 0; i < len(names) && !found.runs; i++ {
		modified, changes := b.inputForNinja(names[i], open)
		found.runs, found.newest = changes, max(found.newest, modified)
	}
	if !t.Phony {
		found.runs = found.runs || v.logged < found.newest || !t.Restat() && slices.Min(v.times) < found.newest
	}
	return found
}

// inputsForNinja returns the files by whose times ninja judges a task. It runs one whose depfile is unknown.
func (b *build) inputsForNinja(t *task) (names []string, unknown bool) {
	names = paths(slices.Concat(t.Inputs, t.Implicit))
	switch shared := b.viewOf(t).shared; {
	case t.Deps() != "":
		deps, known := b.logs.Deps(t.name)
		return append(names, deps...), !known
	case shared != nil: // ninja runs it if that is another's
		return append(names, shared.Inputs...), len(shared.Outputs) == 0 || manifest.Canonical(shared.Outputs[0]) != t.name
	case t.Depfile() != "":
		return append(names, b.readDepfile(t)...), !b.exists(t.Depfile())
	}
	return names, false
}

// inputForNinja returns the time that an input had, and whether ninja would have changed or missed it.
func (b *build) inputForNinja(name string, open map[*task]*verdict) (modified int64, changes bool) {
	node, now := b.graph.Nodes[name], b.statOf(name)
	if node == nil || node.Producer == nil || b.generators[node.Producer] {
		return b.timeAlone(name, now.Modified), !now.Exists()
	}
	maker := b.byEdge[node.Producer.ID]
	its, v, i := b.verdictOn(maker, open), b.viewOf(maker), slices.Index(maker.AllOutputs(), node)
	if maker.Phony {
		return max(v.alone[i], its.newest), its.runs
	}
	// An output that comes back equal gets its old time, but a stamp is there to be touched.
	return v.alone[i], its.runs && (!maker.Restat() || now.Modified != v.times[i] || now.Size == 0)
}

// isAlways reports whether ninja runs an edge, or for a phony one what depends on it, in every build.
func (b *build) isAlways(t *task) bool {
	if !t.alwaysKnown {
		t.alwaysKnown = true // which ends a cycle
		t.always = t.Phony && len(t.AllInputs()) == 0 && !b.exists(t.name) || isCMakeTarget(t.Edge) ||
			slices.ContainsFunc(slices.Concat(t.Inputs, t.Implicit), func(input *manifest.Node) bool {
				return input.Producer != nil && input.Producer.Phony && b.isAlways(b.byEdge[input.Producer.ID])
			})
	}
	return t.always
}

// isAction reports whether a task is one such as "install" or "test", which the user asks for, and no command needs.
func (b *build) isAction(t *task, leavesNoOutput bool) bool {
	return !b.runsNothing(t) && (leavesNoOutput || t.Console() || b.isAlways(t)) && !feedsCommand(t.Edge, map[*manifest.Edge]bool{})
}

func feedsCommand(edge *manifest.Edge, seen map[*manifest.Edge]bool) bool {
	seen[edge] = true
	return slices.ContainsFunc(edge.AllOutputs(), func(output *manifest.Node) bool {
		return slices.ContainsFunc(output.Consumers, func(user *manifest.Edge) bool { return !user.Phony || !seen[user] && feedsCommand(user, seen) })
	})
}

// loggedTime returns the time by which ninja's log judges a task, or did until it was forgotten.
func (b *build) loggedTime(t *task) time.Time {
	return cmp.Or(b.logs.Started(t.name), time.Unix(0, b.viewOf(t).logged))
}

// forget has ninja build a task's outputs again, in case this build is killed while it replaces them.
func (b *build) forget(t *task, asked bool) error {
	if asked || t.Generator() { // ninja does not compare a generator's commands
		return b.logs.Forget(t.outputNames()...)
	}
	return b.logs.Pause(t.command(), t.RspfileContent(), b.loggedTime(t), t.outputNames()...)
}

// remember takes back forget, for a task that ninja would skip.
func (b *build) remember(t *task) error {
	if b.loggedTime(t).UnixNano() == 0 {
		return nil
	}
	return b.logs.Resume(t.command(), t.RspfileContent(), b.loggedTime(t), t.outputNames()...)
}
