package image

import (
	"os"
	"testing"
)

func TestAnOwnerCountsWhereItDecidesWhatAStepMayDo(t *testing.T) {
	user, groups := ownUser, ownGroups
	t.Cleanup(func() { ownUser, ownGroups = user, groups })
	for _, c := range []struct {
		path         string
		mode         os.FileMode
		owner, group bool // whether it matters
	}{
		{"usr/bin/cc", 0o644, false, false},
		{"usr/bin/cc", 0o775, false, false},
		{"usr/bin/cc", 0o600, true, false},
		{"usr/bin/cc", 0o744, true, false},
		{"usr/bin/cc", 0o640, false, true},
		{"usr/lib", 0o700, true, false},
	} {
		m := newMachine(t)
		must(t, os.Chmod(m.root+"/"+c.path, c.mode))
		m.options.Paths = []string{m.root + "/" + c.path}
		ownUser, ownGroups = user, groups
		asOwner := m.scan()
		ownUser++
		asMember := m.scan()
		ownGroups = nil
		if owner, group := asOwner != asMember, asMember != m.scan(); owner != c.owner || group != c.group {
			t.Errorf("%s with mode %o: its owner counts: %t; its group: %t", c.path, c.mode, owner, group)
		}
	}
}
