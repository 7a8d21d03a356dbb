package ninja

// This file says how much of a file counts for an edge on this machine that has looked at it.

import (
	"os"
	"slices"

	"github.com/quarrylabs/quarry/internal/ninja/command"
	"github.com/quarrylabs/quarry/internal/ninja/disk"
	"github.com/quarrylabs/quarry/internal/ninja/predict"
	"github.com/quarrylabs/quarry/internal/ninja/state"
)

// sign adds to a signature with a file's owner the number of names that it has when a clean build comes to t.
func (b *build) sign(t *task, id disk.ID, sight disk.Sight) (signature disk.Signature) {
	switch {
	case sight == disk.Backdated:
		return b.files.ChosenTime(id)
	case sight != disk.Owned:
		signature = b.files.Sign(id, sight)
	case os.Geteuid() == 0: // its files may have been given to the user since; see owners.go
		signature = b.files.SignOwned(id, b.files.Stat(b.dir))
	default:
		signature = b.files.SignOwned(id, disk.Stat{})
	}
	if stat := b.files.Stat(id); sight != disk.Opened && sight != disk.Examined && sight != disk.Owned || stat.IsDir() || stat.Links < 2 {
		return signature
	}
	others := disk.StatOf(b.files.Path(id)).Links - 1 // an edge may have made or lost one just now
	for _, alias := range b.aliasesOf(id) {
		if !slices.ContainsFunc(b.makersOf(alias), func(m *task) bool { return b.dependsOn(t, m) }) {
			others--
		}
	}
	return signature + disk.Signature(others)
}

// looksBeyondBytes returns the further looks of a script at a generated file. They have what is the same in every clean build, and what an archive keeps.
func (b *build) looksBeyondBytes(t *task, id disk.ID) []state.Look {
	looks := []state.Look{{File: id, Sight: disk.Owned, Signature: b.sign(t, id, disk.Owned)}}
	if !b.files.Stat(id).IsRegular() { // or else see isDated
		looks = append(looks, state.Look{File: id, Sight: disk.Backdated, Signature: b.sign(t, id, disk.Backdated)})
	}
	return looks
}

// isMarked reports whether a file has an owner or an attribute that a new one would not get.
func (b *build) isMarked(id disk.ID) bool {
	stat := b.files.Stat(id)
	return stat.IsRegular() && (int(stat.User) != os.Geteuid() && stat.User != b.files.Stat(b.dir).User || disk.HasGivenAttributes(b.files.Path(id)))
}

// hasMarked reports whether t has left another edge's file so, with its bytes as they were. No Write tells of that, so it has a look too.
func (t *task) hasMarked(id disk.ID) bool {
	w := t.record.Write(id)
	return w != nil && w.Before == w.After && hasFound(t, id)
}

func isBeyondBytes(look state.Look) bool {
	return look.Sight == disk.Owned || look.Sight == disk.Backdated
}

// holdsBeyondBytes judges such a look. It forgives a file that an edge after t has changed, and a directory that has got the clock's time, as from a new entry.
func (b *build) holdsBeyondBytes(t *task, look state.Look) bool {
	now := b.sign(t, look.File, look.Sight)
	return now == look.Signature || now == disk.Absent || slices.ContainsFunc(b.makersOf(look.File), func(m *task) bool {
		w := m.record.Write(look.File)
		return w != nil && b.dependsOn(m, t) && w.After == b.files.Sign(look.File, disk.Bytes)
	})
}

// aliasesOf returns the further names that edges have given to a file.
func (b *build) aliasesOf(id disk.ID) []disk.ID {
	stat := b.files.Stat(id)
	if stat.IsDir() || stat.Links < 2 {
		return nil
	}
	if !b.hasAliases {
		b.hasAliases = true
		for made := range b.makers {
			if its := b.files.Stat(made); !its.IsDir() && its.Links > 1 {
				b.noteAlias(its.Inode, made)
			}
		}
	}
	return slices.DeleteFunc(slices.Clone(b.aliases[stat.Inode]), func(alias disk.ID) bool {
		return alias == id || disk.StatOf(b.files.Path(alias)).Inode != stat.Inode
	})
}

// linkedSources returns the sources to which edges have made a file a hard link.
func (b *build) linkedSources(id disk.ID) []disk.ID {
	for _, m := range b.makersOf(id) {
		if m.record == nil || m.linksKnown {
			continue
		}
		m.linksKnown = true
		for _, look := range m.record.Found {
			if stat := b.files.Stat(look.File); stat.IsRegular() && stat.Links > 1 && len(b.makersOf(look.File)) == 0 {
				b.linked[stat.Inode] = append(b.linked[stat.Inode], look.File)
			}
		}
	}
	inode := b.files.Stat(id).Inode
	return slices.DeleteFunc(slices.Clone(b.linked[inode]), func(source disk.ID) bool { return source == id || b.files.Stat(source).Inode != inode })
}

func (b *build) noteAlias(inode uint64, alias disk.ID) {
	if !slices.Contains(b.aliases[inode], alias) {
		b.aliases[inode] = append(b.aliases[inode], alias)
	}
}

// hasOwnTime reports whether a directory would keep its time through a clean build, and whatever else runs on this machine.
// Bash asks about $OLDPWD as it starts, whatever its work is.
func (b *build) hasOwnTime(dir disk.ID) bool {
	if dir == b.files.Resolve(disk.Root, os.Getenv("OLDPWD"), true, nil) && !b.inProject(dir) {
		return false
	}
	return !b.written[dir] && !b.isScratch(dir) && !b.files.Within(b.dir, dir) && !isShared(b.files.Path(dir))
}

// isShared reports whether a directory is one in which all programs' files come and go.
func isShared(dir string) bool {
	return slices.Contains([]string{"/tmp", "/var/tmp", "/dev/shm", os.TempDir()}, dir)
}

// onlyCompiles reports whether programs are a compiler and its helpers, which ask about a directory only to learn that it is one.
func onlyCompiles(programs []string) bool {
	return slices.ContainsFunc(programs, command.IsDriver) && !slices.ContainsFunc(programs, func(program string) bool { return !predict.IsHelper(program) })
}
