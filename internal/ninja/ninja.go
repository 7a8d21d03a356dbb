// Package ninja builds the targets of a ninja manifest with a cluster's help, and leaves what a clean build by ninja
// would, or fails and names the edge.
//
//  1. A command runs on the user's disk only when ninja would run it, on the files as they are (due.go, here.go).
//  2. An edge that is understood or declared runs on the cluster, and its result is used only if all that it looked at
//     is the same here (wave.go, verify.go).
//  3. An edge is in doubt if it has no record, if something that it saw has changed, or if it used old files of its
//     own, of later edges or of removed ones (doubt.go, old.go).
//  4. An edge in doubt is tried without those files, on the cluster or in a view. Equal outputs end the doubt (try.go).
//  5. Other outputs are swapped in, if the old ones are unedited and in the build directory, and every later edge is
//     understood, declared or due anyway. The old files are kept (swap.go).
//  6. Otherwise the build fails. So it does if something that the edge saw has changed and it cannot be tried.
//  7. An edge with no such sign that cannot be tried, or that reads a file of unknown origin in the build directory,
//     is unverified (unverified.go).
//  8. Every other file is a source.
//
// The generator is an edge too (generated_verdict.go), and an interrupt is ninja's (interrupt.go).
// Package verdict has these rules as a function. An awkward case must end in rule 6 or 7, and in no new mechanism.
package ninja

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"github.com/quarrylabs/quarry/internal/client"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/ninja/disk"
	"github.com/quarrylabs/quarry/internal/ninja/layout"
	"github.com/quarrylabs/quarry/internal/ninja/local"
	"github.com/quarrylabs/quarry/internal/ninja/logs"
	"github.com/quarrylabs/quarry/internal/ninja/manifest"
	"github.com/quarrylabs/quarry/internal/ninja/replay"
	"github.com/quarrylabs/quarry/internal/ninja/state"
	"github.com/quarrylabs/quarry/internal/ninja/view"
	"github.com/quarrylabs/quarry/internal/rpc/failover"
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
	Strict    bool   // fail for an edge that is unverified
	Redo      bool   // run the edges that are stale
	// KeepSettings takes the settings that the generator has for the user's choices.
	KeepSettings bool
	Describe     bool // give the Outcome its Outputs, and an ID even if no step was needed
	Nested       bool // an edge of another command in this directory has started this one
	Submit       client.Options
	// Progress, if set, follows what is on the cluster.
	Progress func(client.Progress)
	// Accepted, if set, gets the id of the command as soon as the cluster lists it.
	Accepted func(id string)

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
	ID string // of the first round, if there was one; it stands for all
	// Outputs are the files that the targets stand for and that steps made, as the manifest names them.
	Outputs []content.Entry
	Failure *step.Failure // the first
	// Unverified names the edges that gave no reason for doubt, and could not be checked.
	Unverified []string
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
	// generators are the edges that write the manifest. They run before all else, if ninja would run them.
	generators map[*manifest.Edge]bool
	layout     *layout.Layout
	state      *state.State
	logs       *logs.Logs

	farm          *client.Client
	builds        builds
	offline       bool // no cluster is in reach
	lacksBuilders bool // it is offline, but can still be told how the command ends
	beyondNinja   bool // --redo has run a command that ninja would not
	views         viewDir
	exchanges     *bool // see canExchange
	temporaries   int
	regenerated   int64  // when this command last began to write the manifest, or 0
	stampAtStart  uint64 // of the generator's settings, before this command ran it
	redone        int    // how often --redo has had the generator run
	keeping       keeping
	precautions   []string // the files that have been copied in case the generator overwrites them
	noted         map[string]bool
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
	p.noted, p.keeping.copies = map[string]bool{}, map[string]keptCopy{}
	p.stampAtStart = replay.Stamp(dir)
	return p, p.load()
}

// Main must come first in a program that builds. It returns unless this process was started to observe or try a
// command.
func Main() {
	local.Main()
	view.Main()
}

// Build brings the manifest and then the targets up to date. If it is interrupted, it cancels what is on the cluster.
// With no farm, or none that answers, every edge that is due runs on this machine.
func (p *Project) Build(ctx context.Context, farm *client.Client) (*Outcome, error) {
	p.farm, p.offline = farm, farm == nil
	outcome, err := p.buildAll(ctx)
	if err != nil {
		outcome = nil
	}
	return outcome, cmp.Or(err, p.announce(ctx, outcome))
}

func (p *Project) buildAll(ctx context.Context) (_ *Outcome, err error) {
	if err := cmp.Or(p.refuseFilesAside(), p.refuseUnreadable(ctx), state.IgnoreInGit(p.runner.Dir)); err != nil {
		return nil, err
	}
	p.sweep()
	if os.Geteuid() == 0 && disk.StatOf(p.runner.Dir).User != 0 { // that user could not remove what root has staged
		defer sweepAfterAKill(p.ownStaging())()
	}
	defer p.closeViewDir()
	defer p.tidyUp()
	p.renumberOldKept()
	if err := p.unlessUnreachable(p.dropQuarantined(ctx)); err != nil {
		return nil, err
	}
	p.tellEarlierEnds(ctx)
	for range MaxRegenerations {
		if outcome, err := p.regenerate(ctx, errors.Is(err, errRegenerate)); outcome != nil || err != nil {
			return outcome, err
		}
		p.dropCopies(p.precautions)
		p.precautions = nil
		var outcome *Outcome
		if outcome, err = p.buildTargets(ctx); errors.Is(err, errRegenerate) {
			p.redone++
		} else if !errors.Is(err, errReload) {
			return outcome, err
		} else if err := p.load(); err != nil {
			return nil, err
		}
	}
	return nil, err
}

func (p *Project) buildTargets(ctx context.Context) (*Outcome, error) {
	b, err := p.newBuild()
	if err != nil {
		return nil, err
	}
	var tried bool
	b.findMakers()
	if b.locked(func() { tried, err = b.checkGenerator(ctx) }); err != nil {
		return nil, err
	} else if len(b.failures) > 0 {
		return b.outcome(), nil
	} else if tried {
		if b, err = p.newBuild(); err != nil {
			return nil, err
		}
		b.findMakers()
	}
	if err := cmp.Or(b.planTargets(), p.logs.Save()); err != nil {
		return nil, err
	}
	if p.beyondNinja { // the generator's run may have made any edge due
		if err := b.oweWatches(p.graph.Edges...); err != nil {
			return nil, err
		}
	}
	p.report.Lap("plan")
	err = b.run(ctx)
	p.report.Lap("check")
	if err = errors.Join(err, b.save()); err != nil {
		return nil, err
	}
	outcome := b.outcome()
	if outcome.Failure == nil && p.options.Describe && !p.offline {
		err = p.unlessUnreachable(b.describe(ctx, outcome))
	}
	return outcome, err
}

// unlessUnreachable returns err, or else has the build go on without the cluster.
func (p *Project) unlessUnreachable(err error) error {
	causes := []error{failover.ErrNoAnswer, failover.ErrNoLeader, client.ErrStalled, content.ErrUnavailable}
	if !slices.ContainsFunc(causes, func(cause error) bool { return errors.Is(err, cause) }) {
		return err
	}
	if !p.offline {
		p.report.Note(fmt.Sprintf("no cluster is in reach, so every edge that is due runs on this machine: %v", err))
	}
	p.offline = true
	return nil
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
