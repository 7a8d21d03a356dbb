package gateway

import (
	"crypto/tls"
	"crypto/x509"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"

	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/membership/trust"
)

const day = 24 * time.Hour

// An office issues credentials by a clock of its own. If that is taken for right, the gateway's is wrong.
type office struct {
	*testing.T
	authority *trust.Authority
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// pass returns a credential of that date, and its certificate in the gateways' chain with that of the authority.
func (o office) pass(role trust.Role, date time.Time) (trust.Credential, tls.Certificate, []byte) {
	key, grant := trust.NewKey(), trust.Grant{Identity: trust.Identity{Name: "ada", Role: role}}
	first := must(o.authority.Sign(grant, key.Public(), trust.DatedAt(date)))
	credential := must(key.Credential(o.authority.Certificate, first).Renewable())
	second := must(credential.GatewayKey())
	authority, certificate, err := o.authority.SignForGateways(
		must(x509.ParseCertificate(first)), must(x509.MarshalPKIXPublicKey(second.Public())), "gateway", date)
	if err != nil {
		o.Fatal(err)
	}
	return credential, tls.Certificate{Certificate: [][]byte{certificate}, PrivateKey: second}, authority
}

func (o office) certify(g *gateway, date time.Time) {
	credential, own, authority := o.pass(trust.RoleGateway, date)
	g.config = &cluster.NodeConfig{Credential: credential}
	g.door.offer(must(credential.GatewayTLS(authority, own.Certificate[0])))
}

func (o office) visit(g *gateway, pass tls.Certificate) error {
	near, far := net.Pipe()
	defer near.Close()
	config := g.door.config.Load()
	go func() {
		user := &tls.Config{Certificates: []tls.Certificate{pass}, InsecureSkipVerify: true}
		_, _ = tls.Client(far, user).Read(make([]byte, 1))
	}()
	server := tls.Server(near, config)
	if err := server.HandshakeContext(o.Context()); err != nil {
		return err
	}
	g.lookout = newLookout()
	g.lookout.show(&outlook{asked: time.Now().Add(time.Hour)})
	caller := &peer.Peer{AuthInfo: credentials.TLSInfo{State: server.ConnectionState()}}
	return g.admit(peer.NewContext(o.Context(), caller))
}

func TestAGatewayWhoseClockIsBehindLetsInOnlyItsUsers(t *testing.T) {
	o, g, today := office{t, must(trust.NewAuthority())}, new(gateway), time.Now().Add(5*day)
	o.certify(g, today)
	_, pass, _ := o.pass(trust.RoleUser, today)
	if err := o.visit(g, pass); err != nil {
		t.Error(err)
	}
	_, foreign, _ := office{t, must(trust.NewAuthority())}.pass(trust.RoleUser, today)
	shown := tls.ConnectionState{PeerCertificates: must(x509.ParseCertificates(foreign.Certificate[0]))}
	if g.door.config.Load().VerifyConnection(shown) == nil {
		t.Error("another cluster's user was let in")
	}
}

func TestAGatewayRefusesAnExpiredPassOnlyOnceItIsSureOfTheDate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o, g, today := office{t, must(trust.NewAuthority())}, new(gateway), time.Now()
		user, pass, _ := o.pass(trust.RoleUser, today)
		time.Sleep(user.Validity().Lifetime() + day) // so the gateway starts with a clock that is ahead
		o.certify(g, today)
		if err := o.visit(g, pass); err != nil {
			t.Error(err)
		}
		time.Sleep(user.Validity().Lifetime() + day)
		if o.visit(g, pass) == nil {
			t.Error("an expired pass was let in")
		}
	})
}

func TestAGatewayKeepsTheCertificateThatLastsLongest(t *testing.T) {
	o, g := office{t, must(trust.NewAuthority())}, new(gateway)
	for _, ahead := range []time.Duration{0, 8 * day, 0} {
		o.certify(g, time.Now().Add(ahead))
	}
	if left := time.Until(g.door.config.Load().Certificates[0].Leaf.NotAfter); left < 14*day {
		t.Errorf("its certificate lasts for %v", left)
	}
}
