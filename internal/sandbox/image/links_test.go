package image

import (
	"errors"
	"fmt"
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

func limitWatches(t *testing.T, limit int) {
	must(t, os.WriteFile("/proc/sys/user/max_inotify_watches", fmt.Append(nil, limit), 0))
}

func (m machine) fill(files int) {
	for i := range files {
		m.write(fmt.Sprint("usr/share/", i), "")
	}
}

// withOwnClaims returns a machine whose files need two claims, in a namespace with that many watches.
func withOwnClaims(t *testing.T, limit int) machine {
	m := newMachine(t)
	m.fill(2 * watchesPerClaim)
	m.write("home/claims", "")
	must(t, unix.Mount(m.root+"/home/claims", claimsPath, "", unix.MS_BIND, "")) // the machine's builders have the real one
	t.Cleanup(func() { must(t, unix.Unmount(claimsPath, unix.MNT_DETACH)) })
	limitWatches(t, limit)
	return m
}

func (m machine) writeThroughANewName() {
	must(m.t, os.Link(m.root+"/usr/bin/cc", m.root+"/home/cc"))
	m.write("home/cc", "two")
	must(m.t, os.Remove(m.root+"/home/cc"))
}

// occupy takes watches as another program would, with no claim.
func (m machine) occupy(watches int) (err error) {
	for ; watches > 0 && err == nil; watches -= watchesPerClaim {
		other, openErr := newTripwire(footing{})
		must(m.t, openErr)
		m.t.Cleanup(other.close)
		for i := range min(watches, watchesPerClaim) {
			err = errors.Join(err, other.set(fmt.Sprint(m.root, "/usr/share/", i)))
		}
	}
	return err
}

// rival scans as a builder in another namespace would.
func (m machine) rival() *tripwire {
	wire, err := newTripwire(footing{paths: m.options.Paths})
	must(m.t, err)
	m.t.Cleanup(wire.close)
	_, err = scan(m.t.Context(), m.options, wire)
	must(m.t, err)
	return wire
}

func TestWithFewWatchesAWriteThroughANewNameIsNoticedAtOnce(t *testing.T) {
	if !inNamespace(t, 0) {
		return
	}
	m := withOwnClaims(t, 100)
	maker, sharer := m.watch(t.Context()), m.watch(t.Context())
	before := sharer.Version()
	if must(t, maker.Problem()); !before.Unchanged() {
		t.Fatal("the image does not settle")
	}
	if m.writeThroughANewName(); before.Unchanged() {
		t.Fatal("the write was missed")
	}
	if settled(maker) == before.Digest || maker.Doubt() != nil {
		t.Errorf("the digest stayed, or there is the doubt %v", maker.Doubt())
	}
}

func TestFilesTakeAtMostHalfOfTheWatches(t *testing.T) {
	if !inNamespace(t, 0) {
		return
	}
	m := withOwnClaims(t, 7*watchesPerClaim)
	for i := range 2 * watchesPerClaim { // as on a system that is linked from a store
		must(t, os.Link(fmt.Sprint(m.root, "/usr/share/", i), fmt.Sprint(m.root, "/home/", i)))
	}
	first, second := m.rival(), m.rival()
	if !first.covered() || second.covered() {
		t.Fatalf("the first is covered: %v, and the second: %v", first.covered(), second.covered())
	}
	must(t, m.occupy(4*watchesPerClaim))
}

func TestFilesLeaveTheLastWatchesToOtherPrograms(t *testing.T) {
	for name, left := range map[string]int{"too few": watchesPerClaim, "just enough": 2*watchesPerClaim + 100} {
		t.Run(name, func(t *testing.T) {
			if !inNamespace(t, 0) {
				return
			}
			m := withOwnClaims(t, 6*watchesPerClaim)
			must(t, m.occupy(6*watchesPerClaim-left))
			w := m.watch(t.Context())
			before := w.Version()
			if before.wire.coverLate(t.Context()); !before.Unchanged() {
				t.Fatalf("the image does not settle: %v", w.Problem())
			}
			if m.occupy(left-50) != nil {
				t.Error("the watcher took the last watches")
			}
			if m.writeThroughANewName(); before.Unchanged() {
				t.Error("the write was missed")
			}
		})
	}
}

func TestFilesGetTheWatchesThatAnotherBuilderFrees(t *testing.T) {
	for _, when := range []string{"before", "after"} {
		t.Run(when, func(t *testing.T) {
			if !inNamespace(t, 0) {
				return
			}
			m := withOwnClaims(t, 7*watchesPerClaim)
			rival := m.rival()
			maker, sharer := m.watch(t.Context()).Version(), m.watch(t.Context()).Version()
			if sharer.wire.coverLate(t.Context()); maker.wire.covered() {
				t.Fatal("both have watches")
			}
			if when == "before" {
				m.writeThroughANewName()
			}
			rival.close()
			sharer.wire.coverLate(t.Context())
			if when == "after" {
				if !maker.wire.covered() || !maker.Unchanged() {
					t.Fatal("the files got no watches, or running steps were spoilt")
				}
				m.writeThroughANewName()
			}
			if maker.Settled() {
				t.Error("the write was missed")
			}
		})
	}
}
