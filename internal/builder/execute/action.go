package execute

import (
	"context"
	"errors"
	"io"
	"path"
	"slices"
	"strconv"

	"github.com/quarrylabs/quarry/internal/builder/outputs"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/content/spool"
	"github.com/quarrylabs/quarry/internal/localcache/trees"
	"github.com/quarrylabs/quarry/internal/sandbox"
	"github.com/quarrylabs/quarry/internal/step"
)

// maxStreamBytes bounds each of an action's standard output and error.
const maxStreamBytes = 1 << 30

// An action is what a run for the Remote Execution API has beyond a step's.
type action struct {
	*step.Action
	stdout, stderr *spool.Spool
}

func (e *Executor) newAction(declared *step.Action) *action {
	return &action{declared, spool.New(e.config.Dir, maxStreamBytes), spool.New(e.config.Dir, maxStreamBytes)}
}

func (c *action) release() {
	if c != nil {
		c.stdout.Close()
		c.stderr.Close()
	}
}

func (c *action) directories(inputs *trees.Tree) ([]string, error) {
	if c.Dir != "." && inputs.Find(c.Dir).Kind != content.KindDirectory {
		return nil, step.Fail(step.InvalidRecipe, "the working directory %q is no directory of the inputs", c.Dir)
	}
	declared := make([]step.Output, len(c.Paths))
	for i, output := range c.Paths {
		declared[i].Path = path.Join(c.Dir, output)
	}
	return outputs.Parents(inputs, declared)
}

// furnish leaves both streams in the log too, by which the run is judged.
func (c *action) furnish(spec *sandbox.Spec) {
	spec.Dir = path.Join(sandbox.WorkingDirectory, c.Dir)
	spec.Output, spec.Errors = stream{c.stdout, spec.Output}, stream{c.stderr, spec.Output}
}

type stream struct{ whole, log io.Writer }

func (s stream) Write(data []byte) (int, error) {
	if _, err := s.whole.Write(data); errors.Is(err, spool.ErrTooLong) {
		return 0, step.Fail(step.LimitExceeded, "the action printed more than %d GiB", maxStreamBytes>>30)
	} else if err != nil {
		return 0, err
	}
	return s.log.Write(data)
}

// collectAction takes what has become of a run, and returns that unless something worse happens.
func (a *Attempt) collectAction(ctx context.Context, inputs *trees.Inputs, outcome error) (err error) {
	failure, failed := errors.AsType[*step.Failure](outcome)
	if outcome != nil && !failed {
		return outcome
	}
	a.hooks.Printed.Reset() // the streams are stored in place of a log
	if a.result, err = a.action.collect(ctx, a.source(inputs), failure); err != nil {
		return err
	}
	streams := map[string]*content.Blob{
		step.ActionStdout: a.action.stdout.Blob(), step.ActionStderr: a.action.stderr.Blob(),
	}
	if a.exit.Ending == sandbox.NotStarted {
		streams[step.ActionStderr] = content.BytesBlob([]byte(a.exit.Reason + "\n"))
	}
	var entries []content.Entry
	for name, blob := range streams {
		if blob.Size > 0 {
			a.result.Bundle.Add(blob)
			entries = append(entries, content.Entry{Name: name, Node: content.File(blob.Ref, false)})
		}
	}
	if !failed && a.action.Unrecorded {
		if err := a.clear(); err != nil {
			return err
		}
		failure = step.Fail(step.Unrecorded, "the action succeeded")
		outcome = failure
	}
	if failure != nil {
		exit := content.Entry{Name: step.ActionExit, Node: content.Link(strconv.Itoa(exitCode(a.exit)))}
		entries, failure.Step = append(entries, a.result.Outputs[0], exit), a.action.Asker
	}
	if len(entries) > 0 {
		reports := content.NewDirectory(entries)
		a.result.Bundle.Add(reports.Blob())
		if a.Reports = reports.Ref; failure != nil {
			failure.Reports = reports.Ref
		}
	}
	return outcome
}

// maxListingBytes is enough for a dozen outputs.
const maxListingBytes = 2 << 10

// Listing returns that of step.Run, after Store. It spares a gateway four calls to the cache.
func (a *Attempt) Listing() []byte {
	bundle := &a.result.Bundle
	if a.action == nil || a.Upload.Sent < bundle.Len() {
		return nil
	}
	listing := a.result.Listing
	if listing.Size > maxListingBytes || slices.ContainsFunc(listing.Entries, func(output content.Entry) bool {
		return output.Kind == content.KindDirectory || output.Kind == content.KindFile && bundle.Get(output.Digest) == nil
	}) {
		return nil
	}
	return listing.Encode()
}

// collect does without the outputs of a failure that is past a limit, so that its exit code and streams are told.
func (c *action) collect(ctx context.Context, source outputs.Source, failure *step.Failure) (*outputs.Result, error) {
	if failure == nil || failure.Name != step.LimitExceeded {
		result, err := outputs.CollectAction(ctx, source, c.Action, failure != nil)
		refusal, refused := errors.AsType[*step.Failure](err)
		if failure == nil || !refused {
			return result, err
		}
		_, err = io.WriteString(c.stderr, "\nquarry: the outputs were not kept: "+refusal.Message+"\n")
		if err != nil && !errors.Is(err, spool.ErrTooLong) {
			return nil, err
		}
	}
	return outputs.CollectAction(ctx, source, new(step.Action), true)
}

// exitCode is as a shell has it.
func exitCode(exit sandbox.Exit) int {
	const notFound, signalled, killed = 127, 128, 137
	switch exit.Ending {
	case sandbox.Exited:
		return exit.Code
	case sandbox.Signalled:
		return signalled + int(exit.Signal)
	case sandbox.NotStarted:
		return notFound
	default:
		return killed
	}
}
