package offline

// This file gives the sources their times for a trial.

import (
	"bytes"
	"debug/elf"
	"os"
	"path/filepath"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/quarrylabs/quarry/internal/step"
)

// An order gives each source a time in the year after stagedTime. The sources of known age keep their real order among
// themselves. All others come before those by a hash of their paths, or in the opposite order after them. So any two
// sources whose order is not known are seen both ways. The zero order leaves them level.
type order struct {
	direction int64
	shift     int64 // into the future
	isFlat    bool  // only the products differ from the level ones
	prompts   bool  // and a few that are newer: see prompt
}

var forward, backward = order{direction: 1}, order{direction: -1}

const (
	places    = 1 << 22  // for the sources that go by a hash
	mostRanks = 1 << 17  // more than a variable can hold
	gap       = 2 * tick // CMake takes times that are closer for equal, and zip has no others
	day       = 24 * 60 * 60 * tick

	oldestTime = stagedTime - day
)

// shifted returns the same order, with another year, month, day, hour, minute and second for each source.
func (o order) shifted() order {
	o.shift = 400*day + 3722*tick
	return o
}

// timeOf takes the source's rank, which is unrecorded if its age is not known. One that the command writes lies at an
// end, since it may be compared with several others at once.
func (o order) timeOf(path Path, rank int64, isWritten bool) int64 {
	place := int64(xxhash.Sum64String(string(path)) % (places / 2))
	if !isWritten {
		place += places / 2
	}
	place = places/2 + o.direction*(place-places/2)
	switch {
	case rank == edited:
		place += places + mostRanks
	case rank != unrecorded:
		place = places + rank
	case o.direction < 0:
		place += 2*places + mostRanks
	}
	return stagedTime + o.shift + (1+place)*gap
}

// isLevel reports whether the command found a file or directory with the sources' time.
func (t *trial) isLevel(path Path) bool {
	was, existed := t.start[path]
	return existed && (was.kind.IsRegular() || was.kind.IsDir()) && step.Within(string(path), step.DefaultDir) &&
		(was.info == nil || was.info.ModTime().UnixNano() == stagedTime)
}

// isSource counts a copy that has kept the time of a source as one.
func (t *trial) isSource(path Path) bool {
	return t.isLevel(path) && (!t.isUndated || !step.Within(string(path), t.dir))
}

// sources returns those whose times the command may have seen. To set a file's time copies it, so the others keep theirs.
func (t *trial) sources() (paths []Path) {
	for path := range t.start {
		if t.looks.maySeeTime(path) && t.isSource(path) {
			paths = append(paths, path)
		}
	}
	return paths
}

// ranks returns those of the sources whose age is known.
//
// An edited source is newer than all that are recorded. But the record may be out of date: make may have run on the
// disk, and an edit may have been taken back since. So edited sources and empty ones, which as stamps come out the same
// at any time, have no rank until trustRecord has ruled that out.
func (t *trial) ranks() map[Path]int64 {
	ranks, named := map[Path]int64{}, t.shipped.files(everything)
	for _, path := range t.sources() {
		if !t.start[path].kind.IsRegular() || !named[path] && !t.looks.unknown && !t.looks.ranMake() {
			continue
		}
		rank := t.record.rankOf(path)
		if info, _ := peek(path); rank != unrecorded && (t.trustsRecord || rank != edited && info != nil && info.Size() > 0) {
			ranks[path] = rank
		}
	}
	for path := range t.shipped.files(func(target Path) bool { return t.shipped[target].isMarked }) {
		if ranks[path] <= unrecorded {
			ranks[path] = mostRanks - 1
		}
	}
	return ranks
}

// trustRecord comes in place of a refusal. It reports whether the record says more than it has been taken for, which
// it does if nothing that the command makes has changed since.
func (t *trial) trustRecord(replaced []Path) (bool, error) {
	if err := t.undo(); err != nil || t.trustsRecord {
		return false, err
	}
	before := len(t.ranks())
	t.trustsRecord = !slices.ContainsFunc(replaced, func(path Path) bool { return t.record.rankOf(path) <= unrecorded })
	for target := range t.shipped {
		t.trustsRecord = t.trustsRecord && (t.record.rankOf(target) != edited || t.fixed[target])
	}
	return len(t.ranks()) > before, nil
}

func (t *trial) timesUnder(o order) map[Path]int64 {
	times := map[Path]int64{}
	if o == (order{}) {
		for path := range t.start { // an earlier attempt may have given built files their times too
			if t.looks.statted[path] && t.isLevel(path) || t.looks.unknown && t.isSource(path) {
				times[path] = stagedTime
			}
		}
		return times
	}
	ranks := t.ranks()
	for _, path := range t.sources() {
		_, isWritten := t.first.left[path]
		if times[path] = o.timeOf(path, ranks[path], isWritten); t.fixed[path] {
			times[path] = oldestTime
		} else if o.isFlat {
			times[path] = stagedTime
		}
	}
	if o.prompts {
		for _, source := range t.toPrompt(ranks) {
			if times[source] == stagedTime {
				times[source] += gap
			}
		}
	}
	t.shipped.keepUpToDate(times, func(target Path) bool {
		return !t.fixed[target] && (t.shipped[target].isMarked || o.isFlat && t.isRanked(target, ranks))
	})
	return times
}

