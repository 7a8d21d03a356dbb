package ninja

// This file chooses the tasks that go to the cluster, and which of them go together.

import (
	"cmp"
	"debug/elf"
	"errors"
	"fmt"
	"maps"
	"math"
	"os"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/quarrylabs/quarry/internal/ninja/command"
	"github.com/quarrylabs/quarry/internal/ninja/disk"
	"github.com/quarrylabs/quarry/internal/ninja/manifest"
	"github.com/quarrylabs/quarry/internal/ninja/verdict"
	"github.com/quarrylabs/quarry/internal/recipe"
)

const (
	// MaxRspfileBytes bounds the response file of an edge on the cluster, where it travels among the arguments.
	MaxRspfileBytes = 1 << 20
	// maxRoundsPerWave bounds the builds into which the tasks that are ready together are divided.
	maxRoundsPerWave = 16
)

// errNotYet says that a command cannot be judged before a task that it needs is done.
var errNotYet = errors.New("its response file is yet to be made")

// jobOf returns a task's command if that is understood. If not, t.here says why, unless it is too early to tell.
func (b *build) jobOf(t *task) *command.Job {
	if t.job != nil || t.here != "" || b.runsNothing(t) {
		return t.job
	}
	job, err := b.understand(t)
	if t.job = job; err != nil && (!errors.Is(err, errNotYet) || t.phase == active) {
		t.here = err.Error()
	}
	return t.job
}

func (b *build) understand(t *task) (*command.Job, error) {
	switch rsp := t.RspfileContent(); {
	case t.Console():
		return nil, errors.New("it is in the console pool")
	case t.always:
		return nil, errors.New("ninja runs it every time")
	case b.machine.Objection != nil:
		return nil, b.machine.Objection
	case len(rsp) > MaxRspfileBytes:
		return nil, errors.New("its response file is too large for a step")
	case !utf8.ValidString(t.name + "\x00" + t.command() + "\x00" + rsp + "\x00" + b.runner.Dir):
		return nil, errors.New("its command is not UTF-8")
	case recipe.CheckMountPath(b.layout.Mounts[len(b.layout.Mounts)-1]) != nil:
		return nil, errors.New("no step can work in " + b.runner.Dir)
	case t.Deps() != "" && t.Deps() != "gcc":
		return nil, fmt.Errorf("its deps are of the kind %q", t.Deps())
	}
	var job *command.Job
	var err error
	if declaration := b.declarations.Find(t.Rule, t.outputNames()); declaration != nil {
		job = declaration.Job(t.command(), paths(slices.Concat(t.Inputs, t.Implicit)))
	} else if job, err = command.Understand(t.command(), reader{b, t}); err != nil {
		return nil, err
	}
	for _, name := range job.Owns {
		if !t.declares(b.locate(name)) {
			return nil, fmt.Errorf("it changes %s, which is not its output", name)
		}
	}
	for _, name := range slices.Concat(job.Writes, t.outputNames()) {
		if !b.inProject(b.locate(name)) {
			return nil, fmt.Errorf("it writes %s, outside the project", name)
		}
	}
	return job, nil
}

func paths(nodes []*manifest.Node) []string {
	names := make([]string, len(nodes))
	for i, node := range nodes {
		names[i] = node.Path
	}
	return names
}

// reader implements command.Reader for one task.
type reader struct {
	*build
	task *task
}

func (r reader) Program(word string) string {
	found, made := r.machine.Find(word), false
	isMade := func(id disk.ID) bool { return len(r.makersOf(id)) > 0 && !r.files.Stat(id).IsDir() }
	id := r.files.Resolve(r.dir, found, true, func(id disk.ID) { made = made || isMade(id) })
	if made || !strings.Contains(word, "/") && slices.ContainsFunc(r.searchOfPath(word), isMade) || !r.files.Stat(id).IsRegular() {
		return ""
	}
	return r.files.Path(id)
}

// isPlain reports whether a task's command may be observed on the user's disk.
func (b *build) isPlain(t *task) bool {
	if !t.plainKnown {
		t.plainKnown, t.plain = true, command.IsPlain(command.WithoutLaunchers(t.command()), func(word string) string {
			program := reader{b, t}.Program(word)
			if _, known := b.binaries[program]; !known { // a script with a compiler's name may do anything
				file, err := elf.Open(program)
				b.binaries[program] = err == nil && file.Close() == nil
			}
			if !b.binaries[program] {
				return ""
			}
			return program
		})
	}
	return t.plain
}

func (r reader) KeepsLaunchers() bool { return r.machine.KeepsLaunchers }

func (r reader) ReadFile(name string) (string, error) {
	id := r.files.Resolve(r.dir, name, true, nil)
	if rspfile := r.task.Rspfile(); rspfile != "" && id == r.locate(rspfile) {
		return r.task.RspfileContent(), nil
	}
	if r.task.phase != active && slices.ContainsFunc(r.task.needs, func(need *task) bool { return need.phase != done && !r.isUnderstood(need) }) ||
		slices.ContainsFunc(r.makersOf(id), func(m *task) bool { return m.phase != done }) {
		return "", errNotYet
	}
	r.responses[r.task] = append(r.responses[r.task], response{id, r.files.Sign(id, disk.Bytes)})
	text, err := os.ReadFile(r.files.Path(id))
	return string(text), err
}

