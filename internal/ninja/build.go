package ninja

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quarrylabs/quarry/internal/git"
	"github.com/quarrylabs/quarry/internal/ninja/command"
	"github.com/quarrylabs/quarry/internal/ninja/disk"
	"github.com/quarrylabs/quarry/internal/ninja/manifest"
	"github.com/quarrylabs/quarry/internal/ninja/state"
	"github.com/quarrylabs/quarry/internal/ninja/translate"
	"github.com/quarrylabs/quarry/internal/ninja/verdict"
	"github.com/quarrylabs/quarry/internal/step"
)

// errReload ends a build in which a dyndep file has changed since it was read.
var errReload = errors.New("a dyndep file keeps changing")

// maxCommits bounds how often one build runs or tries an edge whose inputs other edges keep changing.
const maxCommits = 8

// rootPart names the part of every step's tree that holds what is not the project's.
const rootPart = "root"

// A build brings the targets of one manifest up to date. Its goroutines hold mu except while they wait for something.
type build struct {
	*Project
	mu   sync.Mutex
	wake *sync.Cond // at the end of anything that was going on

	files         *disk.Table
	dir, checkout disk.ID
	mounts        []disk.ID
	machine       *command.Machine
	declarations  command.Declarations
	surroundings  surroundings
	translator    *translate.Translator

	byEdge    []*task
	tasks     []*task // those that are planned
	commands  int     // how many of them have one
	targets   []*manifest.Node
	defaults  map[*manifest.Edge]bool // see isDefault
	ancestors map[*task][]bool        // by index
	dyndeps   map[*manifest.Node]disk.Signature

	inputs         map[string]*input
	logged         []*input               // by their numbers in ninja's log, once they are wanted
	clock          int                    // counts what has happened, from 1
	renewed        map[*manifest.Node]int // when each output was last made anew
	readers        map[disk.ID][]*task    // for which ninja has each file as an input, once that is wanted
	configurations []*configuration       // the generator's attempts
	// redatesManifest says that swaps do not make the generator due.
	redatesManifest bool
	// atRisk are files that a swap would have overwritten, and that only ninja's log vouches for. That takes an edit
	// for ninja's work after "ninja -t restat", so they are kept too.
	atRisk  []disk.ID
	cleared map[*task]bool // no script would run because of them

	makers    map[disk.ID][]*task
	hasMakers []bool
	gone      []*task
	orphans   *task
	named     *names                // once they are wanted
	kept      map[disk.ID]bool      // likewise; see keptForGenerator
	parents   map[disk.ID]bool      // the directories that ninja makes for outputs
	written   map[disk.ID]bool      // the directories in which some edge has a file
	tidied    map[disk.ID][]disk.ID // by directory, the files that edges have removed
	index     git.Checkouts

	unreadable atomic.Pointer[InputError] // see standings

	ready, forCluster, forHere, forConsole []*task
	going, goingHere, waves                int
	pools                                  map[string]int
	goingByKind                            map[bool]int     // here, by whether they are actions
	depfiles                               map[disk.ID]bool // of the edges that run here; those that share one take turns
	passAgain                              bool
	unsaved                                bool      // only the state can tell whose a new file is
	saveAfter                              time.Time // so that saving takes a tenth of the time at most

	cluster
	err        error
	interrupt  context.Context    // only its end reaches the commands on the user's disk
	cancel     context.CancelFunc // ends all else
	stopRounds context.CancelFunc
	failures   []failure
	reported   int
	unverified map[string]string // why, by edge
}

type failure struct {
	*step.Failure
	position manifest.Position
}

// newBuild returns a build with no tasks.
func (p *Project) newBuild() (b *build, err error) {
	b = &build{
		Project: p, files: p.state.Files, machine: command.NewMachine(p.runner.Dir, os.Environ()),
		ancestors: map[*task][]bool{}, dyndeps: map[*manifest.Node]disk.Signature{},
		inputs: map[string]*input{}, clock: 1, renewed: map[*manifest.Node]int{}, cleared: map[*task]bool{},
		makers: map[disk.ID][]*task{}, parents: map[disk.ID]bool{}, written: map[disk.ID]bool{},
		tidied: map[disk.ID][]disk.ID{}, pools: map[string]int{}, depfiles: map[disk.ID]bool{},
		goingByKind: map[bool]int{},
		cluster:     newCluster(), cancel: func() {}, stopRounds: func() {}, unverified: map[string]string{},
	}
	b.dir, b.checkout = b.files.Below(disk.Root, p.runner.Dir), b.files.Below(disk.Root, p.layout.Checkout)
	for _, mount := range p.layout.Mounts {
		b.mounts = append(b.mounts, b.files.Below(disk.Root, mount))
	}
	if b.declarations, err = command.ReadDeclarations(p.layout.Source); err != nil {
		return nil, &InputError{err}
	}
	b.wake, b.surroundings = sync.NewCond(&b.mu), b.readSurroundings()
	workspace := p.layout.Workspace()
	workspace.Root = rootPart
	b.translator = translate.New(workspace, p.options.Platform)
	return b, nil
}