// isRanked reports whether the ages of a target and of its sources are known.
func (t *trial) isRanked(target Path, ranks map[Path]int64) bool {
	return ranks[target] != unrecorded && !slices.ContainsFunc(t.shipped[target].sources, func(source string) bool {
		return ranks[Path(source)] == unrecorded && t.looks.maySeeTime(Path(source)) && t.start[Path(source)].kind.IsRegular()
	})
}

// toPrompt returns the first source of each target of which nothing is known yet, unless that is made too.
func (t *trial) toPrompt(ranks map[Path]int64) (sources []Path) {
	for target, s := range t.shipped {
		if first := Path(s.sources[0]); !t.fixed[target] && !t.isRanked(target, ranks) && t.isSource(first) &&
			t.shipped[first].sources == nil {
			sources = append(sources, first)
		}
	}
	return sources
}

// learn looks at the sources that a run has written, and the level run has not. A compiler's product becomes the oldest,
// so that it is always made again. So does what has come out the same beside it, which may be its stamp. A source with
// other bytes may be outdated or else edited by hand: learn returns those.
func (t *trial) learn(level, r *run) (replaced []Path) {
	var products, unchanged []Path
	for path, now := range r.left {
		before, wasChanged := level.left[path]
		switch isRewritten := t.isSource(path) && t.start[path].kind.IsRegular() && !wasChanged; {
		case isByProduct(path):
		case before.isCopy && !now.isCopy && before.state != now.state && !t.isProduct(path, string(path)) &&
			!t.isCopyOfRewritten(before, r):
			replaced = append(replaced, path)
		case !isRewritten:
		case now.isCopy && t.dir != "" && step.Within(string(path), t.dir): // one copy lies over another
		case t.isOutdated[path]:
		case t.isProduct(path, moved(string(path), t.originals)):
			products = append(products, path, Path(filepath.Dir(string(path)))) // which may be the rule's target
		case now.state == t.originalState(path):
			unchanged = append(unchanged, path)
		default:
			replaced = append(replaced, path)
		}
	}
	if len(products) > 0 {
		for _, path := range slices.Concat(products, unchanged) {
			t.fixed[path] = true
		}
	}
	return replaced
}

// findOutdated takes a run in which the sources of unknown age were the oldest, and so have set off no rule. If it has
// written only sources that are as they were recorded, make would write those on the user's disk too,
// provided that the other order writes them as well.
func (t *trial) findOutdated(level, r, other *run) {
	t.isOutdated = map[Path]bool{}
	for path := range r.left {
		_, wasChanged := level.left[path]
		if wasChanged || !t.isSource(path) || !t.start[path].kind.IsRegular() || isByProduct(path) ||
			t.isProduct(path, moved(string(path), t.originals)) {
			continue
		} else if t.record.rankOf(path) <= unrecorded || r.times[path] != 0 && r.ranks[path] == unrecorded {
			clear(t.isOutdated)
			return
		}
		if _, inBoth := other.left[path]; inBoth {
			t.isOutdated[path] = true
		}
	}
}

// isCopyOfRewritten reports whether the level run has left a copy of a source that another run has written anew.
func (t *trial) isCopyOfRewritten(left remnant, r *run) bool {
	for path := range r.left {
		if t.isSource(path) && t.originalState(path) == left.state {
			return true
		}
	}
	return false
}

// isCompiled reports whether a file has the name of one that compilers and archivers write.
func isCompiled(name string) bool {
	return slices.Contains([]string{".o", ".lo", ".obj", ".class", ".gch", ".a", ".la", ".so", ".jar"}, filepath.Ext(name))
}

// isProduct reports whether a path cannot be the user's own work. file has its bytes.
func (t *trial) isProduct(path Path, file string) bool {
	isOutput := func(output string) bool { return step.Within(string(path), output) }
	if t.remade[path] || isCompiled(string(path)) || slices.ContainsFunc(t.outputs, isOutput) {
		return true
	}
	return isProgram(file) && !t.isEditedAlone(path)
}

// isEditedAlone reports whether a program has changed since the record, while all that it may be made from is as
// recorded. No run of make explains that.
func (t *trial) isEditedAlone(program Path) bool {
	return t.record.rankOf(program) == edited && !slices.ContainsFunc(t.sources(), func(path Path) bool {
		return t.start[path].kind.IsRegular() && path != program && t.record.rankOf(path) <= unrecorded
	})
}

func isProgram(file string) bool {
	data, _ := os.ReadFile(file) // what cannot be read may be anything
	return bytes.HasPrefix(data, []byte(elf.ELFMAG))
}
