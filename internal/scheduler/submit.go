package scheduler

import (
	"context"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/quarrylabs/quarry/internal/leader"
	"github.com/quarrylabs/quarry/internal/leader/admission"
	"github.com/quarrylabs/quarry/internal/ledger"
	"github.com/quarrylabs/quarry/internal/ledger/state"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/rpc"
	"github.com/quarrylabs/quarry/internal/wire"
)

// maxNameBytes bounds a user's name, a key and the name of a requested output.
const maxNameBytes = 64 << 10

// Submit implements wire.SchedulerServer.
func (s *scheduler) Submit(ctx context.Context, request *wire.SubmitRequest) (response *wire.SubmitResponse, err error) {
	accepted, err := acceptance(rpc.Caller(ctx), request)
	if err != nil {
		return nil, err
	}
	err = s.lead(ctx, func(ctx context.Context, t *term) error {
		if err := t.checkFits(&wire.BuildAccepted{Request: accepted.GetRequest(), Again: accepted.GetAgain()}); err != nil {
			return err
		}
		accepted.KeptFor = t.keptFor(request).Microseconds()
		accepted.PlaceInGroup = min(request.GetPlaceInGroup(), t.ledger.State().Position().Facts) // no place lies in the future
		if request.GetWary() {
			if err := t.refuseOtherRequest(accepted); err != nil {
				return err
			}
		}
		terms := admission.Terms{Returns: request.GetReturns()}
		submit := func(reply func(leader.Submitted)) { t.leader.Submit(accepted, terms, reply) }
		submitted, err := await(ctx, t, submit)
		refusal := submitted.Refusal
		if refusal != nil && refusal.ForSlots && s.isAllHits(ctx, accepted, t.ledger.State().Images()) {
			terms.AllHits = true
			submitted, err = await(ctx, t, submit)
		}
		if submitted.Verdict == ledger.Differs && err == nil {
			submitted.Verdict, err = t.excuseSettings(request, submitted.Build)
		}
		if err == nil {
			endTurn(ctx)
			response, err = t.respond(submitted)
		}
		if response.GetId() != "" && len(accepted.GetRequest().GetSupersede()) > 0 {
			response.PlaceInGroup, err = t.placeOf(submitted)
		}
		// A client that hears of lost blobs may have them, and the build waits for that.
		if request.GetWaits() && response.GetId() != "" && len(response.GetLost()) == 0 {
			response.Result = t.resultOfHits(ctx, response.GetId())
		}
		return err
	})
	return response, err
}

// Backdate implements wire.SchedulerServer.
func (s *scheduler) Backdate(ctx context.Context, request *wire.SubmitRequest) (*wire.BackdateResponse, error) {
	response := new(wire.BackdateResponse)
	return response, s.lead(ctx, func(_ context.Context, t *term) error {
		if keptFor := t.keptFor(request); keptFor > 0 {
			response.Period = uint32(t.ledger.State().Backdate(keptFor))
		}
		return nil
	})
}

func (t *term) keptFor(request *wire.SubmitRequest) time.Duration {
	asked := min(request.GetRetain(), cluster.MaxRetention.Microseconds())
	return t.leader.KeptFor(time.Duration(asked)*time.Microsecond, request.GetRequest().GetPriority())
}

// placeOf returns the place in its group of a submission that has a build. A repeated key's is the present.
func (t *term) placeOf(submitted leader.Submitted) (uint64, error) {
	if submitted.Verdict == state.Repeated {
		return t.ledger.State().Position().Facts, nil
	}
	build, err := t.ledger.State().Build(submitted.Build)
	return leader.PlaceInGroup(build), err
}

// refuseOtherRequest refuses a key whose build has asked for something else, even if that has failed.
func (t *term) refuseOtherRequest(accepted *wire.BuildAccepted) error {
	_, build, err := t.ledger.State().BuildFor(&wire.BuildAccepted{Id: accepted.GetId()})
	if build != nil && !proto.Equal(build.GetRequest(), accepted.GetRequest()) {
		_, err = t.respond(leader.Submitted{Verdict: ledger.Differs, Build: build.GetId()})
	}
	return err
}

