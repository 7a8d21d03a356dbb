package enrol

import (
	"context"
	"time"

	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/wire"
)

// An Asker runs a call, which is safe to repeat, against the leader.
type Asker func(context.Context, func(context.Context, wire.CredentialsClient) error) error

// Invite returns a token for an identity. The authority is the certificate, in PEM, that the admin trusts.
func Invite(ctx context.Context, ask Asker, authority string, identity trust.Identity, lifetime time.Duration) (string, error) {
	key := trust.NewKey()
	request := &wire.InviteRequest{Name: identity.Name, Role: string(identity.Role), Key: key.Public(), LifetimeS: int64(lifetime / time.Second)}
	var signed *wire.Signed
	err := ask(ctx, func(ctx context.Context, leader wire.CredentialsClient) (err error) {
		signed, err = leader.Invite(ctx, request)
		return err
	})
	if err != nil {
		return "", err
	}
	return encodeToken(authority, key, signed)
}

// An Admission is what a token was exchanged for.
type Admission struct {
	members    cluster.Members
	credential trust.Credential
	secrets    *wire.SchedulerSecrets
}

// Join exchanges a token, under whose credential ask must call. Only a new member has an address.
func Join(ctx context.Context, ask Asker, token *Token, as cluster.Member) (*Admission, error) {
	key := trust.NewKey()
	var signed *wire.Signed
	err := ask(ctx, func(ctx context.Context, leader wire.CredentialsClient) (err error) {
		request := &wire.JoinRequest{Key: key.Public(), Name: as.Name, Address: as.Address, Zone: as.Zone}
		signed, err = leader.Join(ctx, request)
		return err
	})
	if err != nil {
		return nil, err
	}
	credential := key.Credential(token.Credential.Authority, signed.GetCertificate())
	return &Admission{wire.ToMembers(signed.GetMembers()), credential, signed.GetSecrets()}, credential.Validate()
}

// Client returns the file of a user or an admin.
func (a *Admission) Client() *cluster.ClientConfig {
	return &cluster.ClientConfig{Version: cluster.Version, Members: a.members, Credential: a.credential}
}

// Node returns the file of a node.
func (a *Admission) Node() *cluster.NodeConfig {
	config := cluster.NewNodeConfig(a.members, a.credential)
	if a.secrets != nil {
		config.LeaseKey = a.secrets.GetLeaseKey()
		config.Authority = &trust.Authority{Certificate: a.credential.Authority, Key: a.secrets.GetAuthorityKey(), Lifetime: a.secrets.GetCredentialLifetime()}
	}
	return config
}
