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

// checkVersion refuses a visitor of another protocol.
func (v *visitor) checkVersion() error {
	if v.version.Protocol != ownVersion.Protocol {
		return mismatch(v.grant.Identity, v.version, v.gate.self.Name)
	}
	return nil
}

func mismatch(peer trust.Identity, theirs version.Version, self string) error {
	return fmt.Errorf("%s: %s runs quarry %s, but %s runs %s: upgrade the older one", versionsDiffer, peer, theirs, self, ownVersion)
}
