package fakerepo

import (
	"maps"
	"math"
	"math/rand/v2"
)

const scatteredEdits = 100

// Version numbers a file's code and its comments. Both are 0 in the first commit.
type Version struct{ Code, Comment uint32 }

// Commit holds the version of each file that differs from the first commit, by index in Repo.Files.
// So nil is the first commit.
type Commit map[int]Version

// Edit changes one file. Edits of one file with different revisions give different bytes.
type Edit struct {
	File        int
	Revision    uint32
	CommentOnly bool
}

// With returns the commit that follows from c by some edits.
func (c Commit) With(edits ...Edit) Commit {
	next := make(Commit, len(c)+len(edits))
	maps.Copy(next, c)
	for _, edit := range edits {
		version := next[edit.File]
		if edit.CommentOnly {
			version.Comment = edit.Revision
		} else {
			version.Code = edit.Revision
		}
		next[edit.File] = version
	}
	return next
}

// Differences returns the files that have another version in another commit.
func (c Commit) Differences(other Commit) (files []int) {
	for file, version := range other {
		if c[file] != version {
			files = append(files, file)
		}
	}
	for file := range c {
		if _, edited := other[file]; !edited {
			files = append(files, file)
		}
	}
	return files
}

// First returns the index of the first file of a kind.
func (r *Repo) First(kind Kind) int { return r.byKind[kind][0] }

// History returns distinct commits with the mix of a working day: most touch a few sources, some only
// a comment, some a header, one in 50 a core header, and one in 20 a hundred sources all over the tree.
// Each is its own change on top of the trunk, and lands on the trunk lag commits later. So a lag of 1
// is a straight line.
func (r *Repo) History(count, lag int) []Commit { return r.HistoryOfPart(count, lag, 1) }

// HistoryOfPart is History for a repository that stands for a part, from 0 to 1, of a larger one. It gets that part
// of the edits, but every edit of the core, and every commit is still distinct.
func (r *Repo) HistoryOfPart(count, lag int, part float64) []Commit {
	commits, _ := r.HistoryAndTrunk(count, lag, part)
	return commits
}

// HistoryAndTrunk is HistoryOfPart, and also returns what the trunk is once each commit has landed.
func (r *Repo) HistoryAndTrunk(count, lag int, part float64) (commits, trunks []Commit) {
	random, landing := rand.New(rand.NewPCG(r.Seed, 2)), rand.New(rand.NewPCG(r.Seed, 7))
	commits, trunks = make([]Commit, count), make([]Commit, count)
	var base, trunk Commit
	for i := range commits {
		if i >= lag {
			base = trunks[i-lag]
		}
		var change []Edit
		edits, here := r.Change(random, i, uint32(i+1)), landing.Float64() < part
		for _, edit := range edits {
			if len(edits) > scatteredEdits {
				here = landing.Float64() < part
			}
			if kind := r.Files[edit.File].Kind; here || kind == CoreHeader || kind == RevisionFile {
				change = append(change, edit)
			}
		}
		trunk = trunk.With(change...)
		commits[i], trunks[i] = base.With(change...), trunk
	}
	return commits, trunks
}

// Change returns the edits of the ith change of a series with History's mix.
func (r *Repo) Change(random *rand.Rand, i int, revision uint32) []Edit {
	edits := r.SmallChange(random, revision)
	also := func(file int) { edits = append(edits, Edit{File: file, Revision: revision}) }
	switch percent := random.IntN(100); {
	case i%50 == 25:
		// Always the same header: two that landed together would rebuild everything once more.
		also(r.First(CoreHeader))
	case i%20 == 10:
		for range scatteredEdits {
			also(r.byKind[Source][random.IntN(len(r.byKind[Source]))])
		}
	case percent < 3:
		also(r.pick(random, AreaHeader))
	case percent < 5:
		also(r.pick(random, SchemaFile))
	case percent < 30:
		also(r.pick(random, ModuleHeader))
	}
	return edits
}

// SmallChange returns the edits of a change to a few sources.
func (r *Repo) SmallChange(random *rand.Rand, revision uint32) []Edit {
	return append(r.editSources(random, revision), Edit{File: r.First(RevisionFile), Revision: revision})
}

// Branches returns distinct commits that are each a few sources away from the first.
func (r *Repo) Branches(count int) []Commit {
	random := rand.New(rand.NewPCG(r.Seed, 3))
	commits := make([]Commit, count)
	for i := range commits {
		commits[i] = Commit(nil).With(r.editSources(random, uint32(i+1))...)
	}
	return commits
}

// editSources edits one to five neighbouring sources; 15 times in 100, only their comments.
func (r *Repo) editSources(random *rand.Rand, revision uint32) []Edit {
	sources := r.byKind[Source]
	first, commentOnly := skewed(random, len(sources)), random.IntN(100) < 15
	edits := make([]Edit, 1+random.IntN(5))
	for i := range edits {
		edits[i] = Edit{sources[(first+random.IntN(sourcesPerModule))%len(sources)], revision, commentOnly}
	}
	return edits
}

func (r *Repo) pick(random *rand.Rand, kind Kind) int {
	return r.byKind[kind][skewed(random, len(r.byKind[kind]))]
}

// skewed draws from [0, n), half of the time from the first 6%.
func skewed(random *rand.Rand, n int) int { return int(math.Pow(random.Float64(), 4) * float64(n)) }
