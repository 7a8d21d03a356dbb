package scheduler

import (
	"crypto/x509"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/ledger"
	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/testkit"
)

const month = 30 * 24 * time.Hour

// anHoursToken returns one from a leader whose clock is off by so much.
func anHoursToken(t *testing.T, offset time.Duration) *x509.Certificate {
	authority, err := trust.NewAuthority()
	if err != nil {
		t.Fatal(err)
	}
	grant := trust.Grant{Identity: trust.Identity{Name: "ada", Role: trust.RoleAdmin}}
	terms := trust.Terms{Dates: trust.DatedAt(time.Now().Add(offset)), Lifetime: time.Hour}
	der, _ := authority.Invite(grant, trust.NewKey().Public(), terms) // or else it does not parse
	token, err := x509.ParseCertificate(der)
	if err != nil {
		t.Fatal(err)
	}
	return token
}

func TestATokenFromALeaderThatIsAheadExpiresOnTime(t *testing.T) {
	for _, exact := range []bool{false, true} {
		age := ledger.Age{Whole: true, AtLeast: time.Hour + time.Second, Exact: exact}
		if judgeToken(anHoursToken(t, month), age, time.Now().Add(age.AtLeast)) == nil {
			t.Error("the token outlives its lifetime")
		}
	}
}

func TestAFreshTokenGoesByItsDateOnlyIfTheStopwatchStoodStill(t *testing.T) {
	for _, exact := range []bool{false, true} {
		age := ledger.Age{Whole: true, AtLeast: time.Minute, Exact: exact}
		if err := judgeToken(anHoursToken(t, 0), age, time.Now().Add(month)); (err == nil) != exact {
			t.Errorf("at %+v: %v", age, err)
		}
	}
}

func TestAFreshTokenOutlastsARebootUnderAWrongClock(t *testing.T) {
	testkit.KnownLimit(t, "tokens-by-one-clock", "it is refused")
	age := ledger.Age{Whole: true, AtLeast: time.Minute}
	if err := judgeToken(anHoursToken(t, 0), age, time.Now().Add(month)); err != nil {
		t.Error("it is refused:", err)
	}
}
