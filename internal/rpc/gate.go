package rpc

import (
	"cmp"
	"context"
	"crypto/x509"
	"errors"
	"io/fs"
	"log/slog"
	"net"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/version"
)

// RevocationsFile, in a node's directory, holds the revocations that it has heard of.
const RevocationsFile = "revoked.json"

type storedRevocations struct {
	Version int `json:"version"`
	// Authority is the signing key whose credentials are meant. The fourth version named none.
	Authority string            `json:"authority,omitempty"`
	Revoked   trust.Revocations `json:"revoked"`
	Checksum  cluster.Checksum  `json:"checksum,omitzero"`
}

// A Gate decides whom a node serves at all. It is safe for concurrent use.
//
// Expiry is judged when a connection opens, so a renewal disturbs no call. Revocation is
// judged at every call, and closes the holder's open connections.
type Gate struct {
	credential trust.Credential
	self       trust.Identity
	roster     *cluster.Roster
	keeper     cluster.Keeper[storedRevocations]
	revoked    atomic.Pointer[trust.Revocations]
	learning   sync.Mutex
	visitors   sync.Map // the set of *visitor with open connections
	met        sync.Map // the set of names that Meet was given
	crowd      crowd
}

func newGate(credential trust.Credential) *Gate {
	g := &Gate{credential: credential, self: credential.Identity(), roster: cluster.NewRoster(cluster.Members{})}
	g.revoked.Store(&trust.Revocations{})
	return g
}

// OpenGate returns a node's gate, which keeps its revocations in the node's directory.
func OpenGate(config *cluster.NodeConfig, roster *cluster.Roster) *Gate {
	g := newGate(config.Credential)
	g.keeper.Path, g.roster = filepath.Join(config.Dir, RevocationsFile), roster
	g.Learn(RecallRevocations(config.Dir, config.Credential.AuthorityID()))
	return g
}

// RecallRevocations returns those that a node has kept in its directory for a signing key, if any.
func RecallRevocations(dir, authority string) trust.Revocations {
	stored, err := cluster.ReadFile[storedRevocations](filepath.Join(dir, RevocationsFile))
	if err == nil {
		err = stored.Checksum.Compare(cluster.ChecksumOf(stored.Revoked))
	}
	if err == nil && cmp.Or(stored.Authority, authority) == authority {
		return stored.Revoked
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		slog.Warn("ignoring the stored revocations until the ledger tells them again", "error", err)
	}
	return nil
}

// Revocations returns what the gate enforces, which must not be modified.
func (g *Gate) Revocations() trust.Revocations { return *g.revoked.Load() }

// Learn enforces more revocations.
func (g *Gate) Learn(news trust.Revocations) {
	g.learning.Lock()
	defer g.learning.Unlock()
	before := g.Revocations()
	revoked, changed := before.Merged(news)
	if !changed {
		return
	}
	g.revoked.Store(&revoked)
	for key := range g.visitors.Range {
		if v, ok := key.(*visitor); ok && before.Check(v.grant) == nil && revoked.Check(v.grant) != nil {
			_ = v.socket.Close() // it may just have closed by itself
		}
	}
	g.keeper.Keep(storedRevocations{cluster.Version, g.credential.AuthorityID(), revoked, cluster.ChecksumOf(revoked)})
}

// Meet notes that a name, or a group's, is in use.
func (g *Gate) Meet(name string) { g.met.Store(name, nil) }

// HasMet reports whether a name has called this process, or been given to Meet.
func (g *Gate) HasMet(name string) bool {
	_, met := g.met.Load(name)
	return met
}

// Admit returns an error if a verified certificate is revoked or is proved to have expired by now.
func (g *Gate) Admit(certificate *x509.Certificate) error {
	return cmp.Or(g.Revocations().Check(trust.GrantOf(certificate)), g.checkExpiry(certificate, true))
}

// checkExpiry passes over members, since a quorum may need one that was away for any time. Removal shuts one out.
func (g *Gate) checkExpiry(certificate *x509.Certificate, disputed bool) error {
	peer, members := trust.IdentityOf(certificate), g.roster.Members()
	if peer.Role.Serves() && (members.Find(peer.Role, peer.Name) != nil || slices.Contains(members.Retired, peer.Name)) {
		return nil
	}
	return g.credential.CheckPeerExpiry(certificate, disputed)
}

// A visitor is the far end of one connection.
type visitor struct {
	credentials.TLSInfo
	gate    *Gate
	socket  net.Conn
	grant   trust.Grant
	expired bool // when the connection opened, unless it disputes that

	version atomic.Pointer[version.Version] // from its first call
	stay
}

func visitorOf(ctx context.Context) (v *visitor) {
	if caller, ok := peer.FromContext(ctx); ok {
		v, _ = caller.AuthInfo.(*visitor)
	}
	return v
}

// check returns, as a status, why the visitor may not call, whatever its role.
func (v *visitor) check(ctx context.Context) error {
	if v.version.Load() == nil {
		v.version.Store(new(statedVersion(ctx)))
	}
	var expiry error
	if v.expired {
		expiry = v.gate.checkExpiry(v.State.PeerCertificates[0], strings.Contains(statedAgent(ctx), unexpired))
	}
	if err := cmp.Or(v.gate.Revocations().Check(v.grant), v.checkVersion(), expiry); err != nil {
		return status.Error(codes.PermissionDenied, noteRefusal(v.grant.Identity, err).Error())
	}
	return nil
}

// A gatedTransport is TLS that tells a gate of its connections.
type gatedTransport struct {
	credentials.TransportCredentials
	gate         *Gate
	pingInterval time.Duration
}

func (t gatedTransport) ServerHandshake(socket net.Conn) (net.Conn, credentials.AuthInfo, error) {
	LimitUnsent(socket)
	under := socketOf(socket)
	if err := CheckRoom(t.gate.self.Name, socket); err != nil {
		return nil, nil, err
	}
	_ = socket.SetDeadline(time.Now().Add(2 * silenceOn(under))) // gRPC lifts it after the greeting
	below := &gatherer{Conn: socket}
	conn, info, err := t.TransportCredentials.ServerHandshake(below)
	if err != nil {
		return nil, nil, err
	}
	conn = &gatheredConn{Conn: conn, below: below}
	v := &visitor{gate: t.gate, socket: socket}
	v.TLSInfo, _ = info.(credentials.TLSInfo)
	certificate := v.State.PeerCertificates[0]
	v.grant, v.expired = trust.GrantOf(certificate), t.gate.checkExpiry(certificate, false) != nil
	if v.grant.Role == trust.RoleBuilder && under.isPast(builderEighths) {
		return nil, nil, noRoom(t.gate.self.Name, v.grant.Identity)
	}
	v.begin()
	t.gate.visitors.Store(v, nil)
	t.gate.count(1)
	t.gate.Meet(cmp.Or(string(v.grant.Group), v.grant.Name)) // a group goes through names without end
	return visitorConn{&patientConn{Conn: countedConn{conn}, socket: under, pingInterval: t.pingInterval}, v}, v, nil
}

type visitorConn struct {
	net.Conn
	visitor *visitor
}

func (c visitorConn) Close() error {
	if _, open := c.visitor.gate.visitors.LoadAndDelete(c.visitor); open {
		c.visitor.gate.count(-1)
	}
	return c.Conn.Close()
}
