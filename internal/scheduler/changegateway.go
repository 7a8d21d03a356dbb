package scheduler

import (
	"context"
	"slices"

	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/wire"
)

func (g *gateways) forget(name string) {
	g.mu.Lock()
	defer g.mu.Unlock()
	delete(g.calls, name)
}

// changeGateway can only forget one that has stopped. The response has no role if no gateway has that name.
func (t *term) changeGateway(ctx context.Context, request *wire.ChangeRequest) (*wire.ChangeResponse, error) {
	if err := t.gateways.outwait(ctx); err != nil { // by then, each that serves has called this leader
		return nil, err
	}
	name := request.GetName()
	nodes, _ := t.gateways.list()
	switch i := slices.IndexFunc(nodes, func(node *wire.NodeStatus) bool { return node.GetName() == name }); {
	case i < 0:
		return &wire.ChangeResponse{}, nil
	case request.GetAction() != wire.ChangeRequest_ACTION_REMOVE:
		return nil, refusef("%s is a gateway, which holds nothing to drain: stop or start it at any time", name)
	case nodes[i].GetUp():
		return nil, refusef("%s is a gateway that is up: stop it, or shut it out with 'quarry cluster revoke'", name)
	}
	t.gateways.forget(name)
	return &wire.ChangeResponse{Role: string(trust.RoleGateway)}, nil
}
