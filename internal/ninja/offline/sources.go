package offline

// This file gives the sources their times for a trial.

import (
	"bytes"
	"cmp"
	"debug/elf"
	"os"
	"path/filepath"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/quarrylabs/quarry/internal/step"
)

// An order gives each source a time in the half year after stagedTime, by a hash of its path.
// The zero order leaves them level.
type order struct {
	direction int64
	shift     int64 // into the future
	isFlat    bool  // only the products differ from the level ones
	prompts   bool  // and a few that are newer: see prompt
}

var forward, backward = order{direction: 1}, order{direction: -1}

const (
	places = 1 << 23
	gap    = 2 * tick // CMake takes times that are closer for equal, and zip has no others
	day    = 24 * 60 * 60 * tick

	oldestTime, newestTime = stagedTime - day, stagedTime + 1000*day
)

// shifted returns the same order, with another year, month, day, hour, minute and second for each source.
func (o order) shifted() order {
	o.shift = 400*day + 3722*tick
	return o
}

func (o order) timeOf(path Path) int64 {
	place := int64(xxhash.Sum64String(string(path))%places) - places/2
	return stagedTime + o.shift + (places/2+1+o.direction*place)*gap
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

func (t *trial) timesUnder(o order) map[Path]int64 {
	times, leaders := map[Path]int64{}, t.shipped.leaders()
	for _, path := range t.sources() {
		if fixed, isFixed := t.fixed[path]; o == (order{}) || o.isFlat && fixed != oldestTime {
			times[path] = stagedTime
		} else if isFixed {
			times[path] = fixed
		} else {
			times[path] = o.timeOf(cmp.Or(leaders[path], path))
		}
	}
	if o == (order{}) { // an earlier attempt may have given built files their times
		for path := range t.looks.statted {
			if t.isLevel(path) {
				times[path] = stagedTime
			}
		}
		return times
	}
	var newer []Path
	if o.prompts {
		newer = t.toPrompt()
	}
	for _, s := range t.shipped {
		if s.isOutdated {
			newer = append(newer, Path(s.sources[0]))
		}
	}
	slices.Sort(newer)
	for _, source := range slices.Compact(newer) {
		if times[source] != 0 {
			times[source] += gap
		}
	}
	t.shipped.keepUpToDate(times)
	return times
}

// toPrompt returns the first source of each target of which nothing is known yet, unless that is made too.
func (t *trial) toPrompt() (sources []Path) {
	for target, s := range t.shipped {
		_, isFixed := t.fixed[target]
		if first := Path(s.sources[0]); !isFixed && !s.isMarked && !s.isOutdated && t.isSource(first) &&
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
			!t.isCopyOfOutdated(path, before):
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
			t.fix(path, oldestTime)
		}
	}
	return replaced
}

// isCopyOfOutdated takes what the level run has left at a path.
func (t *trial) isCopyOfOutdated(path Path, left remnant) bool {
	for target := range t.isOutdated {
		if filepath.Base(string(target)) == filepath.Base(string(path)) && t.originalState(target) == left.state {
			return true
		}
	}
	return false
}

// fix gives a source one place for good.
func (t *trial) fix(path Path, time int64) {
	if _, isFixed := t.fixed[path]; !isFixed {
		t.fixed[path] = time
	}
}

// trustShipments follows a failure, which may be that of a rule whose tool is absent. A mark then outweighs even the
// prerequisites that it does not cover.
func (t *trial) trustShipments() {
	for target, s := range t.shipped {
		if s.isTrusted {
			t.fix(target, newestTime)
		}
	}
}

// productEndings are those of the files that compilers and archivers write.
var productEndings = []string{".o", ".lo", ".obj", ".class", ".gch", ".a", ".la", ".so", ".jar", ".d", ".dep", ".depend"}

// isProduct reports whether a path cannot be the user's own work. file has its bytes.
func (t *trial) isProduct(path Path, file string) bool {
	isOutput := func(output string) bool { return step.Within(string(path), output) }
	if t.remade[path] || slices.Contains(productEndings, filepath.Ext(string(path))) ||
		slices.ContainsFunc(t.outputs, isOutput) {
		return true
	}
	data, _ := os.ReadFile(file) // what cannot be read may be anything
	return bytes.HasPrefix(data, []byte(elf.ELFMAG))
}
