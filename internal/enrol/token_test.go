package enrol

import (
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/wire"
)

func FuzzParseToken(f *testing.F) {
	authority, err := trust.NewAuthority()
	if err != nil {
		f.Fatal(err)
	}
	key, holder := trust.NewKey(), trust.Identity{Name: "arm-1", Role: trust.RoleBuilder}
	terms := trust.Terms{Dates: trust.DatedAt(time.Now()), Lifetime: time.Hour}
	certificate, err := authority.Invite(trust.Grant{Identity: holder}, key.Public(), terms)
	if err != nil {
		f.Fatal(err)
	}
	text, _ := encodeToken(authority.Certificate, key, &wire.Signed{Certificate: certificate})
	if token, err := ParseToken("\ufeff" + text + "\r\n"); err != nil || token.Identity() != holder {
		f.Fatalf("got %v, %v", token, err)
	}
	f.Add(text[len(tokenPrefix) : len(text)-len(".01234567")])
	f.Fuzz(func(t *testing.T, body string) {
		if token, err := ParseToken(tokenPrefix + body + "." + checksum(body)); err == nil && token.Identity() != holder {
			t.Errorf("an edit made it a token for %s", token.Identity())
		}
	})
}
