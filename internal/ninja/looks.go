package ninja

// This file says how much of a file counts for an edge on this machine that has looked at it.

import (
	"os"
	"slices"

	"github.com/quarrylabs/quarry/internal/ninja/command"
	"github.com/quarrylabs/quarry/internal/ninja/disk"
	"github.com/quarrylabs/quarry/internal/ninja/predict"
)

// sign adds to a source's signature the number of names that it has when a clean build comes to t.
func (b *build) sign(t *task, id disk.ID, sight disk.Sight) disk.Signature {
	signature, stat := b.files.Sign(id, sight), b.files.Stat(id)
	if sight != disk.Opened && sight != disk.Examined || stat.IsDir() || stat.Links < 2 {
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
