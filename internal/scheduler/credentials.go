package scheduler

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrylabs/quarry/internal/beat"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/rpc"
	"github.com/quarrylabs/quarry/internal/wire"
)

// revocationInterval is how often the gate and the cache nodes are brought up to date with the ledger.
const revocationInterval = 100 * time.Millisecond

var credentialsPolicy = rpc.Policy{
	wire.Credentials_ServiceDesc.ServiceName:         {trust.RoleAdmin},
	wire.Credentials_Join_FullMethodName:             {trust.RoleInvited},
	wire.Scheduler_WatchLeader_FullMethodName:        {trust.RoleInvited},
	wire.Credentials_Renew_FullMethodName:            {trust.RoleUser, trust.RoleBuilder, trust.RoleCache, trust.RoleScheduler},
	wire.Credentials_WatchRevocations_FullMethodName: {trust.RoleAdmin, trust.RoleCache, trust.RoleGateway},
}

var errNoAuthority = status.Error(codes.FailedPrecondition,
	`this cluster's schedulers cannot sign: copy "authority" from authority.json into each one's file and restart it, or issue files with 'quarry cluster add-user' and 'add-builder'`)

// credentials is the scheduler's service of that name.
type credentials struct {
	wire.UnimplementedCredentialsServer
	s *scheduler
}

// revocations returns the ledger's revocations, which the gate enforces by then.
func (s *scheduler) revocations() trust.Revocations {
	s.gate.Learn(s.ledger.State().Revocations("")) // those of the fourth version, until they are recorded again
	s.gate.Learn(s.recordedRevocations())
	return s.gate.Revocations()
}

// recordedRevocations leaves out those of an earlier signing key, which would void this key's first credentials.
func (s *scheduler) recordedRevocations() trust.Revocations {
	return s.ledger.State().Revocations(s.config.Credential.AuthorityID())
}

// enforceRevocations also has a leader record those that a lost ledger had, and that only the gate still knows.
func (s *scheduler) enforceRevocations(ctx context.Context) {
	for sleep(ctx, beat.Until(revocationInterval)) == nil {
		enforced, recorded := s.revocations(), s.recordedRevocations()
		for name, generation := range enforced {
			if generation > recorded[name] {
				attempt, cancel := context.WithTimeout(ctx, revocationInterval)
				_ = s.lead(attempt, func(ctx context.Context, t *term) error { return t.revoke(ctx, name, generation) }) // the next round tries again
				cancel()
				break
			}
		}
	}
}

func (t *term) revoke(ctx context.Context, name string, generation uint64) error {
	revocation := &wire.Revocation{Name: name, Generation: generation, Authority: t.config.Credential.AuthorityID()}
	fact := &wire.Fact{Kind: &wire.Fact_Revoked{Revoked: revocation}}
	return t.record(ctx, fact)
}

func isMember(members cluster.Members, name string) bool {
	return members.Find(trust.RoleScheduler, name) != nil || members.Find(trust.RoleCache, name) != nil
}

func invalid(err error) error { return status.Error(codes.InvalidArgument, err.Error()) }

// Invite implements wire.CredentialsServer.
func (c credentials) Invite(ctx context.Context, request *wire.InviteRequest) (*wire.Signed, error) {
	identity := trust.Identity{Name: request.GetName(), Role: trust.Role(request.GetRole())}
	longest := trust.MaxTokenLifetime
	if identity.AsGroup() != "" {
		longest = trust.MaxGroupTokenLifetime
	}
	switch seconds := request.GetLifetimeS(); {
	case c.s.config.Authority == nil:
		return nil, errNoAuthority
	case seconds < 1 || seconds > int64(longest/time.Second):
		return nil, status.Errorf(codes.InvalidArgument, "a token lasts from 1s to %v", longest)
	}
	terms := trust.Terms{Lifetime: time.Duration(request.GetLifetimeS()) * time.Second}
	err := c.s.lead(ctx, func(ctx context.Context, _ *term) (err error) {
		terms.Moment, err = c.s.ledger.Moment(ctx)
		terms.Dates = c.s.dates()
		return err
	})
	if err != nil {
		return nil, err // a deposed leader may lack a revocation
	}
	grant := trust.Grant{Identity: identity, Generation: c.s.revocations()[identity.Name]}
	certificate, err := c.s.config.Authority.Invite(grant, request.GetKey(), terms)
	if err != nil {
		return nil, invalid(err)
	}
	c.s.gate.Meet(identity.Name)
	return &wire.Signed{Certificate: certificate, Members: wire.FromMembers(c.s.roster.Members())}, nil
}

