package trust

import (
	"crypto/rand"
	"fmt"
	"strings"
)

// A Group is a pattern such as "spot-*". It stands for the builders that join with one reusable token.
// Their credentials name it, so that revoking it shuts out all of them.
type Group string

// AsGroup returns the group that a token for this identity admits, or "" if it admits one holder.
func (i Identity) AsGroup() Group {
	if i.Role != RoleBuilder || !strings.HasSuffix(i.Name, "*") {
		return ""
	}
	return Group(i.Name)
}

func (g Group) prefix() string { return strings.TrimSuffix(string(g), "*") }

// NewName returns a name of the group that nobody else has.
func (g Group) NewName() string { return g.prefix() + strings.ToLower(rand.Text()[:12]) }

// ValidateInvited reports why no token can be issued for the identity.
func (i Identity) ValidateInvited() error {
	g := i.AsGroup()
	if g == "" {
		return i.Validate()
	}
	if g.prefix() == "" || !nodeName().MatchString(g.NewName()) {
		return fmt.Errorf("%q cannot name a group: put 1 to 51 lower-case letters, digits and hyphens before the *", g)
	}
	return nil
}

// Admits reports why a builder cannot join the group under that name.
func (g Group) Admits(name string) error {
	if !strings.HasPrefix(name, g.prefix()) {
		return fmt.Errorf("the token is for names that start with %q, and %q does not", g.prefix(), name)
	}
	return Identity{Name: name, Role: RoleBuilder}.Validate()
}
