package faults

import (
	"cmp"
	"errors"
	"os"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quarrylabs/quarry/tools/chaos/record"
)

// replacement is the kind of storm in which members are replaced.
const replacement = "replace"

// replace puts a new member in the victim's place. Half of the time the victim is dead until the given time, and
// then returns with its disk, whether it is still a member or not.
func (s *strike) replace(returns time.Time) error {
	heir, err := s.heir(s.victim)
	if err != nil {
		return err
	}
	s.hold(0, 5000)
	var group errgroup.Group
	if s.rng.IntN(2) == 0 {
		s.note("dead")
		s.victim.kill()
		group.Go(func() error {
			time.Sleep(time.Until(returns))
			return s.victim.start()
		})
	}
	return errors.Join(s.succeed(s.victim, heir), group.Wait())
}

// heir makes the host of a member's successor. Cuts that are made from now on include it.
func (s *strike) heir(old *Node) (*Node, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	n, err := s.cluster.newNode(old.Role)
	if err != nil {
		return nil, err
	}
	n.Zone, n.holdsBack = old.Zone, old.holdsBack
	s.cluster.Nodes, s.busy[n] = append(s.cluster.Nodes, n), true
	s.note(old.Name + ">" + n.Name)
	return n, nil
}

// succeed adds a member and removes the old one, as the manual says. The new one is lost until it is synced.
func (s *strike) succeed(old, n *Node) error {
	c := s.cluster
	if err := s.admit(n); err != nil {
		return err
	}
	if err := s.insist(map[string]string{scheduler: "remove-scheduler", cache: "remove"}[old.Role], "--dir", c.farm(), old.Name); err != nil {
		return err
	}

	s.mu.Lock()
	defer s.mu.Unlock()
	c.Nodes, c.removed = without(c.Nodes, old), append(c.removed, old)
	delete(s.busy, n)
	delete(s.lost, old)
	s.lost[n] = time.Now()
	return nil
}

// admit adds a member, and starts it once the command has written its file.
func (b *bounds) admit(n *Node) error {
	c, command := b.cluster, []string{"add-" + n.Role}
	if n.Role == nonVoter {
		command = []string{"add-scheduler", "--no-vote"}
	}
	if n.Zone != "" {
		command = append(command, "--zone", n.Zone)
	}
	added := make(chan error, 1)
	go func() { added <- b.insist(append(command, "--dir", c.farm(), n.Name, n.address())...) }()
	for waiting := true; waiting; time.Sleep(100 * time.Millisecond) {
		ended := len(added) > 0
		_, err := os.Stat(c.issued(n))
		waiting = err != nil && !ended
	}
	installed := c.install(n)
	return cmp.Or(<-added, installed)
}

// insist repeats a cluster command while it is refused or finds no leader.
func (b *bounds) insist(args ...string) error {
	for began := time.Now(); ; time.Sleep(500 * time.Millisecond) {
		e, err := b.client.Administer(b.ctx, args...)
		if err != nil || e.Exit == 0 {
			return err
		}
		if time.Since(began) > b.client.Patience {
			b.problem(record.Recovery, "`cluster %v` has not worked in %s: exit %d: %s", args, b.client.Patience, e.Exit, e.Stderr)
			return errUnsettled
		}
	}
}

// updateFiles writes the present members into the file of every node and user, and scraps the former members.
func (b *bounds) updateFiles() error {
	c := b.cluster
	for _, n := range c.removed {
		n.kill()
		if err := errors.Join(empty(n.Dir), empty(n.oldDisk())); err != nil {
			return err
		}
	}
	c.removed = nil
	args := []string{"update-files"}
	for _, h := range b.everyone() {
		args = append(args, c.file(h.Name))
	}
	return b.insist(args...)
}
