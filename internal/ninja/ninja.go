// Package ninja builds the targets of a ninja manifest with a cluster's help, and leaves what a clean build by ninja would.
//
// The user's disk is the truth. Each edge has a record of all that it looked at, and runs again only if that no longer
// holds. An edge whose command is wholly understood runs on the cluster, on a copy of the files that it is likely to
// read, its compiler's too, and its result is used only if all that it looked at is the same here. Any other edge runs
// here, as under ninja, and is observed.
package ninja

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"

	"github.com/quarrylabs/quarry/internal/client"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/ninja/layout"
	"github.com/quarrylabs/quarry/internal/ninja/local"
	"github.com/quarrylabs/quarry/internal/ninja/logs"
	"github.com/quarrylabs/quarry/internal/ninja/manifest"
	"github.com/quarrylabs/quarry/internal/ninja/state"
	"github.com/quarrylabs/quarry/internal/step"
)

// Options say what to build, and how.
type Options struct {
	Dir, File string
	Targets   []string
	Jobs      int    // how many edges run at once on this machine
	Failures  int    // after how many to stop; 0 is never
	Platform  string // of the steps; "" is the default
	Explain   bool   // say why each edge that runs on this machine does
	Describe  bool   // give the Outcome its Outputs, and an ID even if no step was needed
	Submit    client.Options
	// Lock is the open LockFile, if this process holds the lock.
	Lock *os.File
	// Progress, if set, follows what is on the cluster.
	Progress func(client.Progress)

	Stdin          io.Reader // these three are for the console pool
	Stdout, Stderr io.Writer
}

// A Reporter shows a build to the user. Calls are made one at a time.
type Reporter interface {
	// Edge tells of an edge that has ended, or that is about to have the console.
	Edge(Event)
	Note(text string)
	// Lap ends a phase.
	Lap(phase string)
}

// An Event is the end of an edge.
type Event struct {
	Edge        *manifest.Edge
	Done, Total int
	Output      string
	Ran         bool // now, and not in an earlier build
	Failed      bool
}

// An Outcome is how a build ended.
type Outcome struct {
	ID string // of the last round, if there was one
	// Outputs are the files that the targets stand for and that steps made, as the manifest names them.
	Outputs []content.Entry
	Failure *step.Failure // the first
	// Position is that of the edge that failed.
	Position                    manifest.Position
	UpToDate, Cached, Ran, Here int
}

// An InputError is a fault of the manifest or of the request.
type InputError struct{ error }

func (e *InputError) Unwrap() error { return e.error }

// A Project is a build directory with its manifest loaded.
type Project struct {
	options Options
	report  Reporter
	runner  *local.Runner

	graph *manifest.Graph
	// generators are the edges that write the manifest. They run before all else, if ninja would run them or their sources have changed.
	generators map[*manifest.Edge]bool
	layout     *layout.Layout
	state      *state.State
	// spans say when real ninja ran commands since the last build here. They and the time are taken before a regeneration.
	spans     []logs.Span
	logTime   int64
	byNinja   bool // there were any, or there are outputs that no log has
	before    findings
	logs      *logs.Logs
	warden    warden
	trial     shelf
	onTrial   []intent // doubtful files that are aside while the generator runs
	displaced string   // this command's directory for such files, once it has one
	// hadTurn has the edges that run only once, and have: with their failure, or nil.
	hadTurn map[string]*step.Failure
	shifts  map[dated]shift  // nil until a build has loaded them
	shifted map[int64]bool   // has at least the times that those have now
	owners  map[string]owner // by path, for giveBack
	noted   map[string]bool
}

// LockFile returns the file that a command must hold a lock on while it changes a build directory.
func LockFile(options Options) (string, error) {
	name := options.File
	if !filepath.IsAbs(name) {
		name = options.Dir + "/" + name
	}
	if _, err := os.Stat(name); err != nil {
		return "", &InputError{err}
	}
	dir, err := realDir(options.Dir)
	return filepath.Join(dir, state.Dir, "lock"), err
}

// Open loads a manifest as it is. It changes nothing.
func Open(options Options, report Reporter) (*Project, error) {
	dir, err := realDir(options.Dir)
	if err != nil {
		return nil, &InputError{err}
	}
	p := &Project{options: options, report: report, runner: &local.Runner{Dir: dir, Stdin: options.Stdin, Stdout: options.Stdout, Stderr: options.Stderr}}
	p.trial.dir, p.hadTurn, p.noted = filepath.Join(p.workDir(), "regenerating"), map[string]*step.Failure{}, map[string]bool{}
	return p, p.load()
}

// Build brings the manifest and then the targets up to date. If it is interrupted, it cancels what is on the cluster.
func (p *Project) Build(ctx context.Context, farm *client.Client) (_ *Outcome, err error) {
	if err := state.IgnoreInGit(p.runner.Dir); err != nil {
		return nil, err
	}
	if err := p.putAllBack(); err != nil {
		return nil, err
	}
	defer p.warden.dismiss()
	p.owners = map[string]owner{}
	defer p.giveBack()
	var b *build
	defer func() {
		if failure := p.carryTimes(b); failure != nil {
			err = errors.Join(err, failure)
		}
	}()
	p.findUnlogged()
	if len(p.logs.Outputs()) > 0 && p.state.Began == 0 { // a regeneration makes the log anew
		p.state.Began, p.state.Changed = p.began(), true
	}
	err = p.dropQuarantined(ctx, farm)
	if err != nil {
		return nil, err
	}
	for range MaxRegenerations {
		outcome, failure := p.regenerate(ctx, errors.Is(err, errRegenerate))
		missed := false
		if b != nil {
			missed, err = b.endTrial()
			failure = errors.Join(failure, err)
		}
		if failure = errors.Join(failure, p.putAllBack()); missed && outcome == nil && failure == nil {
			outcome, failure = p.regenerate(ctx, true)
		}
		if outcome != nil || failure != nil {
			return outcome, failure
		}
		if err := p.onDisk().loadShifts(); err != nil {
			return nil, err
		}
		if err := p.logs.Save(); err != nil { // it must be older than all that is built
			return nil, err
		}
		if b, err = newBuild(p, farm); err != nil {
			return nil, errors.Join(err, p.putAllBack())
		}
		if err := p.logs.Save(); err != nil { // with what ninja was found to have left, in case this build is killed
			return nil, err
		}
		p.report.Lap("plan")
		err = b.run(ctx)
		p.report.Lap("check")
		if saveErr := b.save(); saveErr != nil {
			return nil, errors.Join(err, saveErr)
		} else if err == nil {
			if err = b.judgeDoubts(); b.state.Changed {
				err = errors.Join(err, b.logs.Save(), b.state.Save())
			}
			if b.shelf.used > 0 {
				err = errors.Join(err, b.empty(&b.shelf))
			}
		}
		if outcome := b.outcome(); err == nil && outcome.Failure == nil && p.options.Describe {
			return outcome, b.describe(ctx, outcome)
		} else if !errors.Is(err, errRegenerate) && !errors.Is(err, errReload) {
			return outcome, err
		}
		if err := p.load(); err != nil {
			return nil, err
		}
	}
	return nil, err
}

// realDir returns the absolute path of a directory, with no link in it.
func realDir(dir string) (string, error) {
	if !filepath.IsAbs(dir) {
		working, err := os.Getwd()
		if err != nil {
			return "", err
		}
		dir = working + "/" + dir // Join would cancel ".." against a link
	}
	return filepath.EvalSymlinks(dir)
}
