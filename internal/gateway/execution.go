package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	repb "github.com/bazelbuild/remote-apis/build/bazel/remote/execution/v2"
	"google.golang.org/genproto/googleapis/rpc/errdetails"
	rpcstatus "google.golang.org/genproto/googleapis/rpc/status"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

const (
	maxTries = 8
	// maxViolations keeps a list of missing blobs within one message.
	maxViolations = 20_000
)

var errAgain = errors.New("the builders' system keeps changing, or the cache keeps losing the action's outputs")

// An execution is one call's way to an operation's result.
type execution struct {
	*gateway
	operation
	caller     *caller
	job        *job
	asked      time.Time
	resumed    bool // some leader may have had its want
	known      bool // the trace has an entry for its action
	unrecorded bool // its response is in no entry
}

// run leaves it to its caller to end ctx.
func (e *execution) run(ctx context.Context) (response *repb.ExecuteResponse, err error) {
	e.asked = time.Now()
	go e.keepWhileWanted(ctx, e.job, e.lookout.now())
	if err := e.keep(ctx, e.job); err != nil {
		return nil, err
	}
	for range maxTries {
		if response, err = e.try(ctx); !errors.Is(err, errAgain) {
			break
		}
	}
	return response, err
}

func (e *execution) try(ctx context.Context) (*repb.ExecuteResponse, error) {
	j := e.job
	pool, err := e.poolOf(ctx, e.caller.invocation, j.command.Platform)
	if err != nil {
		return nil, err
	}
	want := &wire.ActionWant{
		User: e.caller.user, Invocation: e.caller.key[:], Name: []byte(e.label()),
		Image: pool.GetImage(), Inputs: wire.FromMounts(j.inputs), Priority: e.priority(),
		InvocationName: []byte(step.Shorten(cmp.Or(e.caller.metadata.GetToolInvocationId(), "-"), step.MaxLabelBytes)),
	}
	action := j.command.Action
	action.Key, action.Unrecorded = keyOf(e.action, j.form(), ""), j.doNotCache
	action.Asker = content.Sum([]byte(e.nonce)).Hex()
	epoch, ownRoot := e.lookout.epoch.Load(), step.OwnImage(j.inputs) != nil
	id := identify(action.Key, pool, ownRoot)
	if _, met := e.results.hits.Get(id.ID); !met && !e.known && !e.fresh { // most callers have just had a miss
		want.UnlessKnown = !j.doNotCache
	} else if !j.doNotCache {
		found, err := e.results.lookUp(ctx, id)
		if err != nil {
			return nil, err
		} else if found.product == nil {
			want.Generation = found.next
		} else if result, misfit := found.fit(j.kinds); e.fresh || misfit != nil {
			action.Unrecorded = true
		} else {
			e.hits.Add(1)
			return &repb.ExecuteResponse{Result: result, CachedResult: true}, nil
		}
	}
	if action.Unrecorded {
		action.Key = keyOf(e.action, j.form(), e.nonce)
	}
	action.Enclosed = e.blobs.enclose(j.inputs[0].Node.Ref)
	want.Command = j.command.Append(nil)
	e.runs.Add(1)
	var answer *wire.ActionAnswer
	err = e.link.Do(ctx, 0, func(ctx context.Context, conn *grpc.ClientConn) (err error) {
		want.Resumed, e.resumed = e.resumed, true
		answer, err = wire.NewActionsClient(conn).RunAction(ctx, want)
		return err
	})
	if e.resumed = false; status.Code(err) == codes.ResourceExhausted {
		return nil, overloaded(status.Convert(err).Message())
	} else if err != nil {
		return nil, err
	} else if answer.GetKnown() {
		e.known = true
		return nil, errAgain
	}
	e.blobs.takeListing(answer, epoch)
	made, ending, err := e.conclude(ctx, answer)
	if err != nil {
		return nil, err
	} else if answer.GetEntry() != nil {
		e.results.hits.Replace(id.ID, hit{made, epoch})
	}
	response := &repb.ExecuteResponse{Status: ending}
	if made != nil {
		response.Result, err = made.fit(j.kinds)
	}
	return response, err
}

