package client

import (
	"context"
	"time"

	"google.golang.org/grpc"

	"github.com/quarrylabs/quarry/internal/enrol"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/rpc/failover"
	"github.com/quarrylabs/quarry/internal/wire"
)

// askCredentials returns the way to the leader's service of credentials.
func askCredentials(link *failover.Link) enrol.Asker {
	return func(ctx context.Context, call func(context.Context, wire.CredentialsClient) error) error {
		if err := link.AwaitAnswer(ctx, AnswerPatience); err != nil {
			return err
		}
		return translate(link.Do(ctx, Patience, func(ctx context.Context, conn *grpc.ClientConn) error {
			ctx, cancel := context.WithCancel(ctx)
			defer cancel()
			_, err := unlessStalled(ctx, cancel, func() (*struct{}, error) { return nil, call(ctx, wire.NewCredentialsClient(conn)) })
			return err
		}))
	}
}

// Invite returns a token with which one machine can get a credential for an identity.
func (c *Client) Invite(ctx context.Context, identity trust.Identity, lifetime time.Duration) (string, error) {
	return enrol.Invite(ctx, askCredentials(c.link), c.credential.Authority, identity, lifetime)
}

// Join exchanges a token for a credential. A new scheduler or cache node gives its address.
func Join(ctx context.Context, token *enrol.Token, as cluster.Member) (*enrol.Admission, error) {
	link, err := failover.Follow(token.Credential, token.Schedulers)
	if err != nil {
		return nil, err
	}
	defer link.Close()
	return enrol.Join(ctx, askCredentials(link), token, as)
}

// Revoke voids every credential and token that has been issued under a name, and returns all revocations.
// It also reports whether the leader had never heard of the name.
func (c *Client) Revoke(ctx context.Context, name string) (revoked trust.Revocations, unheardOf bool, err error) {
	err = askCredentials(c.link)(ctx, func(ctx context.Context, leader wire.CredentialsClient) error {
		list, err := leader.Revoke(ctx, &wire.RevokeRequest{Name: name})
		revoked, unheardOf = list.GetGenerations(), list.GetUnheardOf()
		return err
	})
	return revoked, unheardOf, err
}

// Revocations returns the names that have been revoked, with their generations.
func (c *Client) Revocations(ctx context.Context) (revoked trust.Revocations, err error) {
	err = askCredentials(c.link)(ctx, func(ctx context.Context, leader wire.CredentialsClient) error {
		stream, err := leader.WatchRevocations(ctx, &wire.WatchRevocationsRequest{})
		if err != nil {
			return err
		}
		list, err := stream.Recv()
		revoked = list.GetGenerations()
		return err
	})
	return revoked, err
}

// Credential returns the credential under which the client calls.
func (c *Client) Credential() trust.Credential { return c.credential }

// Renew puts a successor to the client's credential in its file, at path, and returns the new time of life.
func (c *Client) Renew(ctx context.Context, path string) (trust.Validity, error) {
	if err := c.link.AwaitAnswer(ctx, AnswerPatience); err != nil {
		return trust.Validity{}, err
	}
	successor, err := enrol.Renew(ctx, c.credential, c.link.Roster().Members().Schedulers)
	if err != nil {
		return trust.Validity{}, translate(err)
	}
	return successor.Validity(), enrol.StoreClient(path, successor)
}

// KeepRenewed renews the client's credential, and its file at path, whenever that is due until finish is called.
func (c *Client) KeepRenewed(path string) (finish func() error) {
	return enrol.KeepClientRenewed(c.credential, c.link.Roster(), path)
}
