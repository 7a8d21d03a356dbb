package ninja

import (
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/ninja/command"
	"github.com/quarrylabs/quarry/internal/ninja/disk"
	"github.com/quarrylabs/quarry/internal/ninja/manifest"
	"github.com/quarrylabs/quarry/internal/ninja/state"
	"github.com/quarrylabs/quarry/internal/ninja/verdict"
)

// A task is an edge of the manifest, or one that is gone and has left files behind.
type task struct {
	*manifest.Edge // nil if it is gone
	name           string
	outputs        []disk.ID // those that it declares, and a depfile that stays
	record         *state.Record
	foreign        bool // it has no Edge, since that is in another manifest

	planned     bool // the targets need it
	index       int  // in build.tasks
	always      bool // ninja runs it, or for a phony edge what depends on it, in every build
	alwaysKnown bool
	needs       []*task
	learnt      []*task // further needs, whose files it was seen to use
	users       []*task // perhaps more than once, and perhaps no longer

	phase     phase
	satisfied int               // how many of needs are known to be done
	turn      int               // the build's clock when it was last done, or 0
	forced    bool              // it is due whatever ninja's logs say
	commits   int               // of its record, in this build
	depfile   *manifest.Depfile // one that stays on the disk, once it has been read
	newest    int64             // for a phony edge, the time that its outputs have for ninja

	// These are about its present turn.
	facts   verdict.Facts
	doubt   doubt
	spoilt  disk.ID   // see isSpoilt
	ranHere bool      // on the user's disk
	began   time.Time // that run

	undated    time.Time // what ninja would log for it, while the log has the time of a swap instead
	checking   bool      // --check compares what it made on the cluster with a try here
	unverified string

	plain, plainKnown bool // see command.IsPlain

	text    string       // of its command, once that is wanted
	job     *command.Job // if the command is understood, once that has been asked
	here    string       // why it runs on this machine
	lasting bool         // and will for as long as its command is the same

	attempts  int     // on the cluster, that were of no use
	lessons   int     // how many files had been learnt of when the last of those began
	mayReturn bool    // to the cluster, if more are before it has its turn here
	followers []*task // the rest of a round that ended at its failure
	suspected bool    // it has waited for every edge that might write a file which it missed
	how       how
}

// A phase is where a task stands in the present pass.
type phase uint8

const (
	waiting phase = iota
	active
	done
	failed
)

// How an edge's outputs came about in this build.
type how uint8

const (
	upToDate how = iota
	cached
	ranOnCluster
	ranHere
)

func (t *task) command() string {
	if t.text == "" {
		t.text = t.Command()
	}
	return t.text
}

func (t *task) allNeeds() []*task {
	if len(t.learnt) == 0 {
		return t.needs
	}
	return slices.Concat(t.needs, t.learnt)
}

func (t *task) declares(id disk.ID) bool { return slices.Contains(t.outputs, id) }

// files returns those that a task declares, and those that it last wrote.
func (t *task) files() []disk.ID {
	files := slices.Clone(t.outputs)
	for i := 0; t.record != nil && i < len(t.record.Wrote); i++ {
		if id := t.record.Wrote[i].File; !t.declares(id) {
			files = append(files, id)
		}
	}
	return files
}

// creates reports whether a task makes a file from nothing.
func (t *task) creates(id disk.ID) bool {
	if w := t.record.Write(id); w != nil {
		return w.Before == disk.Absent && (w.After != disk.Absent || t.declares(id))
	}
	return t.declares(id)
}

// leaves reports whether a task's last run left a file.
func (t *task) leaves(id disk.ID) bool {
	w := t.record.Write(id)
	return w != nil && w.After != disk.Absent
}

func (t *task) outputNames() (names []string) {
	for _, output := range t.AllOutputs() {
		names = append(names, output.Path)
	}
	return names
}

// runsNothing reports whether a task is phony, or has had its turn with the manifest's regeneration.
func (b *build) runsNothing(t *task) bool { return t.Phony || b.generators[t.Edge] }

// plan adds the tasks that nodes need.
func (b *build) plan(nodes []*manifest.Node) error {
	edges, err := b.graph.Needed(nodes)
	if err != nil {
		return &InputError{err}
	}
	for _, node := range nodes {
		if node.Producer == nil && !b.exists(node.Path) {
			return &InputError{fmt.Errorf("%q is missing, and no edge makes it", node.Path)}
		}
	}
	first := len(b.tasks)
	for _, edge := range edges {
		if t := b.byEdge[edge.ID]; !t.planned {
			t.planned, t.index, b.tasks = true, len(b.tasks), append(b.tasks, t)
			if err := b.connect(t); err != nil {
				return err
			}
			if !b.runsNothing(t) {
				b.commands++
			}
		}
	}
	for _, t := range b.tasks[first:] {
		b.consider(t)
	}
	return nil
}

