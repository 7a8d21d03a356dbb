package trust

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"
)

const day = 24 * time.Hour

// A machine holds a credential, and has a wall clock of its own.
type machine struct {
	*testing.T
	file, credential Credential
	offset           time.Duration
}

func (m *machine) must(err error) {
	if err != nil {
		m.Helper()
		m.Fatal(err)
	}
}

// enter makes the following calls run on this machine.
func (m *machine) enter() Credential {
	wallClock = func() time.Time { return time.Now().Add(m.offset) }
	return m.credential
}

func (m *machine) restart() {
	var err error
	m.credential, err = m.file.Renewable()
	m.must(err)
}

func (m *machine) leaf() *x509.Certificate { return m.credential.renewable.own.Load().Leaf }

// call is a handshake, and the server's check of a caller who says that it has not expired.
func (m *machine) call(server *machine) error {
	config, err := m.enter().ClientTLS(server.file.Identity())
	m.must(err)
	if err := config.VerifyConnection(tls.ConnectionState{PeerCertificates: []*x509.Certificate{server.leaf()}}); err != nil {
		return err
	}
	config, err = server.enter().ServerTLS()
	m.must(err)
	m.must(config.VerifyConnection(tls.ConnectionState{PeerCertificates: []*x509.Certificate{m.leaf()}}))
	return server.credential.CheckPeerExpiry(m.leaf(), true)
}

// renewAt does what enrol and a scheduler do between them.
func (m *machine) renewAt(signer *machine, authority *Authority) {
	if !m.enter().IsDue() {
		return
	}
	m.must(m.call(signer))
	key, grant := NewKey(), m.file.Grant()
	der, err := authority.Sign(grant, key.Public(), signer.enter().RenewalDates(grant.Role, time.Now().Add(m.offset)))
	m.must(err)
	if successor := key.Credential(authority.Certificate, der); !successor.Validity().Issued.Before(m.credential.Validity().Issued) {
		m.file = successor
		m.must(m.credential.Replace(successor))
	}
}

func newMachines(t *testing.T, authority *Authority, role Role, count int) (machines []*machine) {
	for i := range count {
		m := &machine{T: t}
		var err error
		m.file, err = authority.Issue(Identity{fmt.Sprint(role, i), role})
		m.must(err)
		m.restart()
		machines = append(machines, m)
	}
	return machines
}

func TestNodesClocksNeitherLockOutTheValidNorLetInTheExpired(t *testing.T) {
	defer func(clock func() time.Time) { wallClock = clock }(wallClock)
	for name, offsets := range map[string][]time.Duration{
		"both ways": {-5 * day, -time.Hour, 0, 7 * time.Hour, 30 * day, 400 * day},
		"decades":   {-20 * 365 * day, -365 * day, 0, 182 * day, 20 * 365 * day},
		"ahead":     {30 * day, 400 * day},
		"behind":    {-5 * day, -time.Hour},
		"right":     {0},
	} {
		t.Run(name, func(t *testing.T) { synctest.Test(t, func(t *testing.T) { runWithJumps(t, offsets) }) })
	}
}

// runWithJumps lets three lifetimes pass, in which nodes restart and their clocks jump between the offsets.
func runWithJumps(t *testing.T, offsets []time.Duration) {
	const lifetime, pause = 12 * time.Minute, 24 * time.Second
	authority, err := NewAuthority()
	if err != nil {
		t.Fatal(err)
	}
	authority.Lifetime = lifetime.String()
	random := rand.New(rand.NewPCG(1, 1))
	nodes, users := newMachines(t, authority, RoleScheduler, 3), newMachines(t, authority, RoleUser, 2)
	user, absent := users[0], users[1]
	for range 3 * lifetime / pause {
		time.Sleep(pause)
		for i, node := range nodes {
			if node.offset = offsets[random.IntN(len(offsets))]; random.IntN(30) == 0 {
				node.restart()
			}
			node.renewAt(nodes[(i+1+random.IntN(2))%3], authority)
		}
		user.restart()
		user.renewAt(nodes[random.IntN(3)], authority)
		for _, node := range nodes {
			if err := user.call(node); err != nil {
				t.Fatalf("at %v: %v", time.Now(), err)
			}
		}
		if issued := user.credential.Validity().Issued; issued.After(time.Now()) {
			t.Fatalf("at %v, a user's credential is dated %v", time.Now(), issued)
		}
	}
	for _, node := range nodes {
		if node.offset >= 0 && absent.call(node) == nil {
			t.Errorf("%v lets in a user who expired long ago", node.file.Identity())
		}
	}
}

func TestDatesKeepOnlyUsersAndNodesApart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer func(clock func() time.Time) { wallClock = clock }(wallClock)
		authority, err := NewAuthority()
		if err != nil {
			t.Fatal(err)
		}
		authority.Lifetime = "1h"
		old := newMachines(t, authority, RoleCache, 1)[0]
		time.Sleep(time.Hour + time.Minute)
		node, user := newMachines(t, authority, RoleScheduler, 1)[0], newMachines(t, authority, RoleUser, 1)[0]
		if user.call(old) == nil {
			t.Error("a user accepts a node that has expired")
		}
		if err := node.call(old); err != nil {
			t.Errorf("one node refuses another for a date: %v", err)
		}
		if dates := node.enter().RenewalDates(RoleUser, time.Now().Add(400*day)); dates.Issued.After(time.Now()) {
			t.Errorf("a user's word alone dates a renewal %v", dates.Issued)
		}
		user.offset = -20 * 365 * day
		if err := user.call(node); err != nil || user.file.Validate() != nil {
			t.Errorf("a user whose clock is behind is refused: %v", err)
		}
	})
}
