package standin

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"github.com/quarrylabs/quarry/internal/client"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/fakerepo/runner"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/wire"
)

// Refused is the state of a build that was not accepted, and did not try again.
const Refused = "refused"

// A Request is one run of `quarry build`.
type Request struct {
	Recipe  string // the text of the file beside the directory src
	Sources content.Node
	User    string
	// Events stands for --key and --events, and Progress for a terminal.
	Events, Progress bool
	Batch, NoRetry   bool
}

// Build makes the calls that the command would, on connections of its own. It has nothing to hash, and uploads only
// the recipe. The error is nil only if the build succeeded; the times are set in any case.
func Build(ctx context.Context, config *cluster.ClientConfig, request Request) (build runner.Build, err error) {
	build.Start, build.Phases = time.Now(), map[string]float64{}
	defer func() {
		if build.End = time.Now(); err != nil && ctx.Err() != nil {
			err = fmt.Errorf("%w: %w", context.Cause(ctx), err)
		}
	}()
	last := build.Start
	lap := func(phase string) {
		build.Phases[phase], last = build.Phases[phase]+time.Since(last).Seconds(), time.Now()
	}
	farm, err := client.Connect(config)
	if err != nil {
		return build, err
	}
	defer farm.Close()
	shown := files{recipe: []byte(request.Recipe), nodes: map[string]content.Node{"src": request.Sources}}
	sealed, err := client.SealFrom(ctx, shown, &content.Bundle{Fresh: true}, "build.json")
	if lap("seal"); err != nil {
		return build, err
	}
	options := client.Options{User: request.User, Waits: true, NoRetry: request.NoRetry, Uploaded: func() { lap("upload") }}
	if request.Batch {
		options.Priority = wire.Priority_PRIORITY_BATCH
	}
	var listener client.Listener
	if request.Events {
		options.Key, options.Final = rand.Text(), true
		listener.AllEvents, listener.Event = true, func(*wire.StepEvent) {}
	}
	if request.Progress {
		listener.Progress = func(client.Progress) {}
	}
	build.ID, err = farm.Submit(ctx, sealed, options)
	if lap("accept"); err != nil {
		if _, refused := errors.AsType[*client.RefusedError](err); refused {
			build.State = Refused
		}
		return build, err
	}
	result, err := farm.Follow(ctx, build.ID, listener)
	if lap("wait"); err != nil {
		return build, err
	}
	if failure := result.Failure; failure != nil {
		build.State, build.Failure.Name = "failed", string(failure.Name)
		return build, fmt.Errorf("build %s failed: %w", build.ID, failure)
	}
	build.State, build.Outputs = "succeeded", runner.Outputs{}
	for _, output := range result.Outputs {
		build.Outputs[output.Name] = runner.Output{Digest: output.Digest.String(), Kind: output.Kind.String()}
	}
	if request.Events && result.Progress.Ran > 0 && !result.EventsComplete { // as the command does
		_, err = farm.Steps(ctx, build.ID)
	}
	return build, err
}