func (b *build) isUnderstood(t *task) bool { return t.job != nil || t.Phony }

// A response is a response file as it was when a command was judged.
type response struct {
	file      disk.ID
	signature disk.Signature
}

// mayLeave reports whether a task whose command is understood may go to the cluster now.
func (b *build) mayLeave(t *task) bool {
	if r := t.record; t.here == "" && r != nil && r.Here != "" && r.Command == b.hashCommand(t, r) {
		t.here, t.lasting = r.Here, true
	}
	if b.offline {
		t.here = cmp.Or(t.here, "no cluster is in reach")
	}
	for _, id := range t.outputs {
		switch stat := b.files.Stat(id); {
		case t.here != "":
		case stat.IsDir() || !b.makeParent(id):
			t.here = b.files.Path(id) + " is a directory, or lies in one that an edge makes"
		case stat.Exists() && !t.job.Compiles() && !t.job.Links() && !b.made(t, id):
			t.here = "its output " + b.files.Path(id) + " may be a source too"
		}
	}
	if t.here == "" && t.Depfile() != "" {
		b.makeParent(b.locate(t.Depfile()))
	}
	return t.here == ""
}

// makeParent makes the directory that an output goes in, as ninja does, unless an edge is to make that.
func (b *build) makeParent(output disk.ID) (isThere bool) {
	dir := b.files.Parent(output)
	if !b.files.Stat(dir).Exists() && len(b.makersOf(dir)) == 0 && b.makeParent(dir) {
		_ = os.Mkdir(b.files.Path(dir), 0o777) // the edge will say what is wrong
		b.files.Refresh(dir)
	}
	return b.files.Stat(b.files.Resolve(b.files.Parent(dir), b.files.Name(dir), true, nil)).IsDir()
}

// A wave is the tasks that are sent together. Each of its rounds is one build, with each task after those that it needs.
type wave struct {
	rounds  [][]*task
	roundOf map[*task]int
	copies  map[*task]bool // it or one that it needs makes text, which cannot be searched for includes before it is there
	gates   map[*task]int
}

// gather divides tasks that are ready into rounds, and adds those that wait only for them.
//
// A round's results arrive when all of it has ended. So that an edge on this machine waits only
// for what it needs, the tasks are divided by the first such edge that depends on them.
func (b *build) gather(ready []*task) *wave {
	w := &wave{roundOf: map[*task]int{}, copies: map[*task]bool{}, gates: map[*task]int{}}
	roundOfGate := map[int]int{}
	for _, t := range ready {
		roundOfGate[b.gate(w, t)] = 0
	}
	gates := slices.Sorted(maps.Keys(roundOfGate))
	w.rounds = make([][]*task, min(len(gates), maxRoundsPerWave))
	for i, gate := range gates {
		roundOfGate[gate] = i * len(w.rounds) / len(gates)
	}
	lacking := map[*task]int{} // how many of a task's needs are yet to be done or join
	for pending := ready; len(pending) > 0; pending = pending[1:] {
		t := pending[0]
		round := roundOfGate[b.gate(w, t)]
		t.phase, w.roundOf[t], w.rounds[round] = active, round, append(w.rounds[round], t)
		w.copies[t] = w.copies[t] || t.job != nil && t.job.Copies
		for _, user := range t.users {
			if _, known := lacking[user]; !known {
				for _, need := range user.allNeeds() {
					if need.phase != done {
						lacking[user]++
					}
				}
			}
			w.copies[user] = w.copies[user] || w.copies[t]
			if lacking[user]--; lacking[user] > 0 || user.phase != waiting {
				continue
			}
			if own, has := roundOfGate[b.gate(w, user)]; has && own == round && b.mayJoin(w, user, round) {
				user.phase, pending = active, append(pending, user)
			}
		}
	}
	return w
}

// gate returns the index of the first task on this machine that depends on t, or math.MaxInt.
func (b *build) gate(w *wave, t *task) int {
	gate, known := w.gates[t]
	if known {
		return gate
	}
	gate = math.MaxInt
	w.gates[t] = gate // former users could close a cycle
	for _, user := range t.users {
		switch {
		case user.Console():
		case b.runsNothing(user) || b.jobOf(user) != nil && user.here == "":
			gate = min(gate, b.gate(w, user))
		default:
			gate = min(gate, user.index)
		}
	}
	w.gates[t] = gate
	return gate
}

// mayJoin reports whether a task can be sent along with those that it waits for, and is likely to be due by then.
func (b *build) mayJoin(w *wave, t *task, round int) bool {
	if b.awaitsDyndep(t) ||
		!b.runsNothing(t) && (b.jobOf(t) == nil || !b.mayLeave(t) || w.copies[t] && t.job.Compiles() || t.commits > 0) {
		return false
	}
	if _, err := b.awaitDeps(t); err != nil { // it will meet that again
		return false
	}
	b.awaitMakers(t, t.record)
	if slices.ContainsFunc(t.allNeeds(), func(need *task) bool {
		other, joined := w.roundOf[need]
		return need.phase != done && (!joined || other != round)
	}) {
		return false
	}
	return b.runsNothing(t) || b.doubtOf(t).level != verdict.None ||
		slices.ContainsFunc(slices.Concat(t.Inputs, t.Implicit), func(input *manifest.Node) bool {
			return input.Producer != nil && b.byEdge[input.Producer.ID].phase != done
		})
}
