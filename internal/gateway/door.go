package gateway

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"log/slog"
	"net"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/rpc"
	"github.com/quarrylabs/quarry/internal/wire"
)

const (
	// certifyInterval is how often the certificate for users is renewed, so that a failed try is soon made good.
	certifyInterval = 30 * time.Second
	// signerPatience is short, since the schedulers are asked in turn and only the leader must answer.
	signerPatience = 2 * time.Second
)

// A door lets in those whom the gateways' authority has certified.
type door struct{ config atomic.Pointer[tls.Config] }

func (d *door) credentials(b *budget) credentials.TransportCredentials {
	return sparingTransport{credentials.NewTLS(&tls.Config{
		GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) { return d.config.Load(), nil },
	}), b}
}

// A sparingTransport leaves the gateway descriptors for its own connections, and meters those of its clients.
type sparingTransport struct {
	credentials.TransportCredentials
	budget *budget
}

func (t sparingTransport) ServerHandshake(socket net.Conn) (net.Conn, credentials.AuthInfo, error) {
	if err := rpc.CheckRoom("this gateway", socket); err != nil {
		return nil, nil, err
	}
	conn, info, err := t.TransportCredentials.ServerHandshake(socket)
	if err != nil {
		return nil, nil, err
	}
	return &meteredConn{Conn: conn, budget: t.budget, unsent: t.budget.unsent.Open()}, info, nil
}

// offer keeps the certificate in use if that lasts longer, since a signer's clock may be behind.
func (d *door) offer(config *tls.Config) {
	used := d.config.Load()
	if used == nil || config.Certificates[0].Leaf.NotAfter.After(used.Certificates[0].Leaf.NotAfter) {
		d.config.Store(config)
	}
}

// certify gets the certificate that the gateway shows its users. It waits for a leader.
func (g *gateway) certify(ctx context.Context) error { return g.link.Do(ctx, 0, g.certifyAt) }

func (g *gateway) certifyAt(ctx context.Context, signer *grpc.ClientConn) error {
	key, err := g.config.Credential.GatewayKey()
	if err != nil {
		return err
	}
	request := new(wire.CertifyRequest)
	request.Key, _ = x509.MarshalPKIXPublicKey(key.Public()) // it fails only for other types of key
	request.Host, _, _ = net.SplitHostPort(g.config.Address) // it has been validated
	signed, err := wire.NewActionsClient(signer).Certify(ctx, request)
	if err != nil {
		return err
	}
	config, err := g.config.Credential.GatewayTLS(signed.GetAuthority(), signed.GetCertificate())
	if err == nil {
		g.door.offer(config)
	}
	return err
}

func (g *gateway) keepCertified(ctx context.Context) error {
	for {
		for _, signer := range g.link.Conns() {
			brief, cancel := context.WithTimeout(ctx, signerPatience)
			_ = g.certifyAt(brief, signer) // only the leader must answer
			cancel()
		}
		if !pause(ctx, certifyInterval) {
			return nil
		} else if err := g.certify(ctx); err != nil {
			slog.Warn("cannot renew the certificate for users", "error", err)
		}
	}
}

// pause reports false if ctx has ended.
func pause(ctx context.Context, duration time.Duration) bool {
	select {
	case <-time.After(duration):
		return true
	case <-ctx.Done():
		return false
	}
}

func callerOf(ctx context.Context) *x509.Certificate {
	caller, _ := peer.FromContext(ctx)
	info, _ := caller.AuthInfo.(credentials.TLSInfo)
	return info.State.PeerCertificates[0]
}

// forCaller returns a call's context for writes that count to its user.
func forCaller(ctx context.Context) context.Context {
	return content.WithTerms(ctx, content.Terms{User: trust.IdentityOf(callerOf(ctx)).Name})
}

// admit holds a call until there is a recent outlook, and says why the caller may not go on.
func (g *gateway) admit(ctx context.Context) error {
	if err := g.checkRevocation(ctx); err != nil {
		return err
	}
	return denied(g.config.Credential.CheckPeerExpiry(callerOf(ctx), true)) // Bazel cannot tell of its clock
}

func (g *gateway) checkRevocation(ctx context.Context) error {
	outlook, err := g.lookout.since(ctx, time.Now().Add(-wire.OutlookLife))
	if err != nil {
		return err
	}
	return denied(trust.Revocations(outlook.GetRevocations()).Check(trust.GrantOf(callerOf(ctx))))
}

func denied(reason error) error {
	if reason == nil {
		return nil
	}
	return status.Error(codes.PermissionDenied, reason.Error())
}

// A guardedStream passes no message, in either direction, once its caller has been revoked.
type guardedStream struct {
	grpc.ServerStream
	gateway *gateway
}

func (s guardedStream) RecvMsg(message any) error {
	if err := s.ServerStream.RecvMsg(message); err != nil {
		return err
	}
	return s.gateway.checkRevocation(s.Context())
}

func (s guardedStream) SendMsg(message any) error {
	if err := s.gateway.checkRevocation(s.Context()); err != nil {
		return err
	}
	return s.ServerStream.SendMsg(message)
}
