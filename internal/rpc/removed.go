package rpc

import (
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrylabs/quarry/internal/wire"
)

// farewells are the methods by which a member learns that it was removed. Without them it would not exit, and
// removed schedulers could take the silence for an outage, and elect a leader.
var farewells = []string{
	wire.Ledger_Deliver_FullMethodName, wire.Witness_Attest_FullMethodName,
	wire.Scheduler_WatchLeader_FullMethodName, wire.Changes_Members_FullMethodName,
}

// checkRemoved returns, as a status, that the visitor was a member once, and may no longer call a method.
func (v *visitor) checkRemoved(method string) error {
	if v.grant.Role.Serves() && slices.Contains(v.gate.roster.Members().Retired, v.grant.Name) &&
		!slices.Contains(farewells, method) {
		return status.Errorf(codes.PermissionDenied, "%s was removed from the cluster", v.grant.Identity)
	}
	return nil
}

// A memberStream passes no message once its caller has been removed.
type memberStream struct {
	grpc.ServerStream
	visitor *visitor
	method  string
}

func (s memberStream) RecvMsg(message any) error {
	if err := s.ServerStream.RecvMsg(message); err != nil {
		return err
	}
	return s.visitor.checkRemoved(s.method)
}

func (s memberStream) SendMsg(message any) error {
	if err := s.visitor.checkRemoved(s.method); err != nil {
		return err
	}
	return s.ServerStream.SendMsg(message)
}
