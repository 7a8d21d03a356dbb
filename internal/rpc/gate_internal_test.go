package rpc

import (
	"crypto/x509"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/quarrylabs/quarry/internal/membership/trust"
)

func TestDisputedExpiryNeedsProof(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	authority, err := trust.NewAuthority()
	check(err)
	authority.Lifetime = "1h"
	issue := func(role trust.Role, age time.Duration) (trust.Credential, *x509.Certificate) {
		key := trust.NewKey()
		der, err := authority.Sign(trust.Grant{Identity: trust.Identity{Name: "n", Role: role}}, key.Public(), trust.DatedAt(time.Now().Add(-age)))
		check(err)
		certificate, err := x509.ParseCertificate(der)
		check(err)
		return key.Credential(authority.Certificate, der), certificate
	}
	node, _ := issue(trust.RoleCache, 15*time.Minute) // so the last 15 minutes are not proven
	concedes, disputes := ownVersion.UserAgent(), userAgent(node)
	for _, test := range []struct {
		expiredFor time.Duration
		agent      string
		want       codes.Code
	}{
		{time.Minute, concedes, codes.PermissionDenied},
		{time.Minute, disputes, codes.OK},
		{20 * time.Minute, disputes, codes.PermissionDenied},
	} {
		_, certificate := issue(trust.RoleUser, time.Hour+test.expiredFor)
		v := &visitor{gate: newGate(node), grant: trust.GrantOf(certificate), expired: true}
		v.State.PeerCertificates = []*x509.Certificate{certificate}
		if err := v.check(metadata.NewIncomingContext(t.Context(), metadata.Pairs("user-agent", test.agent))); status.Code(err) != test.want {
			t.Errorf("%+v: got %v", test, err)
		}
	}
}
