package rpc

import (
	"context"
	"crypto/tls"
	"fmt"
	"strings"
	"time"

	"google.golang.org/grpc/metadata"

	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/version"
)

// Servers compare versions: a client states its own as its user agent. A server
// says in the handshake that it compares, or it is refused. Neither costs a round trip.
const checksVersions = "quarry"

const versionsDiffer = "incompatible versions"

var ownVersion = version.Own()

// demandVersionCheck makes a client refuse a server that does not compare versions.
func demandVersionCheck(config *tls.Config, server trust.Identity) {
	config.NextProtos = []string{checksVersions}
	verify := config.VerifyConnection
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if err := verify(state); err != nil || state.NegotiatedProtocol == checksVersions {
			return err
		}
		return noteRefusal(server, mismatch(server, version.Unstated, "this program"))
	}
}

func statedVersion(ctx context.Context) version.Version {
	return version.OfUserAgent(statedAgent(ctx))
}

func statedAgent(ctx context.Context) string {
	return strings.Join(metadata.ValueFromIncomingContext(ctx, "user-agent"), " ")
}

// unexpired follows the version in the user agent of a caller whose own clock finds its credential valid.
const unexpired = " credential/unexpired"

func userAgent(credential trust.Credential) string {
	if time.Now().After(credential.Validity().Expires) {
		return ownVersion.UserAgent()
	}
	return ownVersion.UserAgent() + unexpired
}

// checkVersion refuses a visitor that is more than a release away.
func (v *visitor) checkVersion() error {
	if theirs := *v.version.Load(); !version.Suits(theirs) {
		return mismatch(v.grant.Identity, theirs, v.gate.self.Name)
	}
	return nil
}

// Versions returns that of this node, and of each that it serves. Of a node's several connections, the oldest counts.
func (g *Gate) Versions() map[trust.Identity]version.Version {
	versions := map[trust.Identity]version.Version{g.self: ownVersion}
	for key := range g.visitors.Range {
		v, _ := key.(*visitor)
		theirs, peer := v.version.Load(), v.grant.Identity
		if theirs == nil || !peer.Role.IsNode() || !version.Suits(*theirs) || g.Revocations().Check(v.grant) != nil {
			continue
		}
		if other, known := versions[peer]; !known || theirs.Protocol < other.Protocol {
			versions[peer] = *theirs
		}
	}
	return versions
}

// CheckMember refuses a member that lacks the cluster's protocol.
func CheckMember(member trust.Identity, theirs, clusters int) error {
	if theirs >= clusters {
		return nil
	}
	return noteRefusal(member, fmt.Errorf("%s: %s has protocol %d, but the cluster has gone on to %d: upgrade it",
		versionsDiffer, member, theirs, clusters))
}

func mismatch(peer trust.Identity, theirs version.Version, self string) error {
	return fmt.Errorf("%s: %s runs quarry %s, but %s runs %s: upgrade the older one", versionsDiffer, peer, theirs, self, ownVersion)
}
