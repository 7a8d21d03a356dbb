package cluster

import (
	"crypto/rand"
	"fmt"
	"net"
	"path/filepath"

	"github.com/quarrylabs/quarry/internal/membership/trust"
)

// The names of the files that setting up a cluster leaves in its directory.
const (
	AuthorityFile = "authority.json"
	ClientFile    = "client.json"
)

// NodeFile returns the path of a node's configuration in a cluster's directory.
func NodeFile(dir, name string) string { return filepath.Join(dir, "config", name+".json") }

// A Definition is what founds a cluster: its members and its secrets. Every other
// configuration is issued from it, and no running node needs the file.
type Definition struct {
	Version int `json:"version"`
	Members
	Authority trust.Authority `json:"authority"`
	LeaseKey  []byte          `json:"lease_key"`
	// SchedulersSign puts the authority in the schedulers' files, for tokens and renewals.
	SchedulersSign bool `json:"schedulers_sign,omitempty"`
	// Revoked lets a name that was revoked be issued a credential that works.
	Revoked trust.Revocations `json:"revoked,omitempty"`
}

// NewDefinition founds a cluster.
func NewDefinition(members Members) (*Definition, error) {
	if err := members.validate(); err != nil {
		return nil, err
	}
	authority, err := trust.NewAuthority()
	if err != nil {
		return nil, err
	}
	definition := &Definition{Version: Version, Members: members, Authority: *authority, LeaseKey: make([]byte, LeaseKeySize), SchedulersSign: true}
	rand.Read(definition.LeaseKey)
	return definition, nil
}

// LoadDefinition reads and checks a definition.
func LoadDefinition(path string) (*Definition, error) {
	definition, err := ReadFile[Definition](path)
	if err != nil {
		return nil, err
	}
	if err := definition.validate(); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return definition, nil
}

func (d *Definition) issue(identity trust.Identity) (trust.Credential, error) {
	return d.Authority.IssueGrant(trust.Grant{Identity: identity, Generation: d.Revoked[identity.Name]})
}

// Client issues the configuration of a user or an admin.
func (d *Definition) Client(identity trust.Identity) (*ClientConfig, error) {
	credential, err := d.issue(identity)
	if err != nil {
		return nil, err
	}
	return &ClientConfig{Version: Version, Members: d.Members, Credential: credential}, nil
}

// Node issues the configuration of a node.
func (d *Definition) Node(identity trust.Identity) (*NodeConfig, error) {
	credential, err := d.issue(identity)
	if err != nil {
		return nil, err
	}
	config := NewNodeConfig(d.Members, credential)
	if identity.Role == trust.RoleScheduler {
		config.LeaseKey = d.LeaseKey
		if d.SchedulersSign {
			config.Authority = &d.Authority
		}
	}
	return config, nil
}

// NewNodeConfig returns the configuration of a credential's holder, but for a scheduler's secrets. A member listens
// on its port on every interface, unless its address is a loopback one. The data is in data/NAME beside the file.
func NewNodeConfig(members Members, credential trust.Credential) *NodeConfig {
	identity := credential.Identity()
	config := &NodeConfig{
		Version:    Version,
		Name:       identity.Name,
		Role:       identity.Role,
		Dir:        filepath.Join("data", identity.Name),
		Members:    members,
		Credential: credential,
	}
	if member := members.Find(identity.Role, identity.Name); member != nil {
		config.Listen, config.Zone = listenAddress(member.Address), member.Zone
	}
	return config
}

// Nodes returns who is in a cluster of the members and so many builders.
func (m Members) Nodes(builders int) []trust.Identity {
	var nodes []trust.Identity
	for _, role := range []trust.Role{trust.RoleScheduler, trust.RoleCache} {
		for _, member := range m.Of(role) {
			nodes = append(nodes, trust.Identity{Name: member.Name, Role: role})
		}
	}
	for i := range builders {
		nodes = append(nodes, trust.Identity{Name: NodeName(trust.RoleBuilder, i), Role: trust.RoleBuilder})
	}
	return nodes
}

// listenAddress drops the host, which behind NAT or a load balancer is not the machine's own.
func listenAddress(address string) string {
	host, port, _ := net.SplitHostPort(address)
	if host == "localhost" || isLoopback(address) {
		return address
	}
	return ":" + port
}
