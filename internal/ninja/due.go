package ninja

// This file says which edges ninja would run, and keeps ninja's logs such that it does, after a build of ours, just
// the work that it would have had after one of its own. Nothing here looks at a record.

import (
	"os"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/quarrylabs/quarry/internal/ninja/disk"
	"github.com/quarrylabs/quarry/internal/ninja/local"
	"github.com/quarrylabs/quarry/internal/ninja/logs"
	"github.com/quarrylabs/quarry/internal/ninja/manifest"
)

// An input is a file by whose time ninja judges an edge.
type input struct {
	file  disk.ID
	node  *manifest.Node // nil if only depfiles name it
	maker *task          // nil for a source
}

func (b *build) inputNamed(name string) *input {
	in := b.inputs[name]
	if in == nil {
		in = &input{file: b.files.Resolve(b.dir, name, true, nil), node: b.graph.Nodes[name]}
		if in.node != nil && in.node.Producer != nil {
			in.maker = b.byEdge[in.node.Producer.ID]
		}
		b.inputs[name] = in
	}
	return in
}

// inputsOf leaves out order-only inputs. It reports whether what the task's depfile named is known.
func (b *build) inputsOf(t *task) (inputs []*input, known bool) {
	var logged []uint32
	var deps []string
	switch known = true; {
	case t.Phony:
	case t.Deps() != "":
		logged, known = b.logs.NumberedDeps(t.name)
	case t.Depfile() != "":
		if t.depfile == nil {
			t.depfile = new(readDepfile(b.runner.Path(t.Depfile())))
		}
		depfile := t.depfile
		deps, known = depfile.Inputs, len(depfile.Outputs) > 0 && manifest.Canonical(depfile.Outputs[0]) == t.name
	}
	inputs = make([]*input, 0, len(t.Inputs)+len(t.Implicit)+len(deps)+len(logged))
	for _, name := range append(paths(slices.Concat(t.Inputs, t.Implicit)), deps...) {
		inputs = append(inputs, b.inputNamed(name))
	}
	names := b.logs.Paths()
	b.logged = append(b.logged, make([]*input, len(names)-len(b.logged))...)
	for _, number := range logged {
		if b.logged[number] == nil {
			b.logged[number] = b.inputNamed(names[number])
		}
		inputs = append(inputs, b.logged[number])
	}
	return inputs, known
}

// readDepfile returns nothing for a missing or damaged one, with which ninja runs the edge.
func readDepfile(name string) manifest.Depfile {
	text, _ := os.ReadFile(name)
	depfile, _ := manifest.ParseDepfile(text)
	for i, input := range depfile.Inputs {
		depfile.Inputs[i] = manifest.Canonical(input)
	}
	return depfile
}

// timeOf is 0 for a file that is missing. A phony edge's output has the time of its newest input.
func (b *build) timeOf(in *input) int64 {
	stat := b.files.Stat(in.file)
	if in.node != nil && (in.maker != nil || stat.IsLink()) { // an edge may have made a link since it was resolved
		stat = b.statOf(in.node.Path)
	} else if stat.IsLink() {
		stat = b.statOf(b.files.Path(in.file))
	}
	switch {
	case stat.Exists():
		return max(stat.Modified, 1)
	case in.maker != nil:
		return in.maker.newest
	}
	return 0
}

func (b *build) newestOf(inputs []*input) (newest int64) {
	for _, in := range inputs {
		newest = max(newest, b.timeOf(in))
	}
	return newest
}

// isDue reports whether ninja would run a task, on the files as they are. Once it has had its turn, only an input
// that this build has made anew since can make it due.
func (b *build) isDue(t *task) bool {
	inputs, known := b.inputsOf(t)
	if t.forced || slices.ContainsFunc(inputs, func(in *input) bool {
		return in.node != nil && b.renewed[in.node] > t.turn
	}) {
		return true
	} else if t.turn > 0 {
		return false
	} else if t.Phony {
		return len(t.AllInputs()) == 0 && !b.exists(t.name)
	}
	if !known || slices.ContainsFunc(inputs, func(in *input) bool { return in.maker == nil && b.timeOf(in) == 0 }) {
		return true
	}
	newest := b.newestOf(inputs)
	return slices.ContainsFunc(t.outputNames(), func(name string) bool { return b.isOutdated(t, name, newest) })
}