// label names the action for people, and for the dispatcher's guesses at its time and memory.
func (e *execution) label() string {
	label := strings.TrimSpace(e.caller.metadata.GetActionMnemonic() + " " + e.caller.metadata.GetTargetId())
	if paths := e.job.command.Action.Paths; len(paths) > 0 {
		label = paths[0]
	}
	return step.Shorten(cmp.Or(label, e.action.Digest.Hex()), step.MaxLabelBytes)
}

// conclude returns no product for a failure that has left none.
func (e *execution) conclude(
	ctx context.Context, answer *wire.ActionAnswer,
) (made *product, ending *rpcstatus.Status, err error) {
	root := e.job.inputs[0].Node.Ref
	times := timesOfRun(e.asked, time.Now(), answer.GetTiming())
	switch entry, failure := wire.ToEntry(answer.GetEntry()), wire.ToFailure(answer.GetFailure()); {
	case entry != nil && answer.GetTiming().GetRun() == 0: // another leader has seen the run
		made, err = e.results.ofEntry(ctx, entry)
	case entry != nil:
		made, err = e.results.assemble(ctx, entry.Outputs, entry.Reports, times.on(entry.Builder))
	case failure != nil:
		if ending = statusOf(errorOf(failure)); failure.Reports.Size > 0 {
			made, err = e.results.assemble(ctx, nil, failure.Reports, times.on(failure.Builder))
		}
		e.unrecorded = err == nil
	case len(answer.GetMissing()) > 0:
		return nil, nil, e.listMissing(ctx, root, wire.ToRefs(answer.GetMissing()))
	case len(answer.GetFallbackImage()) > 0:
		e.caller.moveTo(&wire.PlatformImage{Platform: e.job.command.Platform, Image: answer.GetFallbackImage()})
		return nil, nil, errAgain
	default: // the invocation's image may have no builder left
		return nil, nil, cmp.Or(e.pin(ctx, e.caller.invocation, e.lookout.now().asked), errAgain)
	}
	if isMissing(err) { // an output may be an input that only the builder still had
		return nil, nil, cmp.Or(e.listMissing(ctx, root, nil), errAgain)
	}
	return made, ending, err
}

// errorOf returns nil for a failure that the exit code tells.
func errorOf(failure *step.Failure) error {
	code := codes.Internal
	switch failure.Name {
	case step.StepFailed, step.Unrecorded:
		if failure.Reports.Size > 0 {
			return nil
		}
	case step.Timeout:
		code = codes.DeadlineExceeded
	case step.InvalidRecipe, step.InputConflict:
		code = codes.InvalidArgument
	case step.MissingOutput, step.NoBuilder:
		code = codes.FailedPrecondition
	case step.LimitExceeded:
		code = codes.ResourceExhausted
	case step.BuilderLost, step.CacheUnavailable:
		code = codes.Unavailable
	default:
	}
	return status.Error(code, strings.ToValidUTF8(failure.Message, "\uFFFD"))
}

// listMissing returns the error that names some lost blobs and all that is missing of a tree, or nil if there are none.
func (g *gateway) listMissing(ctx context.Context, root content.Ref, lost []content.Ref) error {
	g.blobs.doubt(lost)
	missing, err := g.blobs.missingBelow(ctx, root)
	if err != nil || len(lost)+len(missing) == 0 {
		return err
	}
	return errMissing(slices.Concat(lost, missing))
}

func errMissing(refs []content.Ref) error {
	slices.SortFunc(refs, func(a, b content.Ref) int { return a.Digest.Compare(b.Digest) })
	refs = slices.Compact(refs)
	details := new(errdetails.PreconditionFailure)
	for _, ref := range refs[:min(len(refs), maxViolations)] {
		details.Violations = append(details.Violations, &errdetails.PreconditionFailure_Violation{
			Type: "MISSING", Subject: fmt.Sprintf("blobs/%s/%d", ref.Digest.Hex(), ref.Size),
		})
	}
	failed, err := status.New(codes.FailedPrecondition, (&content.MissingError{Refs: refs}).Error()).WithDetails(details)
	return cmp.Or(err, failed.Err())
}
