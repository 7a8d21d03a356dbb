package rpc

import (
	"context"
	"errors"
	"io"
	"net"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/wire"
)

const segmentBytes = 32 << 10

// RelayPolicy lets all who look for the leader reach it through another scheduler.
var RelayPolicy = Policy{wire.Relay_ServiceDesc.ServiceName: {trust.RoleUser, trust.RoleBuilder, trust.RoleCache, trust.RoleInvited}}

// DialThrough is Dial for a scheduler that is reached through another. The caller's
// credential goes all the way, so the far end cannot tell the difference.
func DialThrough(credential trust.Credential, scheduler string, relay grpc.ClientConnInterface) (*grpc.ClientConn, error) {
	return dial(credential, trust.Identity{Name: scheduler, Role: trust.RoleScheduler}, func(dialing context.Context) (net.Conn, error) {
		ctx, cancel := context.WithCancel(context.WithoutCancel(dialing))
		defer context.AfterFunc(dialing, cancel)()
		tunnel, err := wire.NewRelayClient(relay).Tunnel(ctx)
		if err == nil {
			err = tunnel.Send(&wire.Segment{Scheduler: scheduler})
		}
		if err != nil {
			cancel()
			return nil, err
		}
		near, far := net.Pipe()
		go func() {
			defer cancel()
			_ = splice(far, tunnel) // gRPC sees the connection close
		}()
		carrier, _ := relay.(*Path)
		return tunnelConn{near, carrier}, nil
	})
}

// A tunnelConn is as slow as the path that carries it.
type tunnelConn struct {
	net.Conn
	carrier *Path
}

// A Relay carries connections to a roster's schedulers, and to no other address.
type Relay struct {
	wire.UnimplementedRelayServer
	roster   *cluster.Roster
	builders atomic.Int64
}

// NewRelay returns a relay, for a server with RelayPolicy.
func NewRelay(roster *cluster.Roster) *Relay { return &Relay{roster: roster} }

// Builders returns how many builders' connections it carries.
func (r *Relay) Builders() int { return int(r.builders.Load()) }

// Tunnel implements wire.RelayServer.
func (r *Relay) Tunnel(tunnel wire.Relay_TunnelServer) error {
	first, err := tunnel.Recv()
	if err != nil {
		return err
	}
	member := r.roster.Members().Find(trust.RoleScheduler, first.GetScheduler())
	if member == nil {
		return status.Errorf(codes.InvalidArgument, "%.80q is not among the schedulers", first.GetScheduler())
	}
	conn, err := DialContext(tunnel.Context(), "tcp", member.Address)
	if err == nil {
		if Caller(tunnel.Context()).Role == trust.RoleBuilder {
			r.builders.Add(1)
			defer r.builders.Add(-1)
		}
		defer context.AfterFunc(tunnel.Context(), func() { _ = conn.Close() })() // even in the middle of a write
		err = splice(conn, tunnel)
	}
	return status.Errorf(codes.Unavailable, "relaying to %s: %v", member.Name, err)
}

type tunnelEnd interface {
	Send(*wire.Segment) error
	Recv() (*wire.Segment, error)
}

// splice copies both ways until either ends, and closes conn. The caller must then end the tunnel.
func splice(conn net.Conn, tunnel tunnelEnd) error {
	ended := make(chan error, 2)
	go func() {
		_, err := io.CopyBuffer(segmentWriter{tunnel}, struct{ io.Reader }{conn}, make([]byte, segmentBytes))
		ended <- errors.Join(err, io.EOF)
	}()
	go func() {
		for {
			segment, err := tunnel.Recv()
			if err == nil {
				_, err = conn.Write(segment.GetData())
			}
			if err != nil {
				ended <- err
				return
			}
		}
	}()
	defer conn.Close()
	return <-ended
}

type segmentWriter struct{ tunnel tunnelEnd }

func (w segmentWriter) Write(data []byte) (int, error) {
	return len(data), w.tunnel.Send(&wire.Segment{Data: data})
}
