package ledger

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrylabs/quarry/internal/ledger/replica"
	"github.com/quarrylabs/quarry/internal/wire"
)

type rejoinServer struct {
	wire.UnimplementedRejoinServer

	ledger *Ledger
}

// Overrule implements wire.RejoinServer.
func (s rejoinServer) Overrule(ctx context.Context, request *wire.OverruleRequest) (*wire.RejoinReport, error) {
	var report *wire.RejoinReport
	err := s.ledger.await(ctx, func(r *replica.Replica) (done bool, err error) {
		outdated := request.GetRelist() && r.Relist()
		if report, err = r.OverruleFor(request.GetKeep(), request.GetForce()); err != nil {
			return true, status.Error(codes.FailedPrecondition, err.Error())
		}
		report.Outdated = outdated
		return true, nil
	})
	if err != nil {
		return nil, err
	}
	return report, nil
}

// Found implements wire.RejoinServer.
func (s rejoinServer) Found(ctx context.Context, request *wire.FoundRequest) (*wire.FoundReport, error) {
	var report *wire.FoundReport
	err := s.ledger.await(ctx, func(r *replica.Replica) (bool, error) {
		report = r.Found(request)
		return true, nil
	})
	if err != nil {
		return nil, err
	}
	return report, nil
}
