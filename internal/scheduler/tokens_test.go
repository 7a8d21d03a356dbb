package scheduler

import (
	"crypto/x509"
	"errors"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/ledger"
	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/testkit"
)

const month = 30 * 24 * time.Hour

var (
	anAdmin = trust.Identity{Name: "ada", Role: trust.RoleAdmin}
	aGroup  = trust.Identity{Name: "spot-*", Role: trust.RoleBuilder}
)

// anHoursToken returns one from a leader whose clock is off by so much.
func anHoursToken(t *testing.T, holder trust.Identity, offset time.Duration) *x509.Certificate {
	authority, err := trust.NewAuthority()
	if err != nil {
		t.Fatal(err)
	}
	grant := trust.Grant{Identity: holder}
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
		for _, holder := range []trust.Identity{anAdmin, aGroup} {
			if judgeToken(anHoursToken(t, holder, month), age, time.Now().Add(age.AtLeast)) == nil {
				t.Errorf("the token of %s outlives its lifetime", holder.Name)
			}
		}
	}
}

func TestAFreshTokenGoesByItsDateOnlyIfTheStopwatchStoodStill(t *testing.T) {
	for _, exact := range []bool{false, true} {
		age := ledger.Age{Whole: true, AtLeast: time.Minute, Exact: exact}
		for _, holder := range []trust.Identity{anAdmin, aGroup} {
			if err := judgeToken(anHoursToken(t, holder, 0), age, time.Now().Add(month)); (err == nil) != exact {
				t.Errorf("for %s at %+v: %v", holder.Name, age, err)
			}
		}
	}
}

// afterAMonthOff is what a leader knows a minute after the issue, if its clock has stood still while it was off.
var afterAMonthOff = ledger.Age{Whole: true, AtLeast: time.Minute}

func TestOnlyAGroupsTokenOutlastsAStopOfAllSchedulersMachines(t *testing.T) {
	now := time.Now().Add(time.Minute)
	if err := judgeToken(anHoursToken(t, anAdmin, 0), afterAMonthOff, now); !errors.Is(err, errUntimedToken) {
		t.Error("an admin's token:", err)
	}
	if err := judgeToken(anHoursToken(t, aGroup, 0), afterAMonthOff, now); err != nil {
		t.Error("a group cannot come back after a loss of power:", err)
	}
}

// The leader knows the same here as after the short stop above.
func TestAGroupsTokenExpiresDuringAStopThatTheClocksMiss(t *testing.T) {
	testkit.KnownLimit(t, "tokens-by-one-clock", "it outlasts its time")
	if judgeToken(anHoursToken(t, aGroup, 0), afterAMonthOff, time.Now().Add(time.Minute)) == nil {
		t.Error("it outlasts its time")
	}
}
