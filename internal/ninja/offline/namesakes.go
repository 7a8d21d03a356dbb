package offline

// This file is for CMake's file(COPY) and for rsync, which skip a copy if its destination has the source's time.
// Of two sources that are copied to one place, the second would be lost. So those of one name get times of their own.

import (
	"io/fs"
	"maps"
	"path/filepath"
	"slices"

	"github.com/quarrylabs/quarry/internal/ninja/skim"
	"github.com/quarrylabs/quarry/internal/step"
)

// spread leaves out what make may work on, since that would go by these times too.
func (p *products) spread(past history, times map[Path]int64) {
	byName, mayBeAny := map[string]int{}, false
	for path, seen := range p.found { // a link may lead anywhere
		mayBeAny = mayBeAny || seen.kind == fs.ModeSymlink && p.signs.MayCopy(string(path))
	}
	var files []Path
	for _, file := range slices.Sorted(maps.Keys(p.found)) {
		name := string(file)
		if !p.found[file].kind.IsRegular() || !past.hasSourcesTime(file) || times[file] != 0 {
			continue
		}
		isCopy := past[file].Path != "" || p.buildDir != "" && step.Within(name, p.buildDir)
		if (isCopy || (mayBeAny || p.signs.MayCopy(name)) && !isAtOrBelow(name, p.found.isUsersBuild(past))) &&
			!p.isMakes(name) && !p.signs.MayAskAbout(name) {
			files = append(files, file)
			byName[filepath.Base(name)]++
		}
	}
	for i, file := range files {
		if byName[filepath.Base(string(file))] > 1 || p.signs.Renames(string(file)) {
			times[file] = stagedTime + int64(i+1)*2*tick
		}
	}
}

// isMakes reports whether make may work on a file, or on a copy of its directory.
// A makefile at the top of the project does not count, since as a rule it only calls CMake.
func (p *products) isMakes(file string) bool {
	return p.signs.Builds && isAtOrBelow(filepath.Dir(file), func(dir string) bool {
		has := func(name string) bool { _, found := p.found[Path(dir+"/"+name)]; return found }
		return filepath.Dir(dir) != step.DefaultDir && (p.signs.MakesIn(dir) || has("Makefile.in") ||
			slices.ContainsFunc(skim.MakefileNames, has))
	})
}

// isUsersBuild tells a build directory that came with the sources. The builder does not see it look.
func (s survey) isUsersBuild(past history) func(dir string) bool {
	return func(dir string) bool {
		return isBuildDir(dir, func(file string) bool {
			_, found := s[Path(file)]
			return found && past[Path(file)].Path == ""
		})
	}
}

// level gives the sources' time to each path that has one of some others, unless it is spared.
func level(times []int64, isSpared func(Path) bool) error {
	if len(times) == 0 {
		return nil
	}
	slices.Sort(times)
	found, err := takeSurvey(writable, func(path Path) bool { return !isSpared(path) })
	for path, seen := range found {
		if err == nil && !isSpared(path) {
			if _, has := slices.BinarySearch(times, seen.info.ModTime().UnixNano()); has {
				err = setTime(path, stagedTime)
			}
		}
	}
	return err
}

// levelCopies follows an edge's command. Later edges find all sources level, and so must find their copies.
func (a *aging) levelCopies() error {
	spread := slices.DeleteFunc(slices.Collect(maps.Values(a.times)), func(time int64) bool { return time < stagedTime })
	return level(spread, a.has)
}
