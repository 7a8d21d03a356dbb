package ninja

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path"
	"slices"
	"strconv"
	"sync"

	"github.com/quarrylabs/quarry/internal/client"
	"github.com/quarrylabs/quarry/internal/ninja/command"
	"github.com/quarrylabs/quarry/internal/ninja/disk"
	"github.com/quarrylabs/quarry/internal/ninja/layout"
	"github.com/quarrylabs/quarry/internal/ninja/manifest"
	"github.com/quarrylabs/quarry/internal/ninja/state"
	"github.com/quarrylabs/quarry/internal/ninja/translate"
	"github.com/quarrylabs/quarry/internal/step"
)

var (
	// errRegenerate ends a build that has removed what the generator may have to write again.
	errRegenerate = errors.New("the manifest must be regenerated")
	// errReload ends a build in which a dyndep file has changed since it was read.
	errReload = errors.New("a dyndep file keeps changing")
)

// rootPart names the part of every step's tree that holds what is not the project's.
const rootPart = "root"

// A build brings the targets of one manifest up to date. Its goroutines hold mu except while they wait for something.
type build struct {
	*Project
	farm *client.Client
	mu   sync.Mutex
	wake *sync.Cond // at the end of anything that was going on

	// alone is held by the edges that run here, and by one alone if no file may be hidden from it.
	alone sync.RWMutex

	files        *disk.Table
	dir          disk.ID
	mounts       []disk.ID
	machine      *command.Machine
	declarations command.Declarations
	surroundings surroundings
	translator   *translate.Translator

	byEdge    []*task
	tasks     []*task // those that are planned
	commands  int     // how many of them have one
	targets   []*manifest.Node
	ancestors map[*task][]bool // by index
	dyndeps   map[*manifest.Node]disk.Signature
	spelt     []disk.ID // by index in the state's spellings; 0 until it is wanted

	makers     map[disk.ID][]*task
	hasMakers  []bool
	beneath    map[disk.ID][]*task   // the tasks that have outputs below each directory, once that is wanted
	written    map[disk.ID]bool      // the directories in which some edge has a file
	aliases    map[uint64][]disk.ID  // by inode, the files of edges that have had another name too
	linked     map[uint64][]disk.ID  // by inode, the sources to which edges have given another name
	hasAliases bool                  // of earlier builds too
	created    map[disk.ID]bool      // by edges on this machine, in this build
	tidied     map[disk.ID][]disk.ID // by directory, the files that edges have removed
	mourned    []disk.ID             // files of edges that are gone, which tasks have missed
	// firstWritten has by their names the files that scripts have written in this build, and not in their last runs.
	firstWritten map[string][]disk.ID
	mentions     map[string]map[disk.ID]int // by name, and by the source that it leads to; see timesNamed
	index        layout.Index
	shelf        shelf
	aside        map[disk.ID]intent
	spares       map[disk.ID]string // nil until they have been made
	stuck        map[disk.ID]bool   // they could not be hidden

	ready, forCluster, forHere, forConsole []*task
	going, goingHere, waves, ranInPass     int
	pools                                  map[string]int
	depfiles                               map[disk.ID]bool // of the edges that run here; those that share one take turns
	passAgain                              bool

	cluster
	err        error
	cancel     context.CancelFunc // ends all
	stopRounds context.CancelFunc
	failures   []failure
	reported   int
	refusals   []error
}

type failure struct {
	*step.Failure
	position manifest.Position
}

// onDisk returns a build with no tasks. It can tell where a file lies, and take it.
func (p *Project) onDisk() *build {
	b := &build{
		Project: p, files: p.state.Files, cancel: func() {}, firstWritten: map[string][]disk.ID{},
		ancestors: map[*task][]bool{}, dyndeps: map[*manifest.Node]disk.Signature{}, makers: map[disk.ID][]*task{},
		written: map[disk.ID]bool{}, aliases: map[uint64][]disk.ID{}, linked: map[uint64][]disk.ID{}, aside: map[disk.ID]intent{}, pools: map[string]int{}, depfiles: map[disk.ID]bool{},
		created: map[disk.ID]bool{}, tidied: map[disk.ID][]disk.ID{}, stuck: map[disk.ID]bool{}, shelf: shelf{dir: path.Join(p.workDir(), strconv.Itoa(os.Getpid()))},
	}
	b.files.Rescan()
	b.dir = b.files.Below(disk.Root, p.runner.Dir)
	for _, mount := range p.layout.Mounts {
		b.mounts = append(b.mounts, b.files.Below(disk.Root, mount))
	}
	return b
}

func newBuild(p *Project, farm *client.Client) (b *build, err error) {
	b = p.onDisk()
	b.farm, b.machine, b.cluster = farm, command.NewMachine(p.runner.Dir, os.Environ()), newCluster()
	if b.declarations, err = command.ReadDeclarations(p.layout.Source); err != nil {
		return nil, &InputError{err}
	}
	b.wake, b.surroundings = sync.NewCond(&b.mu), b.readSurroundings()
	workspace := p.layout.Workspace()
	workspace.Root = rootPart
	b.translator = translate.New(workspace, p.options.Platform)
	if b.targets, err = p.graph.Targets(p.options.Targets); err != nil {
		return nil, &InputError{err}
	}
	b.findMakers()
	return b, b.plan(b.targets)
}