// excuseSettings judges again a repeated key that the ledger has refused. That compares the times for which a build
// would be kept, and an admin's settings may have changed those, though the user asks for no more than before.
func (t *term) excuseSettings(request *wire.SubmitRequest, id string) (state.Verdict, error) {
	build, err := t.ledger.State().Build(id)
	asked, isBatch := request.GetRetain(), request.GetRequest().GetPriority() == wire.Batch
	asksNoMore := asked == 0 && isBatch || asked > 0 && asked <= build.GetKeptFor()
	if asksNoMore && proto.Equal(build.GetRequest(), request.GetRequest()) {
		return state.Repeated, err
	}
	return state.Differs, err
}

// resultOfHits spares a build that needs no builder the round trip of a Watch. For others it returns nil.
func (t *term) resultOfHits(ctx context.Context, id string) *wire.BuildResult {
	ctx, cancel := context.WithTimeout(ctx, progressInterval)
	defer cancel()
	var stop func() // the loop's own
	defer t.post(func() { stop() })
	ending, _ := await(ctx, t, func(reply func(leader.Ending)) { stop = t.leader.WatchHits(id, reply) })
	return ending.Result
}

func acceptance(caller trust.Identity, request *wire.SubmitRequest) (*wire.BuildAccepted, error) {
	asked, labels := request.GetRequest(), slices.Sorted(slices.Values(request.GetLabels()))
	if err := wire.CheckLabels(labels); err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	switch {
	case asked.GetRecipe() == nil || len(request.GetKey()) == 0:
		return nil, status.Error(codes.InvalidArgument, "a submission needs a recipe and a key")
	case max(len(asked.GetUser()), len(asked.GetTarget()), len(request.GetKey())) > maxNameBytes:
		return nil, status.Errorf(codes.InvalidArgument, "a user, a key or an output's name may have %d bytes at most", maxNameBytes)
	case len(request.GetSource().GetFile()) > wire.MaxSourceFileBytes,
		wire.CheckCommit(request.GetSource().GetCommit()) != nil:
		return nil, status.Error(codes.InvalidArgument, "the build's recipe file or commit is malformed")
	case request.GetRetain() < 0:
		return nil, status.Error(codes.InvalidArgument, "the time for which to keep a build is negative")
	case len(asked.GetSupersede()) > maxNameBytes:
		return nil, status.Errorf(codes.InvalidArgument, "a group's name may have %d bytes at most", maxNameBytes)
	case asked.GetPriority() < wire.Batch || asked.GetPriority() > wire.Urgent:
		return nil, status.Error(codes.InvalidArgument, "the cluster does not know that priority")
	case asked.GetPriority() == wire.Urgent && caller.Role != trust.RoleAdmin:
		return nil, status.Errorf(codes.PermissionDenied,
			"the credential of %q allows the priorities normal and batch; urgent takes an admin's", caller.Name)
	case len(asked.GetUser()) == 0:
		asked.User = []byte(caller.Name)
	case !mayActFor(caller, asked.GetUser()):
		return nil, status.Errorf(codes.PermissionDenied, "the credential of %q may not act for others", caller.Name)
	}
	// The id follows from the user and the key, so a repeated key meets its build in the ledger.
	id := state.KeyID(asked.GetUser(), request.GetKey())
	return &wire.BuildAccepted{
		Id: id, Request: asked, Receipts: request.GetReceipts(), Time: time.Now().UnixMicro(), Labels: labels,
		RecipeFile: request.GetRecipeFile(), Again: request.GetAgain(), Source: request.GetSource(),
	}, nil
}

func mayActFor(caller trust.Identity, user []byte) bool {
	return caller.Role.ActsForOthers() || caller.Name == string(user)
}

func (t *term) respond(submitted leader.Submitted) (*wire.SubmitResponse, error) {
	switch refusal := submitted.Refusal; {
	case submitted.Err != nil:
		return nil, submitted.Err
	case refusal != nil:
		t.counters.refusals.Inc()
		return &wire.SubmitResponse{RetryAfterS: int32(refusal.RetryAfter / time.Second), Reason: refusal.Reason}, nil
	case submitted.Verdict == ledger.Stale:
		return nil, status.Error(codes.Aborted, "a cache node restarted during the upload, or the upload is too old")
	case submitted.Verdict == ledger.Differs:
		return nil, status.Errorf(codes.InvalidArgument,
			"%s %s, which asked for something else", wire.KeyTaken, submitted.Build)
	}
	lost := wire.PackDigests(t.losses.of(t.ledger.State().Period()))
	return &wire.SubmitResponse{Id: submitted.Build, Lost: lost, Url: t.pageOf(submitted.Build)}, nil
}