// Join implements wire.CredentialsServer. A request that is refused leaves the token unused.
func (c credentials) Join(ctx context.Context, request *wire.JoinRequest) (*wire.Signed, error) {
	token, authority := rpc.CallerCertificate(ctx), c.s.config.Authority
	if authority == nil {
		return nil, errNoAuthority
	}
	if err := c.s.lead(ctx, func(ctx context.Context, t *term) error { return t.checkToken(ctx, token) }); err != nil {
		return nil, err
	}
	grant := trust.GrantOf(token)
	grant.Role, grant.InvitedAs = grant.InvitedAs, ""
	if grant.Group = grant.AsGroup(); grant.Group != "" {
		grant.Name = request.GetName()
		if err := grant.Group.Admits(grant.Name); err != nil {
			return nil, invalid(err)
		}
		if err := c.s.revocations().Check(grant); err != nil {
			return nil, status.Error(codes.PermissionDenied, err.Error())
		}
	}
	certificate, err := authority.Sign(grant, request.GetKey(), c.s.dates())
	if err != nil {
		return nil, invalid(err)
	}
	enlist := enlisting(grant.Identity, request.GetAddress(), request.GetZone())
	var members cluster.Members
	err = c.s.lead(ctx, func(ctx context.Context, t *term) (err error) {
		members = t.roster.Members()
		next, err := members.Next(enlist)
		if err != nil {
			return invalid(err)
		}
		if grant.Group != "" { // Its token is not spent, so machines that come and go leave nothing in the ledger.
			return t.checkName(ctx, grant)
		}
		if err = t.useToken(ctx, token.SerialNumber.Text(16), request.GetKey()); err != nil {
			return err
		}
		switch grant.Role {
		case trust.RoleScheduler: // It has no vote until it has caught up, so it can be listed before it runs.
			members, err = t.ledger.ChangeMembers(ctx, enlist)
		case trust.RoleCache: // It would count as lost until it runs, so only its own file lists it, until 'add-cache'.
			members.Caches = next.Caches
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	signed := &wire.Signed{Certificate: certificate, Members: wire.FromMembers(members)}
	if grant.Role == trust.RoleScheduler {
		signed.Secrets = &wire.SchedulerSecrets{LeaseKey: c.s.config.LeaseKey, AuthorityKey: authority.Key, CredentialLifetime: authority.Lifetime}
	}
	return signed, nil
}

func (t *term) useToken(ctx context.Context, token string, key []byte) error {
	fact := &wire.Fact{Kind: &wire.Fact_TokenUsed{TokenUsed: &wire.TokenUsed{Token: token, Key: key}}}
	err := t.record(ctx, fact)
	if err == nil && !bytes.Equal(t.ledger.State().TokenKey(token), key) {
		return status.Error(codes.PermissionDenied, "this token has been used. If that was not you, have an admin revoke its name")
	}
	return err
}

// enlisting returns the edit that adds a scheduler or cache node. One that is a member already only gets a new credential.
func enlisting(node trust.Identity, address, zone string) func(*cluster.Members) error {
	return func(members *cluster.Members) error {
		newcomer := cluster.Member{Name: node.Name, Address: address, Zone: zone}
		unzoned := checkZone(newcomer, members.Of(node.Role))
		switch known := members.Find(node.Role, node.Name); {
		case known == nil && isMember(*members, node.Name):
			return fmt.Errorf("%q names a member of another role: ask for a token under another name", node.Name)
		case !node.Role.Serves():
		case known != nil && zone != "" && zone != known.Zone:
			return fmt.Errorf("%s is a member already: leave out --zone, and see 'quarry cluster set-zone'", node)
		case known != nil && (address == "" || address == known.Address):
		case known != nil:
			return fmt.Errorf("%s is a member already, at %s: leave out --address", node, known.Address)
		case address == "":
			return fmt.Errorf("%s is new to the cluster: give --address HOST:PORT, at which the others reach it", node)
		case unzoned != nil:
			return unzoned
		case node.Role == trust.RoleScheduler:
			newcomer.State = cluster.Joining
			members.Schedulers = append(members.Schedulers, newcomer)
		default:
			members.Caches = append(members.Caches, newcomer)
		}
		return nil
	}
}

// Renew implements wire.CredentialsServer. The successor keeps the generation, so a
// revocation that this scheduler has yet to hear of voids it too.
func (c credentials) Renew(ctx context.Context, request *wire.RenewRequest) (*wire.Signed, error) {
	current := rpc.CallerCertificate(ctx)
	if c.s.config.Authority == nil {
		return nil, errNoAuthority
	}
	if err := c.s.gate.Admit(current); err != nil { // the connection may be older than the expiry
		return nil, status.Error(codes.PermissionDenied, err.Error())
	}
	grant := trust.GrantOf(current)
	dates := c.s.config.Credential.RenewalDates(grant.Role, time.Unix(request.GetTime(), 0))
	certificate, err := c.s.config.Authority.Sign(grant, request.GetKey(), dates)
	if err != nil {
		return nil, invalid(err)
	}
	return &wire.Signed{Certificate: certificate}, nil
}

// Revoke implements wire.CredentialsServer. It refuses what would lock the cluster or the caller out.
func (c credentials) Revoke(ctx context.Context, request *wire.RevokeRequest) (*wire.RevocationList, error) {
	name, members := request.GetName(), c.s.roster.Members()
	if err := (trust.Identity{Name: name, Role: trust.RoleUser}).Validate(); err != nil {
		return nil, invalid(err)
	}
	switch {
	case name == rpc.Caller(ctx).Name:
		return nil, status.Errorf(codes.FailedPrecondition, "%q is your own name: revoke it as another admin", name)
	case isMember(members, name):
		return nil, status.Errorf(codes.FailedPrecondition, "%s is a member, which the cluster relies on: remove it first", name)
	}
	var known bool
	err := c.s.lead(ctx, func(ctx context.Context, t *term) error {
		if err := t.revoke(ctx, name, t.revocations().Next(name, time.Now())); err != nil {
			return err
		}
		t.revocations() // which closes the holder's connections
		known = t.hasHeardOf(ctx, name)
		return t.gateways.outwait(ctx)
	})
	return &wire.RevocationList{Generations: c.s.revocations(), UnheardOf: !known}, err
}

// WatchRevocations implements wire.CredentialsServer.
func (c credentials) WatchRevocations(request *wire.WatchRevocationsRequest, stream wire.Credentials_WatchRevocationsServer) error {
	if rpc.Caller(stream.Context()).Role == trust.RoleCache {
		heard, members := request.GetHeard(), c.s.roster.Members()
		maps.DeleteFunc(heard, func(name string, _ uint64) bool { return isMember(members, name) }) // as in Revoke
		c.s.gate.Learn(heard)
	}
	return c.s.lead(stream.Context(), func(ctx context.Context, t *term) error {
		sent := t.revocations()
		err := stream.Send(&wire.RevocationList{Generations: sent})
		for err == nil {
			err = sleep(ctx, beat.Until(revocationInterval))
			if err == nil && !maps.Equal(sent, t.gate.Revocations()) {
				sent = t.gate.Revocations()
				err = stream.Send(&wire.RevocationList{Generations: sent})
			}
		}
		return err
	})
}

// withRefusals says, of each node that is down because this scheduler turns it away, why.
func withRefusals(nodes []*wire.NodeStatus) []*wire.NodeStatus {
	listed := len(nodes)
	for peer, reason := range rpc.RefusedNodes() {
		i := slices.IndexFunc(nodes, func(n *wire.NodeStatus) bool { return n.GetName() == peer.Name && n.GetRole() == string(peer.Role) })
		if i < 0 {
			nodes = append(nodes, &wire.NodeStatus{Name: peer.Name, Role: string(peer.Role), Problem: reason})
		} else if !nodes[i].GetUp() {
			nodes[i].Problem = reason
		}
	}
	slices.SortFunc(nodes[listed:], func(a, b *wire.NodeStatus) int { return strings.Compare(a.GetName(), b.GetName()) })
	return nodes
}
