package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/quarrylabs/quarry/internal/client"
	"github.com/quarrylabs/quarry/internal/project"
	"github.com/quarrylabs/quarry/internal/recipe"
	"github.com/quarrylabs/quarry/internal/safe"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// chainEnds is how many steps are shown from each end of a long chain.
const chainEnds = 6

// cancelPatience is about what CI systems allow between SIGTERM and SIGKILL.
const cancelPatience = 10 * time.Second

// A watcher follows an accepted build to its end and reports on it.
type watcher struct {
	console
	outputDir    string
	reportsDir   string
	disk         client.Disk
	local        bool // the cluster stops with the command
	timings      bool
	eventsFile   string
	events       *eventLog // nil without that
	cancelOnExit bool
	cancelled    *client.Result // of the build, once that flag has ended it
	// hearsFailures is set if the build may keep going, so that its failures come before its end.
	hearsFailures bool
	joinsLate     bool // so the clock does not say how long the build took
	clock         stopwatch
	project       *project.Project // nil unless the recipe is one of "quarry init"
	target        string           // of that project, as the user has spelt it
	echoes        bool             // all that the target's own commands print is shown
}

func (w *watcher) addFlags(command *cobra.Command) {
	w.addFlag(command)
	command.Flags().StringVarP(&w.outputDir, "output", "o", "",
		"write each output to `DIR`/NAME, replacing an earlier one")
	command.Flags().StringVar(&w.reportsDir, "reports", "",
		"write the steps' reports to `DIR`/STEP/NAME, also if the build fails")
	command.Flags().StringVar(&w.eventsFile, "events", "",
		"write a line of JSON to `FILE` as each step starts and ends, and as the build ends")
	// Frees the builders when a CI job is stopped. Off, since a person who presses Ctrl-C may want the result later, and
	// others may wait for the build. Turn it on in CI. Unmeasured; see journal/events.md.
	command.Flags().BoolVar(&w.cancelOnExit, "cancel-on-exit", false,
		"cancel the build if this command gets SIGINT, SIGTERM or SIGHUP")
	// Shows which phase is slow. Off, since most builds need no such report. Turn it on when one is slow. Unmeasured;
	// no journal entry.
	command.Flags().BoolVar(&w.timings, "timings", false, "say on standard error where the time went")
}

// begin starts the clock, and refuses now a flag that would fail after the wait.
func (w *watcher) begin() error {
	w.clock = startStopwatch()
	return cmp.Or(checkDestination("-o", w.outputDir), checkDestination("--reports", w.reportsDir))
}

// openEvents does nothing after its first call, which for a build comes once the sources are known.
func (w *watcher) openEvents(ctx context.Context) error {
	if w.eventsFile == "" || w.events != nil {
		return nil
	}
	file, err := w.disk.OpenLog(ctx, client.FileKind{Flag: "--events", Mode: 0o666, Recognise: isEvents}, w.eventsFile)
	if w.events = (&eventLog{file: file}); err != nil && !isA[*client.InputError](err) {
		return orInterrupted(ctx, usageErrorf("--events: %w", err))
	}
	return err
}

// heedLosses has the loss of the terminal, or of a reader, count as an interrupt, if that would cancel the build.
func (w *watcher) heedLosses(ctx context.Context) {
	if w.cancelOnExit {
		heedHangUp(ctx)
		outliveReaders()
	}
}

func (w *watcher) listener(ctx context.Context, farm *client.Client, id string) (listener client.Listener) {
	if w.terminal != nil {
		w.draw("waiting")
		listener.Progress = w.drawProgress
	}
	if listener.AllEvents = w.events != nil; listener.AllEvents {
		w.events.follow(id)
		w.events.heed(ctx)
		listener.Resumed, listener.CaughtUp = w.events.resume, w.events.flush
	} else if !w.hearsFailures {
		return listener
	}
	named := map[string]bool{}
	listener.Event = func(event *wire.StepEvent) {
		if w.events != nil {
			w.events.hear(ctx, farm, event)
		}
		if failure := event.GetFailure(); failure != nil && w.hearsFailures && !named[string(event.GetId())] {
			named[string(event.GetId())] = true
			if w.events != nil {
				w.events.flush() // the reader of the note may have stalled
			}
			reason, _, _ := strings.Cut(string(failure.GetMessage()), "\n")
			w.notef("Step %s of build %s failed: %s", safe.Name(string(event.GetName())), id, reason)
		}
	}
	return listener
}

