package rpc

import (
	"path"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/wire"
)

// forViewers are the calls of users that change nothing, but for a holder's own credential. A viewer may make no other,
// so a new call is closed to it until it is listed here.
var forViewers = []string{
	wire.Scheduler_WatchLeader_FullMethodName, wire.Scheduler_Watch_FullMethodName, wire.Scheduler_Steps_FullMethodName,
	wire.Scheduler_Trace_FullMethodName, wire.Scheduler_Conflicts_FullMethodName, wire.Scheduler_Status_FullMethodName,
	wire.Overview_Snapshot_FullMethodName, wire.Pinning_Pins_FullMethodName, wire.Changes_Members_FullMethodName,
	wire.Credentials_Renew_FullMethodName,
	wire.Relay_Tunnel_FullMethodName, // the node at its other end checks each call
	wire.Cache_Read_FullMethodName, wire.Cache_Pulse_FullMethodName, wire.Cache_Added_FullMethodName,
	wire.Cache_TryLink_FullMethodName,
	wire.Cache_Has_FullMethodName, // which gives a viewer no receipt
}

// OnlyReads returns the refusal of a viewer's call.
func OnlyReads(caller trust.Identity) error {
	return status.Errorf(codes.PermissionDenied, "the credential of %s can only read", caller)
}

func isForViewers(fullMethod string) bool {
	return slices.Contains(forViewers, fullMethod) || path.Dir(fullMethod) == "/"+wire.Insight_ServiceDesc.ServiceName
}
