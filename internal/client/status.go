package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/rpc/failover"
	"github.com/quarrylabs/quarry/internal/wire"
)

const (
	// leaderGrace is how long Status waits for the leader's word once it has another's.
	leaderGrace = 400 * time.Millisecond
	// detourGrace is how much longer it waits if the others follow a leader that it has not heard.
	detourGrace = time.Second
)

type statusAnswer struct {
	from   string
	status *wire.ClusterStatus
	err    error
}

// Status returns the leader's view of the cluster or, if that does not come in
// a moment, another scheduler's. It asks all of them at once.
func (c *Client) Status(ctx context.Context) (*wire.ClusterStatus, error) {
	if err := c.link.AwaitAnswer(ctx, AnswerPatience); err != nil {
		return nil, err
	}
	asking, cancel := context.WithTimeout(ctx, AnswerPatience)
	defer cancel()
	conns := c.link.Conns()
	answers := make(chan statusAnswer, len(conns))
	for name, conn := range conns {
		go func() {
			status, err := wire.NewSchedulerClient(conn).Status(asking, &wire.StatusRequest{})
			answers <- statusAnswer{name, status, err}
		}()
	}

	var best *wire.ClusterStatus
	var failure error
	votes := map[string]int{}
	claims := map[string]*wire.ClusterStatus{}
	for range len(conns) {
		answer := <-answers
		if answer.err != nil {
			failure = translate(answer.err)
			continue
		}
		if best == nil {
			best = answer.status
			defer time.AfterFunc(leaderGrace, cancel).Stop()
		}
		named := answer.status.GetLeader()
		if named == answer.from {
			claims[named], best = answer.status, answer.status
		}
		// A leader that was just resumed may not know that it was deposed, so its claim needs seconding.
		if votes[named]++; claims[named] != nil && 2*votes[named] > len(conns) {
			return claims[named], nil
		}
	}
	switch {
	case best != nil:
		if best.GetLeader() == "" && c.link.Named() {
			best = cmp.Or(c.statusByDetour(ctx), best)
		}
		if !majorityUp(best, c.link.Roster().Members()) {
			best.Leader = "" // a leader takes a few seconds to step down, and decides nothing meanwhile
		}
		return best, nil
	case ctx.Err() != nil:
		return nil, ctx.Err()
	case errors.Is(failure, ErrNotAllowed):
		return nil, failure
	}
	return nil, fmt.Errorf("%w: %w", failover.ErrNoAnswer, failure)
}

// statusByDetour returns the leader's view, by whatever way the link finds, or nil.
func (c *Client) statusByDetour(ctx context.Context) (status *wire.ClusterStatus) {
	ctx, cancel := context.WithTimeout(ctx, detourGrace)
	defer cancel()
	_ = c.atLeader(ctx, func(ctx context.Context, scheduler wire.SchedulerClient) (err error) { // a follower's view will do otherwise
		status, err = scheduler.Status(ctx, &wire.StatusRequest{})
		return err
	})
	return status
}

// majorityUp says whether status shows enough schedulers up for one to lead.
func majorityUp(status *wire.ClusterStatus, members cluster.Members) bool {
	voters, down := len(members.Voters()), 0
	for _, node := range status.GetNodes() {
		member := members.Find(trust.RoleScheduler, node.GetName())
		voteless := member != nil && !member.State.Votes()
		if node.GetRole() == string(trust.RoleScheduler) && !node.GetUp() && !voteless {
			down++
		}
	}
	return 2*down < voters
}
