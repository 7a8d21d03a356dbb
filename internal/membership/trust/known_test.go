package trust

import (
	"crypto/x509"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrylabs/quarry/internal/testkit"
)

func TestATokenFromALeaderThatIsAheadExpiresOnTime(t *testing.T) {
	testkit.KnownBug(t, "tokens-by-one-clock", "the token outlives its lifetime")
	synctest.Test(t, func(t *testing.T) {
		leader, trueTime := &machine{T: t}, time.Now()
		authority, err := NewAuthority()
		leader.must(err)
		time.Sleep(30 * day) // stands for the jump of the leader's clock
		der, err := authority.Invite(Grant{Identity: Identity{"ada", RoleAdmin}}, NewKey().Public(), time.Hour)
		leader.must(err)
		token, err := x509.ParseCertificate(der)
		leader.must(err)
		if CheckExpiry(token, trueTime.Add(day)) == nil {
			t.Error("the token outlives its lifetime")
		}
	})
}

func TestANodeRefusesABuilderWhoseCredentialExpiredLongAgo(t *testing.T) {
	testkit.KnownBug(t, "expired-nodes", "the expired builder was let in")
	defer func(clock func() time.Time) { wallClock = clock }(wallClock)
	synctest.Test(t, func(t *testing.T) {
		authority, err := NewAuthority()
		if err != nil {
			t.Fatal(err)
		}
		authority.Lifetime = day.String()
		scheduler, builder := newMachines(t, authority, RoleScheduler, 1)[0], newMachines(t, authority, RoleBuilder, 1)[0]
		for range 10 {
			time.Sleep(day / 2)
			scheduler.renewAt(scheduler, authority)
		}
		if builder.call(scheduler) == nil {
			t.Error("the expired builder was let in")
		}
	})
}
