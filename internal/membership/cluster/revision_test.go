package cluster

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/internal/membership/trust"
)

func founders() Members {
	return NewMembers([]string{"s1:1", "s2:1", "s3:1"}, []string{"c1:1", "c2:1", "c3:1"})
}

func join(name string) func(*Members) {
	return func(m *Members) {
		m.Schedulers = append(m.Schedulers, Member{Name: name, Address: name + ":1", State: Joining})
	}
}

func remove(name string) func(*Members) { return func(m *Members) { m.Remove(name) } }

func after(m Members, edits ...func(*Members)) (_ Members, err error) {
	for _, edit := range edits {
		if m, err = m.Next(func(m *Members) error { edit(m); return nil }); err != nil {
			break
		}
	}
	return m, err
}

func TestIDsAreNeverReused(t *testing.T) {
	m, err := after(founders(), join("a"), remove("a"), remove("scheduler-3"), remove("cache-1"), join("b"), remove("nobody"))
	var ids []uint64
	for _, scheduler := range m.Schedulers {
		ids = append(ids, scheduler.ID)
	}
	if err != nil || m.Revision != 5 || !slices.Equal(ids, []uint64{1, 2, 6}) || !slices.Equal(m.Witnesses, []string{"cache-2", "cache-3"}) {
		t.Errorf("got %+v, %v", m, err)
	}
}

func TestUnsafeRevisionsAreRefused(t *testing.T) {
	for complaint, edits := range map[string][]func(*Members){
		"one at a time":    {func(m *Members) { m.Remove("scheduler-1"); m.Remove("scheduler-2") }},
		"before it votes":  {func(m *Members) { m.Schedulers = append(m.Schedulers, Member{Name: "a", Address: "a:1"}) }},
		"never used twice": {remove("cache-1"), join("cache-1")},
		"one that votes":   {join("a"), remove("scheduler-1"), remove("scheduler-2"), remove("scheduler-3")},
		"repeats another":  {join("s1")},
	} {
		if _, err := after(founders(), edits...); err == nil || !strings.Contains(err.Error(), complaint) {
			t.Errorf("got %v, want %q", err, complaint)
		}
	}
}

func TestRosterKeepsTheNewestListAndItsOwnAddresses(t *testing.T) {
	first, _ := after(founders(), join("a"))
	second, _ := after(first, remove("scheduler-2"))
	config := &NodeConfig{Dir: t.TempDir(), Members: founders()}
	config.Schedulers[0].Address = "moved:1"
	roster := OpenRoster(config)
	_, outdated := roster.Current()
	roster.Learn(second)
	roster.Learn(first)
	<-outdated
	if m := OpenRoster(config).Members(); m.Revision != 2 || m.Schedulers[0].Address != "moved:1" || second.Schedulers[0].Address != "s1:1" {
		t.Errorf("after a restart it has %+v", m)
	}
	path := filepath.Join(config.Dir, RosterFile)
	data, err := os.ReadFile(path)
	if err := errors.Join(err, os.WriteFile(path, bytes.Replace(data, []byte("scheduler-1"), []byte("scheduler-5"), 1), 0o600)); err != nil {
		t.Fatal(err)
	}
	if m := OpenRoster(config).Members(); m.Revision != config.Revision {
		t.Errorf("it trusts a list with a flipped bit: %+v", m)
	}
}

func TestUpdateFileChangesOnlyTheList(t *testing.T) {
	definition, err := NewDefinition(founders())
	if err != nil {
		t.Fatal(err)
	}
	next, _ := after(definition.Members, remove("scheduler-2"))
	for name, want := range map[string]uint64{"scheduler-1": 1, "scheduler-2": 0} {
		path := filepath.Join(t.TempDir(), "node.json")
		config, err := definition.Node(trust.Identity{Name: name, Role: trust.RoleScheduler})
		config.MaxBuilds = 7
		if err := errors.Join(err, WriteFile(path, config)); err != nil {
			t.Fatal(err)
		}
		if _, err := UpdateFile(path, "another", next); !errors.Is(err, ErrOtherCluster) {
			t.Errorf("another cluster's list gave %v", err)
		}
		if _, err := UpdateFile(path, definition.Authority.Certificate, next); err != nil {
			t.Fatal(err)
		}
		if got, err := LoadNodeConfig(path); err != nil || got.Revision != want || got.MaxBuilds != 7 || got.Credential.Key != config.Credential.Key {
			t.Errorf("%s has %+v, %v", name, got, err)
		}
	}
}

func TestRosterHearsOfAMoveAtTheSameRevision(t *testing.T) {
	list, _ := after(founders(), join("a"))
	config := &NodeConfig{Dir: t.TempDir(), Members: founders()}
	OpenRoster(config).Learn(list)
	moved := list.Explicit()
	moved.Schedulers[0].Address, moved.Find(trust.RoleScheduler, "a").Address = "unheeded:1", "moved:1"
	OpenRoster(config).Hear(moved)
	roster := OpenRoster(config)
	members, outdated := roster.Current()
	if members.Find(trust.RoleScheduler, "a").Address != "moved:1" || members.Schedulers[0].Address != "s1:1" {
		t.Errorf("it has %+v", members)
	}
	roster.Hear(moved)
	select {
	case <-outdated:
		t.Error("the same list counts as news")
	default:
	}
}
