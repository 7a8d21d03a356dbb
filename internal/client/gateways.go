package client

import (
	"context"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"time"

	"google.golang.org/grpc"

	"github.com/quarrylabs/quarry/internal/wire"
)

// gatewayWait gives gateways the time to find a new leader.
const gatewayWait = 3 * time.Second

// ErrNoGateway reports that the leader hears from none.
var ErrNoGateway = errors.New("no gateway is up: see 'quarry up --gateways' or 'quarry cluster add-gateway'")

// A GatewayPass is what a tool such as Bazel needs to use the cluster as this user.
type GatewayPass struct {
	Authority, Certificate, Key []byte   // PEM text
	Gateways                    []string // the addresses of those that are up
}

// GatewayPass returns one that expires, and is revoked, with the client's present credential.
func (c *Client) GatewayPass(ctx context.Context) (*GatewayPass, error) {
	key, err := c.credential.GatewayKey()
	if err != nil {
		return nil, err
	}
	// These fail only for other types of key.
	public, _ := x509.MarshalPKIXPublicKey(key.Public())
	private, _ := x509.MarshalPKCS8PrivateKey(key)
	var signed *wire.Certified
	certify := func(ctx context.Context, conn *grpc.ClientConn) (err error) {
		for began := time.Now(); err == nil; err = sleep(ctx, wire.OutlookInterval) {
			signed, err = unary(ctx, wire.NewActionsClient(conn).Certify, &wire.CertifyRequest{Key: public})
			if err != nil || len(signed.GetGateways()) > 0 || time.Since(began) > gatewayWait {
				break
			}
		}
		return err
	}
	if err := c.unlessSilent(ctx, func(ctx context.Context) error { return c.do(ctx, certify) }); err != nil {
		return nil, err
	} else if len(signed.GetGateways()) == 0 {
		return nil, ErrNoGateway
	}
	text := func(kind string, der []byte) []byte { return pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der}) }
	return &GatewayPass{
		Authority: text("CERTIFICATE", signed.GetAuthority()), Certificate: text("CERTIFICATE", signed.GetCertificate()),
		Key: text("PRIVATE KEY", private), Gateways: signed.GetGateways(),
	}, nil
}
