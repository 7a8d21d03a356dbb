package scheduler

import (
	"context"
	"fmt"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/leader/admission"
	"github.com/quarrylabs/quarry/internal/ledger"
	"github.com/quarrylabs/quarry/internal/rpc"
	"github.com/quarrylabs/quarry/internal/trust"
	"github.com/quarrylabs/quarry/internal/wire"
)

const (
	// maxNameBytes bounds a user's name, a key and the name of a requested output.
	maxNameBytes = 64 << 10
	// imageWait is how long a submission waits for builders whose system keeps changing.
	imageWait = 20 * time.Second
	imagePoll = 10 * time.Millisecond
)

// A submission is a build on its way into the ledger. It holds a place at the gate meanwhile.
type submission struct {
	id, user string
	verdict  chan ledger.Verdict
}

// Submit implements wire.SchedulerServer.
func (s *scheduler) Submit(ctx context.Context, request *wire.SubmitRequest) (response *wire.SubmitResponse, err error) {
	accepted, err := acceptance(rpc.Caller(ctx), request)
	if err != nil {
		return nil, err
	}
	err = s.lead(ctx, func(ctx context.Context, t *term) error {
		response, err = t.submit(ctx, accepted)
		return err
	})
	return response, err
}

func acceptance(caller trust.Identity, request *wire.SubmitRequest) (*wire.BuildAccepted, error) {
	asked := request.GetRequest()
	switch {
	case asked.GetRecipe() == nil || len(request.GetKey()) == 0:
		return nil, status.Error(codes.InvalidArgument, "a submission needs a recipe and a key")
	case max(len(asked.GetUser()), len(asked.GetTarget()), len(request.GetKey())) > maxNameBytes:
		return nil, status.Errorf(codes.InvalidArgument, "a user, a key or an output's name may have %d bytes at most", maxNameBytes)
	case len(asked.GetUser()) == 0:
		asked.User = []byte(caller.Name)
	case !mayActFor(caller, asked.GetUser()):
		return nil, status.Errorf(codes.PermissionDenied, "the credential of %q may not act for others", caller.Name)
	}
	// The id follows from the user and the key, so a repeated key meets its build in the ledger.
	const idDigits = 24
	id := content.Sum(fmt.Appendf(nil, "quarry build 1\n%d:%s%s", len(asked.GetUser()), asked.GetUser(), request.GetKey())).Hex()[:idDigits]
	return &wire.BuildAccepted{Id: id, Request: asked, Receipts: request.GetReceipts(), Time: time.Now().UnixMicro()}, nil
}

func mayActFor(caller trust.Identity, user []byte) bool {
	return caller.Role == trust.RoleAdmin || caller.Name == string(user)
}

type decision struct {
	unsettled bool
	refusal   *admission.Refusal
}

func (t *term) submit(ctx context.Context, accepted *wire.BuildAccepted) (*wire.SubmitResponse, error) {
	known, err := t.ledger.State().Build(accepted.GetId())
	if err != nil {
		return nil, err
	}
	pending := &submission{id: accepted.GetId(), user: string(accepted.GetRequest().GetUser()), verdict: make(chan ledger.Verdict, 1)}
	for deadline := time.Now().Add(imageWait); ; {
		decided, err := ask(ctx, t, func() decision {
			if !t.router.Dispatcher.ImagesSettled() && time.Now().Before(deadline) {
				return decision{unsettled: true}
			}
			return decision{refusal: t.admit(pending, accepted, known != nil)}
		})
		if err != nil {
			return nil, err
		}
		if refusal := decided.refusal; refusal != nil {
			t.tallies.refusals.Inc()
			return &wire.SubmitResponse{RetryAfterS: int32(refusal.RetryAfter / time.Second), Reason: refusal.Reason}, nil
		}
		if !decided.unsettled {
			return t.awaitVerdict(ctx, pending)
		}
		if err := sleep(ctx, imagePoll); err != nil {
			return nil, err
		}
	}
}

// admit proposes the build, unless it is new and the gate refuses it.
func (t *term) admit(pending *submission, accepted *wire.BuildAccepted, known bool) *admission.Refusal {
	if !known && !t.router.IsUnderWay(pending.id) {
		backlog := t.router.Dispatcher.Backlog(pending.user)
		pressure := admission.Pressure{
			Memory: t.memory.share(), CacheFull: t.caches.full(),
			WaitingBuilds: backlog.Builds, Standing: backlog.Standing, Drain: backlog.Drain,
		}
		if refusal := t.gate.Check(pending.user, pressure, time.Now()); refusal != nil {
			return refusal
		}
	}
	t.gate.Enter(pending.user)
	t.router.Submit(accepted, func(verdict ledger.Verdict) {
		t.gate.Leave(pending.user)
		pending.verdict <- verdict
	})
	return nil
}

func (t *term) awaitVerdict(ctx context.Context, pending *submission) (*wire.SubmitResponse, error) {
	verdict, err := receive(ctx, pending.verdict)
	if err != nil {
		return nil, err
	}
	if verdict == ledger.Stale {
		return nil, status.Error(codes.Aborted, "a cache node restarted during the upload, or the upload is too old")
	}
	if err := t.ledger.ConfirmWitnessed(ctx); err != nil {
		return nil, err
	}
	if verdict == ledger.Differs {
		return nil, status.Errorf(codes.InvalidArgument, "that key belongs to build %s, which asked for something else", pending.id)
	}
	return &wire.SubmitResponse{Id: pending.id}, nil
}