// run goes over all tasks in the order of their needs, and again until a pass finds nothing to do. One
// more pass costs little, and catches an edge that ran before another wrote a file that it had looked at.
func (b *build) run(ctx context.Context) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	work, cancel := context.WithCancel(ctx)
	defer cancel()
	rounds, stopRounds := context.WithCancel(work)
	defer stopRounds()
	b.cancel, b.stopRounds = cancel, stopRounds
	for {
		if b.abort(ctx.Err()); !b.stopped() {
			for i := 0; i < len(b.ready) && !b.stopped(); i++ {
				b.abort(b.examine(b.ready[i]))
			}
			b.ready = b.ready[:0]
			b.startHere(work)
			b.startWave(rounds)
		}
		switch {
		case len(b.ready) > 0 && !b.stopped():
		case b.going > 0:
			b.wake.Wait()
		case b.stopped():
			return errors.Join(b.err, errors.Join(b.refusals...))
		case b.passAgain:
			b.beginPass()
		case len(b.forConsole) > 0: // it may run tests, or ninja, which should find nothing to do
			if b.abort(b.save()); !slices.ContainsFunc(b.tasks, func(t *task) bool { return t.phase != done && !t.action && !t.Phony }) {
				b.abort(b.judgeDoubts()) // an action has no second turn
			}
			b.goHere(work, b.forConsole[0])
			b.forConsole = b.forConsole[1:]
		default:
			return b.requireAllDone()
		}
	}
}

// requireAllDone keeps a fault in the scheduling from passing for success.
func (b *build) requireAllDone() error {
	if i := slices.IndexFunc(b.tasks, func(t *task) bool { return t.phase != done }); i >= 0 && len(b.failures) == 0 {
		return fmt.Errorf("%s: the edges that %s waits for wait for one another", b.tasks[i].Position, b.tasks[i].name)
	}
	return nil
}

func (b *build) beginPass() {
	b.passAgain, b.ranInPass, b.forConsole = false, 0, nil
	for _, t := range b.tasks {
		if t.satisfied, t.followers = 0, nil; t.phase != failed {
			t.phase = waiting
		}
	}
	for _, t := range b.tasks {
		b.consider(t)
	}
}

// examine decides what becomes of a task whose needs are done.
func (b *build) examine(t *task) error {
	if b.awaitsDyndep(t) {
		defer b.release(t)
		return b.loadDyndep(t.Dyndep)
	}
	if slices.ContainsFunc(t.allNeeds(), func(need *task) bool { return need.phase != done }) { // a dyndep file has added one
		b.release(t)
		return nil
	}
	if b.runsNothing(t) {
		t.newest = b.newestInput(t)
		b.finish(t)
		return nil
	}
	b.unhideFor(t)
	switch {
	case b.awaitMakers(t):
		b.release(t)
	case b.hadTurn[t.name] != nil:
		b.fail(t, b.hadTurn[t.name], "")
	case b.isDue(t):
		return b.prepare(t)
	case t.isHeld():
		return b.holdBack(t, cmp.Or(t.record, new(state.Record)), t.whyHeld(), disk.Root)
	default:
		settled := t.checked && b.ranInPass == 0
		if b.finish(t); !settled {
			return b.settle(t, false)
		}
	}
	return nil
}

// prepare dispatches a task that is due, unless it needs a file as it was before.
func (b *build) prepare(t *task) error {
	switch must, lost := b.rewind(t, true); {
	case lost != disk.Root && !t.isHeld() && !b.isAsked(t):
		return b.holdBack(t, t.record, "it needs "+b.files.Path(lost)+" as it was at first", disk.Root)
	case lost != disk.Root && !t.isHeld():
		b.refuse(t, fmt.Errorf("%s needs %s as it was at first, and the edge that makes that cannot run again; remove that edge's output to have it run", t.name, b.files.Path(lost)))
	case must:
		t.phase, b.passAgain = parked, true
	default:
		b.dispatch(t)
	}
	return nil
}

// dispatch queues a task that is due.
func (b *build) dispatch(t *task) {
	if b.options.Explain && t.record != nil && !t.always && t.attempts == 0 && !b.holds(t) {
		b.explain(t, "is out of date, since "+b.change(t))
	}
	b.noteReplaced(t)
	b.makeSpares(t)
	b.makeParents(t) // an earlier edge may have removed one
	if b.jobOf(t) != nil {
		t.here = cmp.Or(t.here, b.obstacle(t, t.outputs))
	}
	switch {
	case t.Console():
		b.forConsole = append(b.forConsole, t)
	case b.jobOf(t) != nil && b.mayLeave(t):
		b.forCluster = append(b.forCluster, t)
	default:
		b.forHere = append(b.forHere, t)
	}
}

