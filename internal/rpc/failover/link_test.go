package failover_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/rpc/failover"
	"github.com/quarrylabs/quarry/internal/rpc/failover/failovertest"
	"github.com/quarrylabs/quarry/internal/wire"
)

const brief = 50 * time.Millisecond

func startThree(t *testing.T) *failovertest.Cluster {
	var idle wire.UnimplementedSchedulerServer
	return failovertest.Start(t, idle, idle, idle)
}

func follow(t *testing.T, c *failovertest.Cluster, credential trust.Credential) *failover.Link {
	link, err := failover.Follow(credential, c.Config.Schedulers)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(link.Close)
	return link
}

func TestDoLeavesPausedAndDeadLeaders(t *testing.T) {
	c := startThree(t)
	link := follow(t, c, c.Config.Credential)
	c.Lead(1, 1)
	var visited []int
	err := link.Do(t.Context(), 0, func(ctx context.Context, conn *grpc.ClientConn) error {
		index := slices.IndexFunc(link.Roster().Members().Schedulers, func(m cluster.Member) bool { return link.Conns()[m.Name] == conn })
		visited = append(visited, index)
		switch len(visited) {
		case 1:
			c.Lead(2, 3) // while 1 still claims its term
		case 2:
			c.Servers[2].Stop()
		default:
			return nil
		}
		<-ctx.Done()
		return errors.New("an error that does not wrap the cancellation")
	})
	if want := []int{1, 2, 1}; err != nil || !slices.Equal(visited, want) {
		t.Errorf("visited %v with error %v, want %v", visited, err, want)
	}
}

func TestDoRepeatsOnlyUnavailable(t *testing.T) {
	c := startThree(t)
	c.Lead(0, 1)
	answers := []codes.Code{codes.Unavailable, codes.Unavailable, codes.NotFound, codes.OK}
	calls := 0
	err := follow(t, c, c.Config.Credential).Do(t.Context(), time.Minute, func(context.Context, *grpc.ClientConn) error {
		calls++
		return status.Error(answers[calls-1], "")
	})
	if status.Code(err) != codes.NotFound || calls != 3 {
		t.Errorf("got %v after %d calls, want NotFound after 3", err, calls)
	}
}

func TestDoGivesUpWithoutALeaderThatServes(t *testing.T) {
	c := startThree(t)
	link := follow(t, c, c.Config.Credential)
	unavailable := func(context.Context, *grpc.ClientConn) error { return status.Error(codes.Unavailable, "") }
	if err := link.AwaitAnswer(t.Context(), time.Minute); err != nil {
		t.Fatal(err)
	}
	if err := link.Do(t.Context(), brief, unavailable); !errors.Is(err, failover.ErrNoLeader) {
		t.Errorf("without a leader: %v", err)
	}
	c.Lead(0, 1)
	if err := link.Do(t.Context(), brief, unavailable); !errors.Is(err, failover.ErrNoLeader) {
		t.Errorf("with a leader that serves nothing: %v", err)
	}
}

func TestPatienceStartsWhenTheLeaderIsLost(t *testing.T) {
	c := startThree(t)
	link := follow(t, c, c.Config.Credential)
	c.Lead(0, 1)
	if err := link.Do(t.Context(), 0, func(context.Context, *grpc.ClientConn) error { return nil }); err != nil {
		t.Fatal(err)
	}
	var lost time.Time
	err := link.Do(t.Context(), brief, func(ctx context.Context, _ *grpc.ClientConn) error {
		time.Sleep(2 * brief)
		lost = time.Now()
		c.Servers[0].Stop()
		<-ctx.Done()
		return ctx.Err()
	})
	if waited := time.Since(lost); !errors.Is(err, failover.ErrNoLeader) || waited < brief {
		t.Errorf("got %v after %v, want ErrNoLeader after at least %v", err, waited, brief)
	}
}

func TestSilenceIsToldFromRefusal(t *testing.T) {
	c := startThree(t)
	stranger := startThree(t).Config.Credential
	if err := follow(t, c, stranger).Do(t.Context(), time.Minute, nil); !errors.Is(err, failover.ErrRefused) {
		t.Errorf("with another cluster's credential: %v", err)
	}
	for _, server := range c.Servers {
		server.Stop()
	}
	if err := follow(t, c, c.Config.Credential).AwaitAnswer(t.Context(), brief); !errors.Is(err, failover.ErrNoAnswer) {
		t.Errorf("with nothing running: %v", err)
	}
}

func TestOneStrangerIsNoRefusal(t *testing.T) {
	c := startThree(t)
	c.Config.Schedulers[0].Address = startThree(t).Config.Schedulers[0].Address
	if err := follow(t, c, c.Config.Credential).AwaitAnswer(t.Context(), time.Minute); err != nil {
		t.Error(err)
	}
}