// connect gives a task the needs that the graph now has for it.
func (b *build) connect(t *task) error {
	t.needs, t.satisfied = t.needs[:0], 0
	if b.isAlways(t); t.Deps() == "" && t.Depfile() != "" {
		b.inputsOf(t) // as ninja does, before another edge can write the same depfile
	}
	for _, input := range t.AllInputs() {
		if input.Producer == nil {
			if !b.exists(input.Path) {
				return &InputError{fmt.Errorf("%s: %q, needed by %q, is missing, and no edge makes it", t.Position, input.Path, t.name)}
			}
			continue
		}
		need := b.byEdge[input.Producer.ID]
		t.needs, need.users = append(t.needs, need), append(need.users, t)
	}
	clear(b.ancestors)
	return nil
}

// locate returns the file that a path of the manifest names. It follows no link at the end.
func (b *build) locate(name string) disk.ID { return b.files.Resolve(b.dir, name, false, nil) }

// statOf follows links, as ninja does.
func (b *build) statOf(name string) disk.Stat {
	return b.files.Stat(b.files.Resolve(b.dir, name, true, nil))
}

func (b *build) exists(name string) bool { return b.statOf(name).Exists() }

// consider queues a task that has nothing left to wait for.
func (b *build) consider(t *task) {
	for t.satisfied < len(t.needs) && t.needs[t.satisfied].phase == done {
		t.satisfied++
	}
	if t.phase == waiting && t.satisfied == len(t.needs) && !slices.ContainsFunc(t.learnt, func(need *task) bool { return need.phase != done }) {
		t.phase, b.ready = active, append(b.ready, t)
	}
}

// release has a task looked at afresh, once all that it needs is done.
func (b *build) release(t *task) {
	t.phase = waiting
	b.consider(t)
}

func (b *build) finish(t *task) {
	b.clock++
	t.phase, t.turn = done, b.clock
	b.releaseFollowers(t)
	for _, user := range t.users {
		b.consider(user)
	}
}

// follow makes t wait for another task, which must not depend on it.
func (b *build) follow(t, need *task) {
	t.learnt, need.users = append(t.learnt, need), append(need.users, t)
	clear(b.ancestors)
}

// dependsOn reports whether t needs other at any remove.
func (b *build) dependsOn(t, other *task) bool {
	const mostRemembered = 1024
	if !t.planned || !other.planned {
		return false
	}
	set := b.ancestors[t]
	if set == nil {
		if len(b.ancestors) == mostRemembered {
			clear(b.ancestors)
		}
		set = make([]bool, len(b.tasks))
		for pending := []*task{t}; len(pending) > 0; {
			next := pending[len(pending)-1]
			pending = pending[:len(pending)-1]
			for _, need := range next.allNeeds() {
				if !set[need.index] {
					set[need.index], pending = true, append(pending, need)
				}
			}
		}
		b.ancestors[t] = set
	}
	return set[other.index]
}

// loadDyndep adds to the graph what a file that is up to date lists.
func (b *build) loadDyndep(file *manifest.Node) error {
	text, err := os.ReadFile(b.runner.Path(file.Path))
	if err == nil {
		err = b.graph.LoadDyndep(file, text)
	}
	if err != nil {
		return &InputError{err}
	}
	b.dyndeps[file] = b.files.Sign(b.locate(file.Path), disk.Bytes)
	clear(b.inputs)
	b.readers, b.logged = nil, nil
	var changed []*task
	var outputs []*manifest.Node
	for _, edge := range file.Consumers {
		if t := b.byEdge[edge.ID]; edge.Dyndep == file {
			if b.declare(t); t.planned {
				changed, outputs = append(changed, t), append(outputs, edge.AllOutputs()...)
			}
		}
	}
	if err := b.plan(outputs); err != nil {
		return err
	}
	for _, t := range changed {
		if err := b.connect(t); err != nil {
			return err
		}
	}
	for _, t := range b.tasks { // what was learnt could now close a cycle, and will be learnt again
		if len(t.learnt) > 0 {
			t.learnt = nil
			b.consider(t)
		}
	}
	return nil
}

func (b *build) awaitsDyndep(t *task) bool {
	_, loaded := b.dyndeps[t.Dyndep]
	return t.Dyndep != nil && !loaded
}