// spawn runs work, which holds the lock, beside the build's loop.
func (b *build) spawn(work func() error) {
	b.going++
	go func() {
		b.mu.Lock()
		defer b.mu.Unlock()
		b.abort(work())
		b.going--
		b.wake.Signal()
	}()
}

// await calls wait without the lock.
func (b *build) await(wait func()) {
	b.wake.Signal()
	b.mu.Unlock()
	defer b.mu.Lock()
	wait()
}

// commit takes a task's new record, once its outputs are on the disk.
func (b *build) commit(t *task, record *state.Record) {
	record.SortWrites()
	// An edge that runs alone and leaves what it did before gives no other a reason to run.
	same := t.always && t.record != nil && slices.Equal(t.record.Wrote, record.Wrote)
	if b.ranInPass++; !t.Console() || !t.always {
		b.passAgain = b.passAgain || b.ranInPass > 1 || !same
	}
	b.state.Changed = b.state.Changed || !same || record.Command != t.record.Command || !b.looksHold(t, t.record, false)
	if t.record != nil {
		for _, w := range t.record.Wrote {
			if record.Write(w.File) == nil && record.Command != 0 && !b.files.Stat(w.File).Exists() {
				b.unchain(t, w)
			}
		}
		b.state.Changed = b.state.Changed || record.Held != t.record.Held || record.Entry != t.record.Entry
	}
	for _, w := range record.Wrote {
		if stat := b.files.Stat(w.File); record.Command != 0 && !b.isScratch(w.File) && !t.declares(w.File) && b.inProject(w.File) && stat.IsRegular() && !record.Keeps {
			name := b.relative(b.files.Path(w.File))
			b.state.Times[name], b.state.Changed = stat.Modified, b.state.Changed || b.state.Times[name] != stat.Modified
		}
	}
	b.setRecord(t, record)
	b.state.Records[t.name] = record
	t.runs, t.forced = t.runs+1, false
	for _, output := range t.AllOutputs() {
		if loaded, is := b.dyndeps[output]; is && loaded != b.files.Sign(b.locate(output.Path), disk.Bytes) {
			b.abort(errReload)
		}
	}
	for _, id := range record.Missed {
		if makers := b.makersOf(id); len(makers) > 0 && makers[0].Edge == nil {
			b.mourned = append(b.mourned, id)
		}
	}
	if b.goingHere == 0 {
		b.buryDead()
	}
}

// succeed ends a task that has run and been committed.
func (b *build) succeed(t *task, how how, output string) error {
	if err := b.noteRemade(t); err != nil {
		return err
	}
	if must, _ := b.rewind(t, false); must && !t.isHeld() {
		t.phase, t.forced, b.passAgain = parked, true, true
		return nil
	}
	b.show(t, how, Event{Output: output})
	b.finish(t)
	paused := b.logs.Paused(t.name, t.command(), t.RspfileContent()) || t.record.Remote && !b.verdictOn(t, map[*task]*verdict{}).runs
	if err := b.settle(t, true); err != nil || !paused || !b.logs.Current(t.name, t.command(), t.RspfileContent()) {
		return err
	}
	return b.remember(t) // or else a kill would leave it due for ninja
}

func (b *build) stopped() bool {
	return b.err != nil || len(b.refusals) > 0 || b.options.Failures > 0 && len(b.failures) >= b.options.Failures
}

// abort ends the build for an error that is no edge's. It does nothing for nil.
func (b *build) abort(err error) {
	if err != nil && b.err == nil {
		b.err = err
		b.cancel()
	}
}

func (b *build) fail(t *task, cause *step.Failure, output string) {
	t.phase, b.failures = failed, append(b.failures, failure{cause, t.Position})
	if b.show(t, ranHere, Event{Output: output, Failed: true}); b.stopped() {
		b.stopRounds()
	}
}

func (b *build) show(t *task, how how, event Event) {
	if t.how == upToDate {
		b.reported++
	} else if t.Console() {
		how = cached // it was shown when it began
	}
	t.how = max(t.how, how)
	event.Edge, event.Ran, event.Done, event.Total = t.Edge, how != cached, b.reported, b.commands
	b.report.Edge(event)
}

func (b *build) explain(t *task, what string) {
	if b.options.Explain {
		b.report.Note(t.name + " " + what)
	}
}

func (p *Project) noteOnce(text string) {
	if !p.noted[text] {
		p.noted[text] = true
		p.report.Note(text)
	}
}

// save leaves the build directory fit for another command.
func (b *build) save() error {
	defer b.report.Lap("save")
	b.unhide(func(disk.ID) bool { return true })
	b.dropSpares()
	b.dropOriginals()
	b.dateDoubts()
	b.logShared()
	var logsErr error
	var group sync.WaitGroup
	group.Go(func() { logsErr = b.logs.Save() })
	err := b.state.Save()
	if group.Wait(); b.shelf.used > 0 {
		err = errors.Join(err, b.empty(&b.shelf))
	}
	return errors.Join(err, logsErr)
}
