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

	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/wire"
)

const certifyInterval = time.Hour

// A door lets in those whom the gateways' authority has certified.
type door struct{ config atomic.Pointer[tls.Config] }

func (d *door) credentials() credentials.TransportCredentials {
	return credentials.NewTLS(&tls.Config{
		GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) { return d.config.Load(), nil },
	})
}

// certify gets the certificate that the gateway shows its users. It waits for a leader.
func (g *gateway) certify(ctx context.Context) error {
	key, err := g.config.Credential.GatewayKey()
	if err != nil {
		return err
	}
	request := new(wire.CertifyRequest)
	request.Key, _ = x509.MarshalPKIXPublicKey(key.Public()) // it fails only for other types of key
	request.Host, _, _ = net.SplitHostPort(g.config.Address) // it has been validated
	return g.link.Do(ctx, 0, func(ctx context.Context, conn *grpc.ClientConn) error {
		signed, err := wire.NewActionsClient(conn).Certify(ctx, request)
		if err != nil {
			return err
		}
		authority, err := x509.ParseCertificate(signed.GetAuthority())
		if err != nil {
			return err
		}
		config := &tls.Config{
			Certificates: []tls.Certificate{{Certificate: [][]byte{signed.GetCertificate()}, PrivateKey: key}},
			ClientAuth:   tls.RequireAndVerifyClientCert, ClientCAs: x509.NewCertPool(),
			MinVersion: tls.VersionTLS13,
		}
		config.ClientCAs.AddCert(authority)
		g.door.config.Store(config)
		return nil
	})
}

func (g *gateway) keepCertified(ctx context.Context) error {
	for pause(ctx, certifyInterval) {
		if err := g.certify(ctx); err != nil {
			slog.Warn("cannot renew the certificate for users", "error", err)
		}
	}
	return nil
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

// admit holds a call until there is a recent outlook, and says why the caller may not go on.
func (g *gateway) admit(ctx context.Context) error {
	if err := g.checkRevocation(ctx); err != nil {
		return err
	}
	return denied(trust.CheckExpiry(callerOf(ctx), time.Now()))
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
