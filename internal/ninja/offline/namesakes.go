package offline

// This file is for CMake's file(COPY) and for rsync, which skip a copy if its destination has the source's time.
// Of two sources that are copied to one place, the second would be lost. So those of one name get times of their own.

import (
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
)

// spread leaves out what make may work on, since that would go by these times too.
func (p *products) spread(past history, times map[Path]int64) {
	byName, mayBeAny := map[string][]Path{}, false
	for path, seen := range p.found { // a link may lead anywhere
		mayBeAny = mayBeAny || seen.kind == fs.ModeSymlink && p.signs.MayCopy(string(path))
	}
	for _, file := range slices.Sorted(maps.Keys(p.found)) {
		if name := string(file); p.found[file].kind.IsRegular() && past.hasSourcesTime(file) && times[file] == 0 &&
			(mayBeAny || p.signs.MayCopy(name) || past[file].Path != "") &&
			!p.isMakes(name) && !isAtOrBelow(name, p.found.isUsersBuild(past)) {
			byName[filepath.Base(name)] = append(byName[filepath.Base(name)], file)
		}
	}
	for _, files := range byName {
		for i := 0; len(files) > 1 && i < len(files); i++ {
			times[files[i]] = stagedTime + int64(i+1)*2*tick
		}
	}
}

// isMakes also counts a makefile that has yet to be written, or is written elsewhere.
func (p *products) isMakes(file string) bool {
	hasTemplate := func(dir string) bool { _, found := p.found[Path(dir+"/Makefile.in")]; return found }
	return p.signs.Builds && (p.signs.MakesIn(file) || isAtOrBelow(file, hasTemplate))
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
