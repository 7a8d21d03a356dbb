package filetree

import (
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/content"
)

// list returns the names and kinds of an open directory's members.
func (r *reader) list(fd int, at location, options *Options) ([]content.Entry, error) {
	r.listed = r.listed[:0]
	err := eachMember(fd, r.buffer, func(name string, listedAs byte) error {
		if name == "." || name == ".." || options.SkipGit && (name == ".git" || isScratchName(name)) {
			return nil
		}
		kind, err := kindOfMember(fd, name, listedAs)
		if err != nil {
			return explain(at.child(name), err)
		}
		r.listed = append(r.listed, member{name, kind})
		return nil
	})
	if err != nil {
		return nil, err
	}
	return sortedEntries(r.listed), nil
}

type member struct {
	name string
	kind content.Kind
}

// sortedEntries gives the order in which a checkout is written as a rule, so the
// kernel finds neighbours side by side in memory and on disk.
func sortedEntries(members []member) []content.Entry {
	slices.SortFunc(members, func(a, b member) int { return strings.Compare(a.name, b.name) })
	entries := make([]content.Entry, len(members))
	for i, m := range members {
		entries[i].Name, entries[i].Kind = m.name, m.kind
	}
	return entries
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