func checkDestination(flag, dir string) error {
	switch info, err := os.Stat(dir); {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil:
		return usageErrorf("%s: %w", flag, err)
	case !info.IsDir():
		return usageErrorf("%s: %s is not a directory", flag, dir)
	}
	return nil
}

// await waits for the build. If it must stop early, its error says what became of the build.
func (w *watcher) await(ctx context.Context, farm *client.Client, id string) (*client.Result, error) {
	stopNotes := w.noteProgress(ctx, farm, id, progressInterval)
	result, err := farm.Follow(ctx, id, w.listener(ctx, farm, id))
	stopNotes()
	w.clock.lap("wait")
	switch code := exitCode(err); {
	case err == nil:
		if w.events != nil {
			w.events.end(ctx, farm, result)
		}
		return result, nil
	case w.local:
		return nil, cancelLocal(ctx, farm, id, orInterrupted(ctx, err))
	case code == exitUsage || code == exitNotAllowed:
		return nil, err
	case w.cancelOnExit && ctx.Err() != nil && w.cancel(ctx, farm, id):
		return w.cancelled, nil
	}
	return nil, fmt.Errorf("%w\nBuild %s is not cancelled, and goes on without this command.\n"+
		"  to wait for it:  quarry wait %[2]s\n  to stop it:      quarry cancel %[2]s", orInterrupted(ctx, err), id)
}

// cancel reports whether the build has ended, although ctx has.
func (w *watcher) cancel(ctx context.Context, farm *client.Client, id string) bool {
	ctx, stop := context.WithTimeout(context.WithoutCancel(ctx), cancelPatience)
	defer stop()
	result, err := farm.Cancel(ctx, id)
	if err == nil && w.events != nil && w.events.build == id {
		w.events.end(ctx, farm, result)
	}
	w.cancelled = result
	return err == nil
}

func (w *watcher) drawProgress(p client.Progress) { w.draw(describeProgress(p)) }

func (w *watcher) noteRefusal(refusal *client.RefusedError) {
	w.notef("%v; trying again in %v", refusal, refusal.RetryAfter)
}

// refused reports a refusal that is not retried.
func (w *watcher) refused(refusal *client.RefusedError) error {
	if w.json {
		w.printJSON(toRefusalJSON(refusal))
	}
	return fmt.Errorf("%w; try again in %v", refusal, refusal.RetryAfter)
}

func (w *watcher) saveReports(ctx context.Context, farm *client.Client, id string) error {
	if w.reportsDir == "" {
		return nil
	}
	w.draw("writing reports")
	err := farm.SaveReports(ctx, id, w.reportsDir, &w.disk)
	if w.clock.lap("reports"); err != nil {
		return fmt.Errorf("writing the reports of build %s to %s failed: %w", id, w.reportsDir, orInterrupted(ctx, err))
	}
	return nil
}

// conclude gives even a job that is being stopped its result and its reports, if that is quick.
func (w *watcher) conclude(ctx context.Context, farm *client.Client, id string, result *client.Result) error {
	if w.cancelled == nil {
		return w.deliver(ctx, farm, id, result)
	}
	ctx, stop := context.WithTimeout(context.WithoutCancel(ctx), cancelPatience)
	defer stop()
	note := ""
	if err := w.deliver(ctx, farm, id, result); err != nil { // the exit code stays that of the signal
		note = "\n" + err.Error()
	}
	return fmt.Errorf("%w; build %s is cancelled, unless it had just ended%s", errInterrupted, id, note)
}

