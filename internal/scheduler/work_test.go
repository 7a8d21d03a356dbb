package scheduler

import (
	"context"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/rpc"
	"github.com/quarrylabs/quarry/internal/rpc/rpctest"
	"github.com/quarrylabs/quarry/internal/wire"
)

// A prober hands the test the leader's end of a builder's stream.
type prober struct {
	wire.UnimplementedDispatchServer
	streams chan wire.Dispatch_WorkServer
}

func (p prober) Work(stream wire.Dispatch_WorkServer) error {
	p.streams <- stream
	<-stream.Context().Done()
	return nil
}

// connectBuilder returns the leader's end of a stream, and the socket that stands for the builder's machine.
func connectBuilder(t *testing.T) (wire.Dispatch_WorkServer, *rpctest.End) {
	c, p := rpctest.NewCluster(t, 1, 1), prober{streams: make(chan wire.Dispatch_WorkServer, 1)}
	member := c.Schedulers[0]
	c.Serve(member, trust.RoleScheduler, rpc.Policy{wire.Dispatch_Work_FullMethodName: {trust.RoleBuilder}}, func(s *grpc.Server) { wire.RegisterDispatchServer(s, p) })
	link := rpctest.NewWire(t, member.Address)
	member.Address = link.Address
	conn := c.Dial(c.Credential("builder-1", trust.RoleBuilder), member, trust.RoleScheduler)
	if _, err := wire.NewDispatchClient(conn).Work(t.Context()); err != nil {
		t.Fatal(err)
	}
	return <-p.streams, link.Server
}

func TestProbesTellAStoppedProcessFromALinkThatDropsPackets(t *testing.T) {
	for name, c := range map[string]struct {
		fault        func(*rpctest.End)
		acknowledged bool
	}{
		"stopped":            {(*rpctest.End).Pause, true},
		"cut off":            {func(e *rpctest.End) { e.DropOver(0) }, false},
		"only small packets": {func(e *rpctest.End) { e.DropOver(1400) }, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			stream, machine := connectBuilder(t)
			c.fault(machine)
			ctx, stop := context.WithCancel(stream.Context())
			defer stop()
			b := &builderStream{outbox: newMailbox[*wire.LeaderMessage]()}
			go b.outbox.drain(ctx, func(message *wire.LeaderMessage) error { return wire.SendInPieces(stream, message) })
			probes, acknowledged := 0, false
			b.probeWhileQuiet(ctx, time.NewTimer(0), func(answer bool) {
				// A busy machine may send a probe late, so one that should be acknowledged has many tries.
				if probes, acknowledged = probes+1, answer; acknowledged || !c.acknowledged && probes == 3 {
					stop()
				}
			})
			if acknowledged != c.acknowledged {
				t.Errorf("after %d probes, acknowledged is %t", probes, acknowledged)
			}
		})
	}
}

func TestAnOpenConnectionIsToldFromAClosedOne(t *testing.T) {
	stream, machine := connectBuilder(t)
	if rpc.IsClosed(stream.Context()) {
		t.Fatal("an open connection counts as closed")
	}
	machine.Close()
	if <-stream.Context().Done(); !rpc.IsClosed(stream.Context()) {
		t.Error("a closed connection counts as open")
	}
}

func TestAProbeThatHasNotLeftIsNotLost(t *testing.T) {
	stream, _ := connectBuilder(t)
	ctx, stop := context.WithTimeout(stream.Context(), 4*probeInterval)
	defer stop()
	b := &builderStream{outbox: newMailbox[*wire.LeaderMessage]()} // which nothing drains
	b.probeWhileQuiet(ctx, time.NewTimer(0), func(acknowledged bool) { t.Errorf("it was told that acknowledged is %t", acknowledged) })
}
