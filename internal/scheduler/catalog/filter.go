package catalog

import (
	"hash/maphash"
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/wire"
)

// A Filter selects builds. Its zero value selects all.
type Filter struct {
	User, Target *string
	State        string
	Before       uint64 // if not 0, only those accepted at a lower index of the ledger
	Labels       []string
	Commit, File string // as in wire.BuildsRequest
}

// passes leaves the user and the index to the rows.
func (f *Filter) passes(build *wire.Build) bool {
	lacks := func(label string) bool { return !slices.Contains(build.GetLabels(), label) }
	fits := func(commit string) bool { return strings.HasPrefix(commit, f.Commit) }
	target := build.GetRequest().GetTarget()
	return (f.State == "" || build.State() == f.State) && !slices.ContainsFunc(f.Labels, lacks) &&
		(f.File == "" || f.File == string(build.GetSource().GetFile())) &&
		(f.Target == nil || target != nil && *f.Target == string(target)) &&
		(f.Commit == "" || slices.ContainsFunc(wire.CommitsOf(build.GetSource(), build.GetLabels()), fits))
}

// traits are a Bloom filter of what a build can be found by, so that a search reads few records that do not pass.
// With eight traits, about one in 400 does.
type traits [2]uint64

var seed = maphash.MakeSeed()

func (t *traits) add(kind byte, text string) {
	const bitsPerTrait, bitsPerPlace = 4, 7
	hash := maphash.String(seed, text) + uint64(kind)
	for range bitsPerTrait {
		t[hash>>6&1] |= 1 << (hash & 63)
		hash >>= bitsPerPlace
	}
}

func (t traits) include(other traits) bool { return other[0]&^t[0] == 0 && other[1]&^t[1] == 0 }

func (f *Filter) traits() (t traits) {
	for _, label := range f.Labels {
		t.add('l', label)
	}
	if len(f.Commit) >= wire.MinCommitDigits {
		t.add('c', f.Commit[:wire.MinCommitDigits])
	}
	if f.File != "" {
		t.add('f', f.File)
	}
	if f.Target != nil {
		t.add('t', *f.Target)
	}
	return t
}

func traitsOf(build *wire.Build) traits {
	own := Filter{Labels: build.GetLabels(), File: string(build.GetSource().GetFile())}
	if target := build.GetRequest().GetTarget(); target != nil {
		own.Target = new(string(target))
	}
	t := own.traits()
	for _, commit := range wire.CommitsOf(build.GetSource(), build.GetLabels()) {
		t.add('c', commit[:min(len(commit), wire.MinCommitDigits)])
	}
	return t
}
