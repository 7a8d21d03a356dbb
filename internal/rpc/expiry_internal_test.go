package rpc

import (
	"crypto/x509"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/membership/trust"
)

func TestOnlyAMembersCredentialOutlastsItsDate(t *testing.T) {
	authority, err := trust.NewAuthority()
	if err != nil {
		t.Fatal(err)
	}
	authority.Lifetime = "1h"
	own, err := authority.Issue(trust.Identity{Name: "scheduler-1", Role: trust.RoleScheduler})
	if err != nil {
		t.Fatal(err)
	}
	gate := newGate(own)
	gate.roster = cluster.NewRoster(cluster.NewMembers([]string{"a:1", "b:1"}, []string{"c:1"}))
	for peer, admitted := range map[trust.Identity]bool{
		{Name: "scheduler-2", Role: trust.RoleScheduler}: true,
		{Name: "cache-1", Role: trust.RoleCache}:         true,
		{Name: "cache-2", Role: trust.RoleCache}:         false,
		{Name: "cache-1", Role: trust.RoleBuilder}:       false,
		{Name: "gateway-1", Role: trust.RoleGateway}:     false,
	} {
		dates := trust.DatedAt(time.Now().Add(-2 * time.Hour))
		der, _ := authority.Sign(trust.Grant{Identity: peer}, trust.NewKey().Public(), dates) // or else it does not parse
		certificate, err := x509.ParseCertificate(der)
		if err != nil {
			t.Fatal(err)
		}
		if err := gate.Admit(certificate); (err == nil) != admitted {
			t.Errorf("%v: %v", peer, err)
		}
	}
}
