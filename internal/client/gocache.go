package client

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"io"
	"net"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"github.com/quarrylabs/quarry/internal/cache"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/rpc"
	"github.com/quarrylabs/quarry/internal/rpc/failover"
	"github.com/quarrylabs/quarry/internal/wire"
)

// A GoCache is what Go's own builds share through a gateway. Go can build anything again, so calls give up soon.
type GoCache struct {
	client *Client
	index  func() (wire.GoCacheClient, error)
}

// GoCache connects at its first use, and stays connected until ctx ends.
func (c *Client) GoCache(ctx context.Context) *GoCache {
	return &GoCache{c, sync.OnceValues(func() (wire.GoCacheClient, error) {
		conn, err := c.dialGateway(ctx)
		if err != nil {
			return nil, err
		}
		context.AfterFunc(ctx, func() { _ = conn.Close() })
		return wire.NewGoCacheClient(conn), nil
	})}
}

// dialGateway chooses the same one as every other client, since each has its own index.
func (c *Client) dialGateway(ctx context.Context) (*grpc.ClientConn, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, AnswerPatience, failover.ErrNoLeader)
	defer cancel()
	pass, err := c.GatewayPass(ctx)
	if err != nil {
		return nil, err
	}
	own, err := tls.X509KeyPair(pass.Certificate, pass.Key)
	if err != nil {
		return nil, err
	}
	config := &tls.Config{Certificates: []tls.Certificate{own}, RootCAs: x509.NewCertPool(), MinVersion: tls.VersionTLS13}
	config.RootCAs.AppendCertsFromPEM(pass.Authority)
	return grpc.NewClient("passthrough:///"+pass.Gateways[0],
		grpc.WithTransportCredentials(credentials.NewTLS(config)),
		grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
			return rpc.DialContext(ctx, "tcp", address)
		}))
}

// Find returns a result without an output for a miss.
func (g *GoCache) Find(ctx context.Context, action []byte) (*wire.GoResult, error) {
	index, err := g.index()
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, AnswerPatience)
	defer cancel()
	result, err := index.FindGoResult(ctx, &wire.GoAction{Id: action})
	return result, translate(err)
}

// Copy is that of content.Store.
func (g *GoCache) Copy(ctx context.Context, output content.Ref, to io.Writer) error {
	return g.client.store.Copy(content.WithPresumption(content.InHaste(ctx), new(content.Presumption)), output, to)
}

// MayShare reports whether the gateway would take this credential's results.
func (g *GoCache) MayShare() bool { return g.client.credential.Identity().Role.SharesGoResults() }

// Share makes an output the result of an action, unless it has one that is no older.
func (g *GoCache) Share(ctx context.Context, action []byte, output *content.Blob, made time.Time) error {
	known, err := g.Find(ctx, action)
	if err != nil || known.GetMade() >= made.UnixMicro() {
		return err
	}
	var bundle content.Bundle
	bundle.Add(output)
	_, err = g.client.store.Upload(cache.RefusedWhenFull(content.InHaste(ctx)), &bundle, []content.Ref{output.Ref})
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, AnswerPatience)
	defer cancel()
	index, _ := g.index() // Find has had it
	_, err = index.ShareGoResult(ctx,
		&wire.GoResult{Action: &wire.GoAction{Id: action}, Output: wire.FromRef(output.Ref), Made: made.UnixMicro()})
	return translate(err)
}