func (b *build) planTargets() (err error) {
	if b.targets, err = b.graph.Targets(b.options.Targets); err != nil {
		return &InputError{err}
	}
	return b.plan(b.targets)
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
	b.interrupt, b.cancel, b.stopRounds = ctx, cancel, stopRounds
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
		case b.going > 0 && b.unsaved && time.Now().After(b.saveAfter): // in case this build is killed
			began := time.Now()
			b.abort(cmp.Or(b.logs.Checkpoint(), b.state.Save()))
			b.unsaved, b.saveAfter = false, time.Now().Add(10*time.Since(began))
		case b.going > 0 && b.unsaved:
			timer := time.AfterFunc(time.Until(b.saveAfter), func() { b.locked(b.wake.Signal) })
			b.wake.Wait()
			timer.Stop()
		case b.going > 0:
			b.wake.Wait()
		case b.stopped():
			return b.err
		case b.passAgain:
			b.beginPass()
		case len(b.forConsole) > 0: // it may install what has been built, or run ninja, which should find nothing to do
			if b.options.Strict {
				b.listUnverified()
			}
			b.abort(b.save())
			b.goHere(work, b.forConsole[0])
			b.forConsole = b.forConsole[1:]
		default:
			b.refuseConfigured(nil)
			b.listUnverified()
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
	b.passAgain, b.forConsole = false, nil
	clear(b.cleared)
	b.files.ExamineAll(b.hasMakers)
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
		b.finishPhony(t)
		return nil
	}
	if waits, err := b.awaitDeps(t); b.awaitMakers(t, t.record) || waits || err != nil {
		b.release(t)
		return err
	}
	b.gatherFacts(t)
	switch v := verdict.Of(t.facts); {
	case v == verdict.Keep && t.facts.Due:
		return b.keepShared(t)
	case v == verdict.Keep:
		b.finish(t)
	case t.commits >= maxCommits:
		b.failStale(t, t.doubt, "Other edges keep changing what it uses", "")
	case v == verdict.Send:
		b.explain(t, "is out of date, since "+t.doubt.cause)
		b.forCluster = append(b.forCluster, t)
	case t.Console() && t.facts.Due:
		b.forConsole = append(b.forConsole, t)
	default:
		b.forHere = append(b.forHere, t)
	}
	return nil
}

// gatherFacts fills in all that the first verdict on a task needs.
func (b *build) gatherFacts(t *task) {
	f := verdict.Facts{Due: b.isDue(t), Action: b.isAction(t), Redo: b.options.Redo}
	if t.ranHere, t.doubt = false, b.doubtOf(t); t.checking && t.record.Remote {
		t.doubt.raise(slight("--check tests the claim that it is hermetic"))
	}
	if f.Due || t.doubt.level != verdict.None {
		f.Shared, f.Plain = b.jobOf(t) != nil && b.mayLeave(t), b.isPlain(t)
	}
	if f.Due && t.doubt.level == verdict.None && !b.foretells(t, f.Shared) {
		t.doubt = slight("it is due")
	}
	f.Doubt = t.doubt.level
	t.facts = f
}

// foretells reports whether a record that holds says just what the next run of its task would leave.
func (b *build) foretells(t *task, shared bool) bool {
	r := t.record
	_, known := b.inputsOf(t)
	return r.Unverified == "" && (!shared || r.Remote && known && !b.ranElsewhere(t)) &&
		!slices.ContainsFunc(r.Wrote, func(w state.Write) bool {
			return w.Varies || w.Before != disk.Absent || w.After != b.files.Sign(w.File, disk.Bytes) ||
				shared && b.isMarked(w.File)
		})
}

// keepShared ends a task that is due, and would get from the cluster the files that it has.
func (b *build) keepShared(t *task) error {
	deps, _ := b.logs.Deps(t.name) // if it has any, they are known
	err := b.logShared(t, b.outputTimes(t), deps)
	t.record.Logged, t.forced, b.state.Changed = b.logs.Started(t.name).UnixNano(), false, true
	b.finish(t)
	return err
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

func (b *build) stopped() bool {
	return b.err != nil || b.options.Failures > 0 && len(b.failures) >= b.options.Failures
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
	if err := b.undateSwaps(); err != nil {
		return err
	}
	var logsErr error
	var group sync.WaitGroup
	group.Go(func() { logsErr = b.logs.Save() })
	err := b.state.Save()
	group.Wait()
	return errors.Join(err, logsErr)
}
