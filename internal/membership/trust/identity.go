// Package trust issues and checks the credentials of a cluster.
//
// Each cluster has one authority. A credential binds a name and a role to a key,
// and both ends of every connection show one. A client that asks for a node by
// name and role reaches that node or fails. Only schedulers and caches can serve.
// Credentials expire, and are renewed and revoked. No node's clock, however wrong, can make it refuse a valid one.
package trust

import (
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/quarrylabs/quarry/internal/lazy"
)

// A Role says what the holder of a credential may do.
type Role string

// The roles.
const (
	RoleScheduler Role = "scheduler"
	RoleCache     Role = "cache"
	RoleBuilder   Role = "builder"
	RoleGateway   Role = "gateway"
	RoleUser      Role = "user"
	// RoleViewer is a user who may only read, as a shared dashboard does.
	RoleViewer Role = "viewer"
	// RoleCI is a user whose own Go builds others may rely on.
	RoleCI Role = "ci"
	// RoleAdmin is a user who may act for others.
	RoleAdmin Role = "admin"
	// RoleInvited is the holder of a token, who may only exchange it for a credential.
	RoleInvited Role = "invited"
)

// IsNode reports whether the role is that of a cluster's process, not a person's.
func (r Role) IsNode() bool { return r.Serves() || r == RoleBuilder || r == RoleGateway }

// IsUser reports whether the role has what is granted to users. A viewer has only the part of that which reads.
func (r Role) IsUser() bool { return r == RoleViewer || r == RoleUser || r == RoleCI || r == RoleAdmin }

// ActsForOthers reports whether the role may name the user for whom it works.
func (r Role) ActsForOthers() bool { return r == RoleAdmin || r.IsNode() }

// SharesGoResults reports whether the role may write Go's shared build cache.
func (r Role) SharesGoResults() bool { return r == RoleCI || r == RoleAdmin }

// Serves reports whether nodes of this role accept connections from other nodes.
func (r Role) Serves() bool { return r == RoleScheduler || r == RoleCache }

// An Identity is who holds a credential.
type Identity struct {
	Name string
	Role Role
}

// MaxUserName is the longest name of a user's credential, in bytes.
const MaxUserName = 255

// A node's name is one DNS label, so that TLS itself can check it.
var nodeName = lazy.Regexp(`^[a-z0-9]([a-z0-9-]{0,61}[a-z0-9])?$`)

// Validate reports why no credential can be issued for the identity.
func (i Identity) Validate() error {
	switch {
	case i.Role.IsNode():
		if !nodeName().MatchString(i.Name) {
			return fmt.Errorf("%q cannot name a node: use 1 to 63 lower-case letters, digits and inner hyphens", i.Name)
		}
	case i.Role.IsUser():
		if i.Name == "" || len(i.Name) > MaxUserName || !utf8.ValidString(i.Name) || strings.ContainsFunc(i.Name, unicode.IsControl) {
			return fmt.Errorf("%q cannot name a user: use 1 to %d bytes of printable text", i.Name, MaxUserName)
		}
	default:
		return fmt.Errorf("unknown role %q", i.Role)
	}
	return nil
}

// Payer returns the user for whom the holder's work counts, if it has named one or "".
// A node is no user, so it must name one.
func (i Identity) Payer(named string) string {
	if i.Role.ActsForOthers() && (named != "" || i.Role.IsNode()) {
		return named
	}
	return i.Name
}

func (i Identity) String() string { return fmt.Sprintf("%s %q", i.Role, i.Name) }

// hostName is the name that a serving node proves. It is never looked up.
func (i Identity) hostName() string { return i.Name + "." + string(i.Role) + ".quarry.invalid" }
