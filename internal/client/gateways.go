package client

import (
	"context"
	"crypto/ecdsa"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/quarrylabs/quarry/internal/rpc"
	"github.com/quarrylabs/quarry/internal/wire"
)

// gatewayWait gives gateways the time to find a new leader.
const gatewayWait = 3 * time.Second

// reachLag is longer than a round trip across the world, and is what a gateway out of reach costs.
const reachLag = 500 * time.Millisecond

// ErrNoGateway reports that the leader hears from none.
var ErrNoGateway = errors.New("no gateway is up: see 'quarry up --gateways' or 'quarry cluster add-gateway'")

// A GatewayPass is what a tool such as Bazel needs to use the cluster as this user.
type GatewayPass struct {
	Authority, Certificate, Key []byte   // PEM text
	Gateways                    []string // the addresses of those that are up, and in reach
	Site                        string   // the address of the one that has the user's site cache, if any
}

// GatewayPass returns one that expires, and is revoked, with the client's present credential.
func (c *Client) GatewayPass(ctx context.Context) (*GatewayPass, error) {
	return c.gatewayPass(ctx, false)
}

// SiteGatewayPass is GatewayPass that also waits for the gateway of the user's site, for a choice that will last.
func (c *Client) SiteGatewayPass(ctx context.Context) (*GatewayPass, error) {
	return c.gatewayPass(ctx, c.site != "")
}

func (c *Client) gatewayPass(ctx context.Context, wantsSite bool) (*GatewayPass, error) {
	key, err := c.credential.GatewayKey()
	if err != nil {
		return nil, err
	}
	public, _ := x509.MarshalPKIXPublicKey(key.Public()) // it fails only for other types of key
	var signed *wire.Certified
	certify := func(ctx context.Context, conn *grpc.ClientConn) (err error) {
		signed, err = awaitGateways(ctx, wantsSite, func() (*wire.Certified, error) {
			return unary(ctx, wire.NewActionsClient(conn).Certify, &wire.CertifyRequest{Key: public, Site: c.site})
		})
		return err
	}
	if err := c.unlessSilent(ctx, func(ctx context.Context) error { return c.do(ctx, certify) }); err != nil {
		return nil, err
	} else if len(signed.GetGateways()) == 0 {
		return nil, ErrNoGateway
	}
	return &GatewayPass{
		Authority:   pemText("CERTIFICATE", signed.GetAuthority()),
		Certificate: pemText("CERTIFICATE", signed.GetCertificate()),
		Key:         privateKeyText(key), Gateways: inReach(ctx, signed.GetGateways()), Site: signed.GetSiteGateway(),
	}, nil
}

// awaitGateways asks until the leader has heard from the gateways that are wanted, or gatewayWait is over.
func awaitGateways(ctx context.Context, wantsSite bool, ask func() (*wire.Certified, error)) (*wire.Certified, error) {
	for began := time.Now(); ; {
		signed, err := ask()
		heard := len(signed.GetGateways()) > 0
		if wantsSite {
			heard = slices.Contains(signed.GetGateways(), signed.GetSiteGateway())
		}
		if err != nil || heard || time.Since(began) > gatewayWait {
			return signed, err
		}
		if err := sleep(ctx, wire.OutlookInterval); err != nil {
			return nil, err
		}
	}
}

func pemText(kind string, der []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der})
}

func privateKeyText(key *ecdsa.PrivateKey) []byte {
	der, _ := x509.MarshalPKCS8PrivateKey(key) // it fails only for other types of key
	return pemText("PRIVATE KEY", der)
}

// inReach returns the addresses that take a connection not long after the first does, or all if none takes one.
func inReach(ctx context.Context, addresses []string) []string {
	if len(addresses) == 1 {
		return addresses
	}
	ctx, cancel := context.WithTimeout(ctx, AnswerPatience)
	defer cancel()
	var dialling sync.WaitGroup
	reached := make([]string, len(addresses))
	for i, address := range addresses {
		dialling.Go(func() {
			if conn, err := rpc.DialContext(ctx, "tcp", address); err == nil {
				reached[i] = address
				_ = conn.Close() // nothing was sent
				time.AfterFunc(reachLag, cancel)
			}
		})
	}
	dialling.Wait()
	if reached = slices.DeleteFunc(reached, func(address string) bool { return address == "" }); len(reached) > 0 {
		return reached
	}
	return addresses
}
