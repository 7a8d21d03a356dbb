package rpc

import (
	"context"
	"crypto/x509"
	"path"
	"slices"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/status"

	"github.com/quarrylabs/quarry/internal/membership/trust"
)

// streamWorkers spare calls a new goroutine and the growth of its stack. When all are busy, a call gets its own.
const streamWorkers = 32

// A Policy grants methods to roles. A key is a full method name,
// "/quarry.v1.Scheduler/Submit", or a service, "/quarry.v1.Scheduler/", for those of its
// methods that have no key of their own. The outer slashes are optional.
// The roles ci and admin have all that is granted to users.
type Policy = map[string][]trust.Role

// NewServer returns a server behind the gate, which denies whatever the policies do not grant. The options come after its own.
func (g *Gate) NewServer(options []grpc.ServerOption, policies ...Policy) (*grpc.Server, error) {
	config, err := g.credential.ServerTLS()
	if err != nil {
		return nil, err
	}
	config.NextProtos = []string{checksVersions}
	granted := grants{}
	for _, policy := range policies {
		for key, roles := range policy {
			key = strings.Trim(key, "/")
			granted[key] = append(granted[key], roles...)
		}
	}
	pingInterval := serverPingInterval
	if slices.Contains(options, PingSeldom()) {
		pingInterval = seldomPingInterval
	}
	return grpc.NewServer(append([]grpc.ServerOption{
		grpc.Creds(gatedTransport{credentials.NewTLS(config), g, pingInterval}),
		grpc.UnaryInterceptor(granted.unary),
		grpc.StreamInterceptor(granted.stream),
		grpc.NumStreamWorkers(streamWorkers),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: pingInterval, Timeout: longestSilence}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: clientPingInterval / 2, PermitWithoutStream: true}),
		grpc.ReadBufferSize(readBufferBytes),
		grpc.StaticStreamWindowSize(streamWindow),
		grpc.StaticConnWindowSize(connectionWindow),
		grpc.MaxRecvMsgSize(MaxMessageSize),
		grpc.MaxSendMsgSize(MaxMessageSize),
	}, options...)...), nil
}

// Caller returns who made the call that a handler is serving.
func Caller(ctx context.Context) trust.Identity {
	if visitor := visitorOf(ctx); visitor != nil {
		return visitor.grant.Identity
	}
	return trust.Identity{}
}

// CallerCertificate returns the verified certificate of the call that a handler is serving.
func CallerCertificate(ctx context.Context) *x509.Certificate {
	return visitorOf(ctx).State.PeerCertificates[0]
}

// grants is a Policy whose keys have no outer slashes.
type grants map[string][]trust.Role

func (g grants) authorize(ctx context.Context, method string) error {
	if err := visitorOf(ctx).check(ctx); err != nil {
		return err
	}
	if err := visitorOf(ctx).checkRemoved(method); err != nil {
		return err
	}
	if caller := Caller(ctx); caller.Role == trust.RoleViewer && !isForViewers(method) {
		return OnlyReads(caller)
	}
	method = strings.TrimPrefix(method, "/")
	roles, ok := g[method]
	if !ok {
		roles = g[path.Dir(method)]
	}
	caller := Caller(ctx)
	if slices.Contains(roles, caller.Role) || caller.Role.IsUser() && slices.Contains(roles, trust.RoleUser) {
		return nil
	}
	if slices.Contains(roles, trust.RoleAdmin) {
		return status.Errorf(codes.PermissionDenied, "this needs an admin's credential, not that of %s", caller)
	}
	return status.Errorf(codes.PermissionDenied, "%s may not call %s", caller, method)
}

func (g grants) unary(ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
	if err := g.authorize(ctx, info.FullMethod); err != nil {
		return nil, err
	}
	v := visitorOf(ctx)
	v.busy.Add(1)
	defer v.busy.Add(-1)
	return handler(ctx, request)
}

func (g grants) stream(server any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
	if err := g.authorize(stream.Context(), info.FullMethod); err != nil {
		return err
	}
	v := visitorOf(stream.Context())
	if v.grant.Role.Serves() {
		stream = memberStream{stream, v, info.FullMethod}
	}
	return v.serve(server, stream, info.FullMethod, handler)
}