func (b *build) isOutdated(t *task, output string, newest int64) bool {
	stat, started := b.statOf(output), b.logs.Started(output)
	logged := !started.IsZero()
	return !stat.Exists() || stat.Modified < newest && (!b.mayRestat(t) || !logged) ||
		logged && started.UnixNano() < newest ||
		!t.Generator() && !b.logs.Current(output, t.command(), t.RspfileContent()) ||
		t.Deps() != "" && output == t.name && !b.logs.HasDeps(output, time.Unix(0, stat.Modified))
}

// mayRestat reports whether a task has restat, or may yet get it from its dyndep file.
func (b *build) mayRestat(t *task) bool { return t.Restat() || b.awaitsDyndep(t) }

// isDueAnyway reports whether ninja is sure to run a task, whatever the edges with restat that it waits for do.
func (b *build) isDueAnyway(t *task, known map[*task]bool) bool {
	due, met := known[t]
	if !met {
		known[t] = false // a depfile can close a cycle
		inputs, _ := b.inputsOf(t)
		due = !b.generators[t.Edge] && (b.isDue(t) || slices.ContainsFunc(inputs, func(in *input) bool {
			m := in.maker
			return m != nil && m.phase != done && (m.Phony || !b.mayRestat(m)) && b.isDueAnyway(m, known)
		}))
		known[t] = due
	}
	return due
}

// awaitDeps has a task wait for the edges whose outputs its depfile named, which ninja builds too.
func (b *build) awaitDeps(t *task) (waits bool, _ error) {
	if t.Phony || t.Depfile() == "" && t.Deps() == "" {
		return false, nil
	}
	inputs, _ := b.inputsOf(t)
	for _, in := range inputs[len(t.Inputs)+len(t.Implicit):] {
		m := in.maker
		if m == nil || m == t || len(m.AllInputs()) == 0 && m.Phony {
			continue
		}
		if !m.planned {
			if err := b.plan([]*manifest.Node{in.node}); err != nil {
				return false, err
			}
		}
		if !b.dependsOn(t, m) && !b.dependsOn(m, t) {
			b.follow(t, m)
			waits = waits || m.phase != done
		}
	}
	return waits, nil
}

// renew makes due the edges that have one of these as an input.
func (b *build) renew(outputs ...*manifest.Node) {
	b.clock++
	for _, output := range outputs {
		b.renewed[output] = b.clock
	}
}

// finishPhony ends a task that runs nothing.
func (b *build) finishPhony(t *task) {
	if t.Phony && b.isDue(t) {
		b.renew(t.AllOutputs()...)
	}
	inputs, _ := b.inputsOf(t)
	t.newest = b.newestOf(inputs)
	b.finish(t)
}

// outputTimes is 0 for each that is missing.
func (b *build) outputTimes(t *task) (times []int64) {
	for _, name := range t.outputNames() {
		times = append(times, b.statOf(name).Modified)
	}
	return times
}

// log tells ninja, and the edges after it, of a task whose outputs had the given times before. A run that has not
// Began stands for one on the files as they are now. With restat, an output that has its old time makes no edge due.
func (b *build) log(t *task, before []int64, run local.Run, restat bool) {
	entry := logs.Run{Command: t.command(), RspfileContent: t.RspfileContent(), HasDeps: t.Deps() != ""}
	for _, dep := range run.Deps {
		entry.Deps = append(entry.Deps, manifest.Canonical(dep))
	}
	t.depfile, t.undated = nil, time.Time{}
	var made int64
	var untouched bool
	for i, output := range t.AllOutputs() {
		logged, stat := logs.Output{Path: output.Path}, b.statOf(output.Path)
		if stat.Exists() {
			logged.Modified = time.Unix(0, stat.Modified)
		}
		entry.Outputs, made = append(entry.Outputs, logged), max(made, stat.Modified)
		if restat && stat.Modified == before[i] {
			untouched = true
		} else {
			b.renew(output)
		}
	}
	if ran := !run.Began.IsZero(); ran {
		if entry.Took = time.Since(run.Began); b.logs.DatesByStart() && (!restat || untouched) {
			made = run.Began.UnixNano()
		}
	}
	if untouched {
		b.logs.Record(entry) // for its deps
		inputs, _ := b.inputsOf(t)
		made = max(made, b.newestOf(inputs))
	}
	entry.Started = time.Unix(0, made)
	b.logs.Record(entry)
}

