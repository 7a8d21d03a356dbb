package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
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
	// While they go on doing so its link may be narrow, and it has longestDetour.
	detourGrace, longestDetour = time.Second, 8 * time.Second
)

type statusAnswer struct {
	from   string
	status *wire.ClusterStatus
	err    error
}

// A hearing is what the schedulers have answered. One that was paused, or whose disk hangs, may not know that it was deposed.
type hearing []statusAnswer

// claim returns the answer of the latest to say that it leads, or nil.
func (h hearing) claim() (latest *wire.ClusterStatus) {
	for _, answer := range h {
		if answer.status.GetLeader() == answer.from && (latest == nil || answer.status.GetTerm() > latest.GetTerm()) {
			latest = answer.status
		}
	}
	return latest
}

// following counts the voters that take the named scheduler for the leader.
func (h hearing) following(leader string, voters []cluster.Member) (count int) {
	for _, answer := range h {
		if cmp.Or(answer.status.GetLeader(), answer.status.GetFollows()) == leader && answer.isAmong(voters) {
			count++
		}
	}
	return count
}

func (a statusAnswer) isAmong(members []cluster.Member) bool {
	return slices.ContainsFunc(members, func(member cluster.Member) bool { return member.Name == a.from })
}

// best returns the latest claim, unless too many voters have left that leader. It returns nil if nobody has answered.
func (h hearing) best(voters []cluster.Member) *wire.ClusterStatus {
	claim := h.claim()
	others := slices.DeleteFunc(slices.Clone(h), func(a statusAnswer) bool { return claim != nil && !a.isAmong(voters) })
	switch left := len(others) - others.following(claim.GetLeader(), voters); {
	case claim != nil && 2*left < len(voters):
		return claim
	case len(h) == 0:
		return nil
	}
	if at := slices.IndexFunc(h, func(a statusAnswer) bool { return a.status.GetLeader() != a.from }); at >= 0 {
		return h[at].status
	}
	return claim
}

// narrowPause slows a script that asks in a loop, since each command's handshake takes a narrow link a second.
const narrowPause = 5 * time.Second

// Status returns the leader's view of the cluster or, if that does not come in
// a moment, another scheduler's. It asks all of them at once.
func (c *Client) Status(ctx context.Context) (*wire.ClusterStatus, error) {
	if err := c.link.AwaitAnswer(ctx, AnswerPatience); err != nil {
		return nil, err
	}
	if c.link.AllAreNarrow() {
		_ = sleep(ctx, narrowPause) // the calls then fail too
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

	var failure error
	heard, voters := hearing{}, c.link.Roster().Members().Voters()
	for range len(conns) {
		answer := <-answers
		if answer.err != nil {
			failure = translate(answer.err)
			continue
		}
		if heard = append(heard, answer); len(heard) == 1 {
			defer time.AfterFunc(leaderGrace, cancel).Stop()
		}
		if claim := heard.claim(); claim != nil && 2*heard.following(claim.GetLeader(), voters) > len(voters) {
			return claim, nil
		}
	}
	best := heard.best(voters)
	switch {
	case best != nil:
		if best.GetLeader() == "" && c.link.Named() {
			best = cmp.Or(c.statusByDetour(ctx), best)
		}
		if !c.HasMajority(best) {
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
	ctx, cancel := context.WithTimeout(ctx, longestDetour)
	defer cancel()
	go func() {
		defer cancel()
		for sleep(ctx, detourGrace) == nil && c.link.Named() {
		}
	}()
	_ = c.atLeader(ctx, func(ctx context.Context, scheduler wire.SchedulerClient) (err error) { // a follower's view will do otherwise
		status, err = scheduler.Status(ctx, &wire.StatusRequest{})
		return err
	})
	return status
}

// HasMajority says whether status shows enough schedulers up for one to lead.
func (c *Client) HasMajority(status *wire.ClusterStatus) bool {
	return majorityUp(status, c.link.Roster().Members())
}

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
