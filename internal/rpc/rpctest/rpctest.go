// Package rpctest gives tests a cluster's credentials, addresses and servers on loopback.
package rpctest

import (
	"net"
	"testing"

	"google.golang.org/grpc"

	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/rpc"
)

// A Cluster is an authority and a list of members, none of them running.
// Their addresses stay free for the whole test, so a node can stop and start again.
type Cluster struct {
	*cluster.Definition
	t testing.TB
}

// NewCluster returns a cluster of scheduler-1, scheduler-2, … and cache-1, cache-2, ….
// It has at least one of each.
func NewCluster(t testing.TB, schedulers, caches int) *Cluster {
	t.Helper()
	addresses := func(count int) (list []string) {
		for range max(count, 1) {
			reservation, err := cluster.Reserve("")
			check(t, err)
			t.Cleanup(reservation.Release)
			list = append(list, reservation.Address())
		}
		return list
	}
	definition, err := cluster.NewDefinition(cluster.NewMembers(addresses(schedulers), addresses(caches)))
	check(t, err)
	return &Cluster{Definition: definition, t: t}
}

// Credential issues a credential.
func (c *Cluster) Credential(name string, role trust.Role) trust.Credential {
	c.t.Helper()
	credential, err := c.Authority.Issue(trust.Identity{Name: name, Role: role})
	check(c.t, err)
	return credential
}

// NodeConfig returns the configuration of a role's node, counting from 0, with a new directory.
func (c *Cluster) NodeConfig(role trust.Role, index int) *cluster.NodeConfig {
	c.t.Helper()
	config, err := c.Node(trust.Identity{Name: cluster.NodeName(role, index), Role: role})
	check(c.t, err)
	config.Dir = c.t.TempDir()
	if role == trust.RoleBuilder {
		config.Slots, config.Platform, config.CacheBytes = 2, cluster.DefaultPlatform, cluster.DefaultCacheBytes
	}
	return config
}

// Serve runs a server as a member, until it is stopped or the test ends.
func (c *Cluster) Serve(member cluster.Member, role trust.Role, policy rpc.Policy, register func(*grpc.Server)) *grpc.Server {
	c.t.Helper()
	gate := rpc.OpenGate(&cluster.NodeConfig{Dir: c.t.TempDir(), Credential: c.Credential(member.Name, role)}, cluster.NewRoster(cluster.Members{}))
	server, err := gate.NewServer(nil, policy)
	check(c.t, err)
	register(server)
	listener, err := net.Listen("tcp", member.Address)
	check(c.t, err)
	go func() { _ = server.Serve(listener) }() // It fails only once it is stopped.
	c.t.Cleanup(server.Stop)
	return server
}

// Dial connects to a member until the test ends.
func (c *Cluster) Dial(credential trust.Credential, member cluster.Member, role trust.Role) *grpc.ClientConn {
	c.t.Helper()
	connection, err := rpc.Dial(credential, member, role)
	check(c.t, err)
	c.t.Cleanup(func() { _ = connection.Close() })
	return connection
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
