package scheduler

import (
	"slices"
	"testing"

	"google.golang.org/grpc"

	"github.com/quarrylabs/quarry/internal/rpc/order"
	"github.com/quarrylabs/quarry/internal/wire"
)

func TestEachCallIsAnOrderOrHarmlessWhenLate(t *testing.T) {
	harmless := []string{
		// These change nothing.
		"Backdate", "Status", "Pins", "Members", "Stopwatch", "Snapshot", "Outlook", "FindActions",
		// These only sign, and the answer to a late copy goes nowhere.
		"Invite", "Renew", "Certify",
		// Tallies only grow, and an action is wanted only while its call is open.
		"Vouch", "RunAction",
	}
	for _, service := range []grpc.ServiceDesc{
		wire.Scheduler_ServiceDesc, wire.Pinning_ServiceDesc, wire.Changes_ServiceDesc, wire.Remedies_ServiceDesc,
		wire.Credentials_ServiceDesc, wire.Overview_ServiceDesc, wire.Actions_ServiceDesc,
	} {
		for _, method := range service.Methods {
			name := "/" + service.ServiceName + "/" + method.MethodName
			if order.IsOrder(name) == slices.Contains(harmless, method.MethodName) {
				t.Errorf("%s must be listed either here or in package order", name)
			}
		}
	}
}
