package client

import (
	"cmp"
	"context"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/rpc/failover"
	"github.com/quarrylabs/quarry/internal/rpc/order"
	"github.com/quarrylabs/quarry/internal/wire"
)

const changePoll = 50 * time.Millisecond

// Change sees a change of the cluster's nodes through, however long that takes, and tells
// waiting what holds it up. It returns the node's role, or "" if there is no such node.
func (c *Client) Change(ctx context.Context, request *wire.ChangeRequest, waiting func(what string)) (role trust.Role, err error) {
	if err := c.link.AwaitAnswer(ctx, AnswerPatience); err != nil {
		return "", err
	}
	ctx = order.WithCommand(ctx) // asking again how it stands begins no new one
	for request := proto.CloneOf(request); ; {
		var response *wire.ChangeResponse
		err := c.link.Do(ctx, Patience, func(ctx context.Context, conn *grpc.ClientConn) (err error) {
			response, err = unary(ctx, wire.NewChangesClient(conn).Change, request)
			return err
		})
		role = cmp.Or(role, trust.Role(response.GetRole()))
		if err != nil || response.GetWaitingFor() == "" {
			return role, translate(err)
		}
		request.TakenIn = cmp.Or(response.GetTakenIn(), request.GetTakenIn())
		waiting(response.GetWaitingFor())
		if err := sleep(ctx, changePoll); err != nil {
			return role, err
		}
	}
}

// Members returns the cluster's list of members, as its leader has it.
func (c *Client) Members(ctx context.Context) (cluster.Members, error) {
	err := refresh(ctx, c.link)
	return c.link.Roster().Members(), err
}

func refresh(ctx context.Context, link *failover.Link) error {
	if err := link.AwaitAnswer(ctx, AnswerPatience); err != nil {
		return err
	}
	return translate(link.Refresh(ctx, Patience))
}