// touch dates an output that is right already as its command would have. It takes the time of the newest input, which
// the last look at that has vouched for, and so hides no later edit. It spares links, which may lead to another's file.
func (b *build) touch(id disk.ID, newest int64) error {
	newest = min(newest, time.Now().UnixNano())
	if stat := b.files.Stat(id); stat.Modified >= newest || !stat.IsRegular() || stat.Links > 1 {
		return nil
	}
	defer b.files.Wrote(id, b.files.Node(id))
	return os.Chtimes(b.files.Path(id), time.Time{}, time.Unix(0, newest))
}

// logShared is log for a task that is due, and whose outputs the cluster has made, now or before.
func (b *build) logShared(t *task, before []int64, deps []string) error {
	t.depfile = nil
	inputs, _ := b.inputsOf(t)
	if t.Deps() != "" {
		inputs = inputs[:len(t.Inputs)+len(t.Implicit)]
		for _, dep := range deps {
			inputs = append(inputs, b.inputNamed(manifest.Canonical(dep)))
		}
	}
	newest := b.newestOf(inputs)
	for _, name := range t.outputNames() {
		// With restat, an output that has come back equal stays as it is. But a stamp is there to be touched.
		if id := b.locate(name); !t.Restat() || b.files.Stat(id).Size == 0 {
			if err := b.touch(id, newest); err != nil {
				return err
			}
		}
	}
	b.log(t, before, local.Run{Deps: deps}, t.Restat())
	return nil
}

// isAlways reports whether ninja runs an edge, or for a phony one what depends on it, in every build.
func (b *build) isAlways(t *task) bool {
	if !t.alwaysKnown {
		t.alwaysKnown = true // which ends a cycle
		t.always = t.Phony && len(t.AllInputs()) == 0 && !b.exists(t.name) ||
			isCMakeTarget(t.Edge) && !b.exists(t.name) ||
			slices.ContainsFunc(slices.Concat(t.Inputs, t.Implicit), func(input *manifest.Node) bool {
				return input.Producer != nil && input.Producer.Phony && b.isAlways(b.byEdge[input.Producer.ID])
			})
	}
	return t.always
}

// isCMakeTarget knows add_custom_target by the output that CMake gives it, which is never written.
func isCMakeTarget(edge *manifest.Edge) bool {
	name := edge.Name()
	return edge.Rule == "CUSTOM_COMMAND" && path.Base(path.Dir(name)) == "CMakeFiles" &&
		!strings.HasSuffix(name, "-complete") && (path.Ext(name) == "" || path.Ext(name) == ".util")
}

// isAction reports whether a task is one such as "install" or "test": it writes no output, and neither a command nor
// the default targets need it.
func (b *build) isAction(t *task) bool {
	return (t.Console() || isCMakeTarget(t.Edge) || t.record != nil && t.record.Keeps) && b.endsInNothing(t)
}

func (b *build) endsInNothing(t *task) bool { return b.hasNoResult(t) && !b.isDefault(t) }

func (b *build) hasNoResult(t *task) bool {
	return !slices.ContainsFunc(t.outputNames(), b.exists) && !feedsCommand(t.Edge, map[*manifest.Edge]bool{})
}

// isDefault reports whether the default targets need a task. A manifest that names none has all for its defaults, even
// "install". Those count only in a build that names none either.
func (b *build) isDefault(t *task) bool {
	if len(b.graph.Defaults) == 0 {
		return len(b.options.Targets) == 0
	}
	if b.defaults == nil {
		b.defaults = map[*manifest.Edge]bool{}
		edges, _ := b.graph.Needed(b.graph.Defaults) // with a cycle, they cannot be built
		for _, edge := range edges {
			b.defaults[edge] = true
		}
	}
	return b.defaults[t.Edge]
}

func feedsCommand(edge *manifest.Edge, seen map[*manifest.Edge]bool) bool {
	seen[edge] = true
	return slices.ContainsFunc(edge.AllOutputs(), func(output *manifest.Node) bool {
		return slices.ContainsFunc(output.Consumers, func(user *manifest.Edge) bool {
			return !user.Phony || !seen[user] && feedsCommand(user, seen)
		})
	})
}