// deliver writes the outputs and the reports, and then prints the result.
func (w *watcher) deliver(ctx context.Context, farm *client.Client, id string, result *client.Result) error {
	var saveErr error
	if result.Failure == nil && w.outputDir != "" {
		w.draw("writing outputs")
		saveErr = orInterrupted(ctx, farm.Save(ctx, result.Outputs, w.outputDir, &w.disk))
		w.clock.lap("download")
	}
	reportsErr := errors.Join(w.saveReports(ctx, farm, id), w.events.close())
	w.noteTimings()
	if w.erase(); w.json {
		w.printJSON(toBuildJSON(id, result).withPage(farm))
	} else {
		w.printOutputs("", result.Outputs)
	}
	if err := w.flush(); err != nil {
		return err
	}
	if result.Failure != nil {
		text := w.describe(id, result.Failure)
		for _, later := range result.LaterFailures {
			text += "\n\n" + w.describe(id, later)
		}
		if sealed := w.disk.Sealed; sealed != nil && sealed.LacksGit && mayLackASource(result) &&
			!strings.Contains(text, recipe.GitRemedy) {
			text += "\n\nThis recipe gives its project no .git. If the project needs one:\n" + recipe.GitRemedy
		}
		if leftOut := w.disk.Sealed.LeftOut(); len(leftOut) > 0 && mayLackASource(result) {
			text += "\n\n" + describeLeftOut(leftOut, text) +
				"\nIf a step needs one, track it with 'git add -f', or name it in the recipe as an input of its own."
		}
		if reportsErr != nil { // the exit code stays that of the build
			text += "\n\n" + reportsErr.Error()
		}
		return errors.New(text)
	}
	if saveErr != nil {
		return fmt.Errorf("build %s succeeded, but writing its outputs to %s failed: %w", id, w.outputDir, saveErr)
	}
	if reportsErr != nil {
		return reportsErr
	}
	if p := result.Progress; !w.json || w.terminal != nil {
		took := fmt.Sprintf(" after %.2f s", time.Since(w.clock.start).Seconds())
		if w.joinsLate {
			took = ""
		}
		w.notef("Build %s succeeded%s: %s, %d ran, %d cached.", id, took, count(p.Total, "step"), p.Ran, p.Cached)
	}
	return nil
}

func (w *watcher) noteTimings() {
	if w.timings {
		w.notef("Timings: %s.", strings.Join(w.clock.laps(), ", "))
	}
}

func describeFailure(id string, failure *step.Failure) string {
	text := fmt.Sprintf("build %s failed: %s", id, failure.Name)
	if failure.Step != "" {
		text += "\n  step:  " + safe.Name(failure.Step)
	}
	if chain := failure.Chain; len(chain) > 1 || (len(chain) == 1 && chain[0] != failure.Step) {
		shown := strings.Join(chain, " -> ")
		if hidden := len(chain) - 2*chainEnds; hidden > 1 {
			shown = fmt.Sprintf("%s -> (%d more) -> %s", strings.Join(chain[:chainEnds], " -> "), hidden, strings.Join(chain[chainEnds+hidden:], " -> "))
		}
		text += "\n  chain: " + safe.Name(shown)
	}
	if message := strings.TrimRight(safe.Plain(failure.Message), "\n"); message != "" {
		text += "\n\n" + message
	}
	if failure.Name == step.Nondeterministic {
		text += "\n\n'quarry conflicts' gives the step's id. To record a new result for it, an admin runs 'quarry cluster quarantine STEP-ID'."
	}
	return text
}

const localCancelPatience = 3 * time.Second

// cancelLocal ends a build that nobody will wait for, so that its steps stop now.
func cancelLocal(ctx context.Context, farm *client.Client, id string, cause error) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), localCancelPatience)
	defer cancel()
	if _, err := farm.Cancel(ctx, id); err != nil {
		return fmt.Errorf("%w; the build stops with its cluster, and the next --local build cancels it", cause)
	}
	return fmt.Errorf("%w; the build is cancelled, and the steps that finished are kept", cause)
}
