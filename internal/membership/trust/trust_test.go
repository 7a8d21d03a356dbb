package trust_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/internal/membership/trust"
)

func issue(t *testing.T, identity trust.Identity) (trust.Credential, error) {
	t.Helper()
	authority, err := trust.NewAuthority()
	if err != nil {
		t.Fatal(err)
	}
	return authority.Issue(identity)
}

func TestCredentialNamesItsHolder(t *testing.T) {
	for _, identity := range []trust.Identity{
		{Name: "scheduler-1", Role: trust.RoleScheduler},
		{Name: "b", Role: trust.RoleBuilder},
		{Name: "Zoë O'Neil, OU=admin", Role: trust.RoleUser},
	} {
		credential, err := issue(t, identity)
		if err = errors.Join(err, credential.Validate()); err != nil || credential.Identity() != identity {
			t.Errorf("%v: got %v, %v", identity, credential.Identity(), err)
		}
	}
}

func TestBadIdentitiesAreRefused(t *testing.T) {
	for _, identity := range []trust.Identity{
		{Name: "a", Role: "king"},
		{Name: "", Role: trust.RoleUser},
		{Name: "a\x1b[2J", Role: trust.RoleUser},
		{Name: strings.Repeat("a", trust.MaxUserName+1), Role: trust.RoleAdmin},
		{Name: "*", Role: trust.RoleCache},
		{Name: "../a", Role: trust.RoleBuilder},
	} {
		if _, err := issue(t, identity); err == nil {
			t.Errorf("issued a credential to %v", identity)
		}
	}
}

func TestPartsOfTwoCredentialsMakeNone(t *testing.T) {
	ada := trust.Identity{Name: "ada", Role: trust.RoleUser}
	a, errA := issue(t, ada)
	b, errB := issue(t, ada)
	if err := errors.Join(errA, errB); err != nil {
		t.Fatal(err)
	}
	for i, mixed := range []trust.Credential{
		{},
		{Authority: b.Authority, Certificate: a.Certificate, Key: a.Key},
		{Authority: a.Authority, Certificate: a.Certificate, Key: b.Key},
	} {
		if err := mixed.Validate(); !errors.Is(err, trust.ErrInvalidCredential) {
			t.Errorf("mixture %d: got %v", i, err)
		}
	}
}
