// Package rpc makes the gRPC connections and servers of a cluster.
//
// Every connection is TLS 1.3 with a credential at both ends. A server denies each
// method that its policy does not grant to the caller's role, and all to a caller that is
// revoked, expired or more than a release away.
// A client reconnects within a fraction of a second of its peer's return.
package rpc

import (
	"context"
	"errors"
	"net"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/keepalive"

	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/rpc/order"
)

// MaxMessageSize is the largest message that a node or client accepts.
const MaxMessageSize = 256 << 20

const (
	// The windows bound what a receiver buffers, and fill 1 Gbit/s at a round trip of 60 ms.
	streamWindow     = 8 << 20
	connectionWindow = 32 << 20

	// TLS has a buffer of its own. With a small one here, most of a long frame is copied once less.
	readBufferBytes = 2 << 10

	// A server pings a quiet caller after serverPingInterval, so with silenceLimit it frees a dead one's calls within 10
	// s.
	serverPingInterval = 5 * time.Second
	// gRPC lets a client ping no more often than this.
	clientPingInterval = 10 * time.Second
)

// Dial returns a connection that reaches only the node with that name and role.
// It connects on first use, and again whenever the connection breaks.
func Dial(credential trust.Credential, member cluster.Member, role trust.Role) (*grpc.ClientConn, error) {
	return dial(credential, trust.Identity{Name: member.Name, Role: role}, func(ctx context.Context) (net.Conn, error) {
		return DialContext(ctx, "tcp", member.Address)
	})
}

// Each of 1,000 builders is connected to every cache node, and most of those connections are idle.
// Checking them as often as others would take more packets than the builds do.
const seldomPingInterval = 20 * time.Second

// DialIdle is DialPath for a caller that has other nodes to turn to, and so need not hear of a cut before it calls.
func DialIdle(credential trust.Credential, member cluster.Member, role trust.Role) (*Path, error) {
	return dialPath(credential, member, role, func(tcp *net.TCPConn) {
		_ = tcp.SetKeepAlivePeriod(seldomPingInterval + silenceLimit) // a failure costs only packets
	})
}

// PingSeldom is the option for the servers of such callers.
func PingSeldom() grpc.ServerOption { return pingSeldom{} }

type pingSeldom struct{ grpc.EmptyServerOption }

func dial(credential trust.Credential, peer trust.Identity, open func(context.Context) (net.Conn, error)) (*grpc.ClientConn, error) {
	config, err := credential.ClientTLS(peer)
	if err != nil {
		return nil, err
	}
	demandVersionCheck(config, peer)
	options := vetting(credential)
	if peer.Role == trust.RoleScheduler {
		options = append(options, order.Describe())
	}
	if peer.Role == trust.RoleScheduler && credential.Identity().Role.IsUser() { // only users ask questions
		options = append(options, HeedLines())
	}
	return grpc.NewClient("passthrough:///"+peer.Name, append(options,
		grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) {
			ctx, cancel := context.WithTimeout(ctx, silenceLimit)
			defer cancel()
			conn, err := open(ctx)
			if err != nil && IsNarrow() {
				time.Sleep(narrowRedial)
			}
			return conn, err
		}),
		grpc.WithTransportCredentials(countedTransport{credentials.NewTLS(config)}),
		grpc.WithUserAgent(userAgent(credential)),
		grpc.WithAuthority(config.ServerName),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: 10 * time.Millisecond, Multiplier: 1.5, Jitter: 0.2, MaxDelay: 250 * time.Millisecond},
			MinConnectTimeout: 2 * longestSilence,
		}),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: clientPingInterval, Timeout: longestSilence}),
		grpc.WithIdleTimeout(0),
		grpc.WithReadBufferSize(readBufferBytes),
		grpc.WithStaticStreamWindowSize(streamWindow),
		grpc.WithStaticConnWindowSize(connectionWindow),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(MaxMessageSize), grpc.MaxCallSendMsgSize(MaxMessageSize)),
	)...)
}

// refusals are the TLS errors of two parties with different authorities or
// versions. gRPC passes on only their text.
var refusals = []string{
	"x509: certificate signed by unknown authority",
	versionsDiffer,
	"remote error: tls: bad certificate",
	"remote error: tls: unknown certificate authority",
	"remote error: tls: certificate required",
}

// IsRefusedCredential reports whether an error of Dial or of a call means that the
// credential or the program is not this cluster's, so that trying again is of no use.
func IsRefusedCredential(err error) bool {
	if err == nil {
		return false
	}
	text := err.Error()
	for _, refusal := range refusals {
		if strings.Contains(text, refusal) {
			return true
		}
	}
	return errors.Is(err, trust.ErrInvalidCredential)
}
