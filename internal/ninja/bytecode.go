package ninja

// Python's bytecode is a cache, which no edge makes. In a build directory it is an old file all the same, if Python
// would take it for that of a module which has changed.

import (
	"strings"

	"github.com/quarrylabs/quarry/internal/ninja/disk"
	"github.com/quarrylabs/quarry/internal/ninja/verdict"
)

// isOldBytecode reports whether a file is Python's cache of a module that has changed since. Python goes by the
// module's time in seconds, and so is sure to notice only if that is the clock's, and later than the cache's.
func (b *build) isOldBytecode(id disk.ID) bool {
	dir, cache := b.files.Parent(id), b.files.Stat(id)
	if b.files.Name(dir) != bytecodeDir {
		return false
	}
	name, _, _ := strings.Cut(b.files.Name(id), ".")
	entry := b.files.Child(b.files.Parent(dir), name+".py")
	module := b.statOf(b.files.Path(entry))
	noticed := module.Modified/1e9 > cache.Modified/1e9 && module.Modified <= module.Changed
	return max(module.Changed, b.files.Stat(entry).Changed) > cache.Modified && !noticed
}

// oldBytecode returns what an attempt has read and trusted.
func (b *build) oldBytecode(a *attempt) (names []string) {
	for id, seen := range b.identify(a.seen) {
		if seen.Opened && !seen.Changed && seen.First.IsRegular() && b.isScratch(id) && b.isOldBytecode(id) {
			names = append(names, b.files.Path(id))
		}
	}
	return names
}

// doubtBytecode takes an attempt that went without the old bytecode which its command uses.
func (b *build) doubtBytecode(a *attempt, hidden []string) {
	for _, name := range hidden {
		a.met.raise(b.usesOld(verdict.Changed, b.files.Below(disk.Root, name)))
		if a.seen.Files[name] == nil && a.obstacle == "" { // it does not import the module, but packs what it finds
			a.obstacle = "it needs " + name + " as a clean build would have it"
		}
	}
}
