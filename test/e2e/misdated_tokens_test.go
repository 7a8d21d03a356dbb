package e2e_test

import (
	"crypto/tls"
	"fmt"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/client"
	"github.com/quarrylabs/quarry/internal/enrol"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/test/harness"
)

// The leader's own token is signed again, with the date that a wrong clock would have given it.
func TestTheLeaderTimesATokenWhateverItsDate(t *testing.T) {
	const month = 30 * 24 * time.Hour
	c, admin := onOwn(t, small("--builders=0")...)
	token, err := enrol.ParseToken(tokenFor(t, admin, "ada", "user"))
	harness.Check(t, err)
	issued, own := time.Now(), token.Credential
	pair, err := tls.X509KeyPair([]byte(own.Certificate), []byte(own.Key))
	harness.Check(t, err)
	join := func(offset, lifetime time.Duration) error {
		key, dates := trust.NewKey(), trust.Dates{Issued: issued.Add(offset), Passed: issued, Counted: issued}
		terms := trust.Terms{Dates: dates, Lifetime: lifetime, Moment: trust.MomentOf(pair.Leaf)}
		der, err := definitionOf(t, c).Authority.Invite(trust.Grant{Identity: token.Identity()}, key.Public(), terms)
		harness.Check(t, err)
		token.Credential = key.Credential(own.Authority, der)
		_, err = client.Join(t.Context(), token, cluster.Member{})
		return err
	}
	harness.Await(t, "a second to pass", func() bool { return time.Since(issued) > time.Second })
	contains(t, "the refusal", fmt.Sprint(join(month, time.Second)), "expired")
	harness.Check(t, join(-24*time.Hour, time.Hour)) // to this leader it looks as if its own clock had jumped
}
