package e2e_test

import (
	"crypto/tls"
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/test/harness"
)

func TestNodesSpeakNoOlderTLS(t *testing.T) {
	onShared(t)
	definition := definitionOf(t, harness.Shared(t))
	for _, role := range []trust.Role{trust.RoleScheduler, trust.RoleCache} {
		member := definition.Of(role)[0]
		handshake := func(version uint16) error {
			config, err := credentialOf(t, definition, trust.RoleUser).ClientTLS(trust.Identity{Name: member.Name, Role: role})
			harness.Check(t, err)
			config.MinVersion, config.MaxVersion, config.NextProtos = version, version, []string{"h2"}
			conn, err := (&tls.Dialer{Config: config}).DialContext(t.Context(), "tcp", member.Address)
			if err != nil {
				return err
			}
			_ = conn.Close() // only the handshake counts
			return nil
		}
		harness.Check(t, handshake(tls.VersionTLS13))
		if err := handshake(tls.VersionTLS12); err == nil || !strings.Contains(err.Error(), "protocol version") {
			t.Errorf("%s answered TLS 1.2 with %v", member.Name, err)
		}
	}
}
