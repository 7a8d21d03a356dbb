package faults

import (
	"slices"
	"time"

	"github.com/quarrylabs/quarry/tools/chaos/record"
)

// An upgrade has two parts. In the first, nodes go ahead and back in the storms, while one member holds the cluster
// to the old protocol. Then all go ahead in turn, and none goes back.

// UpgradeTo names the program of the next release.
func (c *Cluster) UpgradeTo(program string) {
	c.program, c.next = c.Nodes[0].Argv[0], program
	c.withRole(cache)[0].holdsBack = true
	c.behind.Store(true)
}

// Upgraded reports whether no upgrade is still to come or under way. It is safe for concurrent use.
func (c *Cluster) Upgraded() bool { return !c.behind.Load() }

func (c *Cluster) upgrading() bool { return c.next != "" && c.next != c.program }

// switchRelease stops a node in order, and starts it with the other release if there is one.
func (s *strike) switchRelease() error {
	if c, n := s.cluster, s.victim; c.upgrading() && !n.holdsBack {
		n.Argv[0] = map[string]string{c.program: c.next, c.next: c.program}[n.Argv[0]]
		s.note(map[string]string{c.program: "back", c.next: "ahead"}[n.Argv[0]])
	}
	return s.giveNotice()
}

// finishUpgrade goes as the manual does, and demands that the cluster then takes its nodes' protocol.
func (s *strike) finishUpgrade() error {
	c := s.cluster
	for _, n := range shuffled(s.rng, c.Nodes) {
		if n.Argv[0] == c.next {
			continue
		}
		s.note(n.Name)
		n.Argv[0] = c.next
		if err := s.terminate(n); err != nil {
			return err
		}
		if err := s.settle(); err != nil {
			return err
		}
	}
	c.program = c.next
	for began := time.Now(); ; time.Sleep(time.Second) {
		whole, e, err := s.look()
		status := record.Answer[record.Status](e)
		ahead := func(n record.Node) bool { return n.Protocol > status.Protocol }
		if err != nil || whole && !slices.ContainsFunc(status.Nodes, ahead) {
			c.behind.Store(false)
			return err
		}
		if time.Since(began) > s.client.Patience {
			s.problem(record.NoStop, "every node is upgraded, and the cluster is not: %s", e.Stdout)
			return errUnsettled
		}
	}
}
