package scheduler

import (
	"net"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/quarrylabs/quarry/internal/leader"
	"github.com/quarrylabs/quarry/internal/rpc"
	"github.com/quarrylabs/quarry/internal/wire"
)

func liveBytes() int64 {
	runtime.GC()
	runtime.GC() // which empties the pools
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func TestWaitersForALargeResultTakeBoundedMemory(t *testing.T) {
	const waiters, resultBytes = 40, 2 << 20
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	schedulers := foundLedger(t, new(atomic.Bool))

	eventually(t, "a finished build", func() bool {
		for _, s := range schedulers {
			if present := s.current.Load(); present != nil {
				present.Propose(
					&wire.Fact{Kind: &wire.Fact_BuildAccepted{BuildAccepted: &wire.BuildAccepted{Id: "a", Request: &wire.BuildRequest{}}}},
					&wire.Fact{Kind: &wire.Fact_BuildFinished{BuildFinished: &wire.BuildFinished{
						Id: "a", Result: &wire.BuildResult{Failure: &wire.Failure{Name: strings.Repeat("x", resultBytes)}},
					}}},
				)
				return present.applied.until(present.ctx, func() bool {
					record, _ := s.ledger.State().Build("a")
					return record.GetResult() != nil
				}) == nil
			}
		}
		return false
	})

	var answered atomic.Int64
	count := grpc.StreamInterceptor(func(s any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
		err := handler(s, stream)
		if err == nil {
			answered.Add(1)
		}
		return err
	})
	server, err := new(scheduler).newServer(func(options []grpc.ServerOption, _ ...rpc.Policy) (*grpc.Server, error) {
		return grpc.NewServer(append(options, count)...), nil
	})
	must(err)
	wire.RegisterSchedulerServer(server, &anyLeader{schedulers: schedulers})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(err)
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()
	connection, err := grpc.NewClient(listener.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithStaticStreamWindowSize(64<<10))
	must(err)
	defer connection.Close()

	before := liveBytes()
	var streams []wire.Scheduler_WatchClient
	for range waiters { // who are slow to read
		stream, err := wire.NewSchedulerClient(connection).Watch(t.Context(), &wire.WatchRequest{Id: "a"})
		must(err)
		streams = append(streams, stream)
	}
	eventually(t, "the answers", func() bool {
		for _, s := range schedulers {
			if present := s.current.Load(); present != nil {
				if current, _ := s.standing(); current != present {
					present.leader = leader.New(leader.Config{Ledger: s.ledger.State()}, present)
					s.mu.Lock()
					s.term = present
					s.mu.Unlock()
				}
				for _, event := range present.events.take() {
					event()
				}
			}
		}
		return answered.Load() == waiters
	})
	if grown := liveBytes() - before; grown > waiters*resultBytes/2 {
		t.Errorf("the leader holds a copy for each waiter: %d MiB", grown>>20)
	}
	for _, stream := range streams {
		update, err := stream.Recv()
		if must(err); update.GetResult().GetFailure().GetName() != strings.Repeat("x", resultBytes) {
			t.Fatal("a waiter got another result")
		}
	}
}

// anyLeader answers from whichever scheduler leads, so that an election fails no call.
type anyLeader struct {
	wire.UnimplementedSchedulerServer
	schedulers []*bareScheduler
}

func (a *anyLeader) Watch(request *wire.WatchRequest, stream wire.Scheduler_WatchServer) error {
	for {
		for _, s := range a.schedulers {
			if s.Watch(request, stream) == nil {
				return nil
			}
		}
		if err := sleep(stream.Context(), progressInterval); err != nil {
			return err
		}
	}
}
