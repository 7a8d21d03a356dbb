package filetree

import (
	"errors"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/content"
)

// list returns an open directory's members, which last until the next call, and whether it has left out a .git.
// Each has a name and a kind, which is 0 for a socket, a named pipe or a device.
func (r *reader) list(fd int, at location, skipGit bool) (_ []content.Entry, hasGit bool, _ error) {
	r.listed = r.listed[:0]
	err := eachMember(fd, r.buffer, func(name string, listedAs byte) error {
		if name == "." || name == ".." || skipGit && (name == ".git" || isScratchName(name)) {
			hasGit = hasGit || name == ".git"
			return nil
		}
		kind, err := kindOfMember(fd, name, listedAs)
		if err != nil && !errors.Is(err, errSpecial) {
			return explain(at.child(name), err)
		}
		r.listed = append(r.listed, content.Entry{Name: name, Node: content.Node{Kind: kind}})
		return nil
	})
	return r.listed, hasGit, err
}

// sortedEntries returns a copy in the order in which a checkout is written as a rule, so the kernel finds neighbours
// side by side in memory and on disk.
func sortedEntries(members []content.Entry) []content.Entry {
	order := make([]int32, len(members)) // which are quicker to move than entries
	for i := range order {
		order[i] = int32(i)
	}
	slices.SortFunc(order, func(a, b int32) int { return strings.Compare(members[a].Name, members[b].Name) })
	entries := make([]content.Entry, len(members))
	for i, place := range order {
		entries[i] = members[place]
	}
	return entries
}

func refuseSpecial(parent location, entries []content.Entry) error {
	if special := slices.IndexFunc(entries, func(e content.Entry) bool { return e.Kind == 0 }); special >= 0 {
		return explain(parent.child(entries[special].Name), errSpecial)
	}
	return nil
}

func kindOfMember(directory int, name string, listedAs byte) (content.Kind, error) {
	switch listedAs {
	case unix.DT_REG:
		return content.KindFile, nil
	case unix.DT_DIR:
		return content.KindDirectory, nil
	case unix.DT_LNK:
		return content.KindLink, nil
	case unix.DT_UNKNOWN:
		stat, err := statMember(directory, name)
		if err != nil {
			return 0, err
		}
		return kindOf(&stat)
	}
	return 0, errSpecial
}

func statMember(directory int, name string) (stat unix.Stat_t, err error) {
	_, err = uninterrupted(func() (int, error) {
		return 0, unix.Fstatat(directory, name, &stat, unix.AT_SYMLINK_NOFOLLOW)
	})
	return stat, err
}
