package failover_test

import (
	"context"
	"io"
	"math"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/rpc"
	"github.com/quarrylabs/quarry/internal/rpc/failover"
	"github.com/quarrylabs/quarry/internal/rpc/rpctest"
	"github.com/quarrylabs/quarry/internal/wire"
)

// A proxy passes on proxyPiece bytes at a time. The long answer then outlasts the 10 s that a leader bears a caller's silence.
const (
	proxyPiece = 2 << 10
	longAnswer = proxyPiece * int(15*time.Second/brief)
)

// bufferingProxy takes all that a server sends at once, and passes on so many bytes of it, slowly.
func bufferingProxy(t *testing.T, server string, bytes int) (address string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	go func() { // every error means that a connection, or the test, has ended
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			far, err := net.Dial("tcp", server)
			if err != nil {
				_ = near.Close()
				continue
			}
			pieces := make(chan []byte, 1<<16)
			context.AfterFunc(t.Context(), func() { _, _ = near.Close(), far.Close() })
			go func() { _, _ = io.Copy(far, near) }()
			go func() {
				defer near.Close() // as a proxy may, with bytes still to pass on
				defer close(pieces)
				for {
					piece := make([]byte, proxyPiece)
					n, err := far.Read(piece)
					if err != nil {
						return
					}
					pieces <- piece[:n]
				}
			}()
			go func() {
				left := bytes
				for piece := range pieces {
					if left -= len(piece); left < 0 || t.Context().Err() != nil {
						return
					}
					_, _ = near.Write(piece)
					time.Sleep(brief * time.Duration(len(piece)) / proxyPiece)
				}
			}()
		}
	}()
	return listener.Addr().String()
}

type wordyScheduler struct {
	wire.UnimplementedSchedulerServer
	follows string // empty for the leader
	asked   *atomic.Bool
}

// WatchLeader of a follower names the leader only once that was asked, so that the call begins on the direct way.
func (s wordyScheduler) WatchLeader(_ *wire.WatchLeaderRequest, stream grpc.ServerStreamingServer[wire.Standing]) (err error) {
	for ; err == nil && stream.Context().Err() == nil; time.Sleep(10 * brief) {
		if s.follows == "" || s.asked.Load() {
			err = stream.Send(&wire.Standing{Term: 1, Leading: s.follows == "", Leader: s.follows})
		}
	}
	return err
}

func (s wordyScheduler) Submit(context.Context, *wire.SubmitRequest) (*wire.SubmitResponse, error) {
	s.asked.Store(true)
	return &wire.SubmitResponse{Id: strings.Repeat("x", longAnswer)}, nil
}

// askThroughAProxy returns the attempts that a long answer took, and the lull at its end.
func askThroughAProxy(t *testing.T, cutAfter int) (attempts int, lull time.Duration) {
	members, asked := rpctest.NewCluster(t, 2, 1), new(atomic.Bool)
	policy := rpc.Policy{wire.Scheduler_ServiceDesc.ServiceName: {trust.RoleUser}, wire.Relay_ServiceDesc.ServiceName: {trust.RoleUser}}
	for i, follows := range []string{"", members.Schedulers[0].Name} {
		members.Serve(members.Schedulers[i], trust.RoleScheduler, policy, func(server *grpc.Server) {
			wire.RegisterSchedulerServer(server, wordyScheduler{follows: follows, asked: asked})
			wire.RegisterRelayServer(server, rpc.NewRelay(cluster.NewRoster(members.Members)))
		})
	}
	schedulers := slices.Clone(members.Schedulers)
	schedulers[0].Address = bufferingProxy(t, schedulers[0].Address, cutAfter)
	link, err := failover.Follow(members.Credential("ada", trust.RoleUser), schedulers)
	if err != nil {
		t.Fatal(err)
	}
	defer link.Close()
	err = link.Do(t.Context(), time.Minute, func(ctx context.Context, conn *grpc.ClientConn) error {
		_, err := wire.NewSchedulerClient(conn).Submit(ctx, &wire.SubmitRequest{})
		attempts, lull = attempts+1, rpc.Lull(ctx)
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return attempts, lull
}

func TestALongAnswerThroughABufferingProxyIsSentOnce(t *testing.T) {
	t.Parallel()
	if attempts, lull := askThroughAProxy(t, math.MaxInt); attempts != 1 || lull == rpc.Forever {
		t.Errorf("%d attempts, and a lull of %v", attempts, lull)
	}
}

func TestAnAnswerThatStopsComesByTheDetour(t *testing.T) {
	t.Parallel()
	if attempts, _ := askThroughAProxy(t, longAnswer/5); attempts < 2 {
		t.Error("the answer was not cut off")
	}
}
