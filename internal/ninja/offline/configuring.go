package offline

// This file looks at what CMake or Meson did while it configured.

import (
	"bytes"
	"encoding/gob"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/quarrylabs/quarry/internal/lazy"
	"github.com/quarrylabs/quarry/internal/ninja/skim"
	"github.com/quarrylabs/quarry/internal/step"
)

// WatchVerb is the argument with which a generator has the program call Watch.
const WatchVerb = "--watch-links"

const (
	// watchedFile has the watching from then until the translation.
	watchedFile = temp + "/.quarry-links"
	// savedOriginals has the sources of a generator's trial. It is among the caches, which a trial leaves alone.
	savedOriginals = CachesDir + "/.quarry-originals"

	// SpareInput of a generator has the project once more, so that a trial can undo a change to a source.
	SpareInput = ".quarry-spare"
	spareDir   = step.DefaultDir + "/" + SpareInput
)

type watching struct {
	Links strayLinks
	Paths []Path // all that there were
}

// Watch comes before the commands that configure.
func Watch() error {
	if !InStep() || lookAt(watchedFile) != nil {
		return nil
	}
	file, err := os.Create(watchedFile)
	if err != nil {
		return err
	}
	defer file.Close()
	found, err := takeSurvey(writable, func(Path) bool { return false })
	if err != nil {
		return err
	}
	w := watching{found.strayLinks(nil), slices.Collect(maps.Keys(found))}
	return errors.Join(w.Links.watch(), gob.NewEncoder(file).Encode(w), file.Close())
}

func readWatching() (w watching, _ error) {
	data, err := os.ReadFile(watchedFile)
	if err == nil {
		err = gob.NewDecoder(bytes.NewReader(data)).Decode(&w)
	}
	return w, err
}

// configures captures the part of a generator's script from the call of Watch to that of the translation.
var configures = lazy.Regexp("sh\x00-[a-z]*c\x00(?s:.*?)" +
	`(\S*quarry (?:` + WatchVerb + `|meson )(?s:.*?))\s*(?:;|&&|\n)\s*\S*quarry ninja `)

// TryConfiguring comes before the translation. If the commands since Watch may have gone by the sources' times, it puts
// them on trial. Every configuration asks for the status of many sources, so that alone is not reason enough.
func TryConfiguring() error {
	w, err := readWatching()
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	now, err := takeSurvey(writable, everything)
	if err != nil {
		return err
	}
	t := &trial{originals: savedOriginals, start: survey{}}
	began := changeTime(now[watchedFile].info)
	for _, path := range w.Paths {
		seen, isKept := now[path]
		if isKept {
			t.start[path] = seen
		}
		if step.Within(string(path), step.DefaultDir) &&
			(!isKept || seen.kind.IsRegular() && changeTime(seen.info) >= began) {
			t.edited = append(t.edited, path)
		}
	}
	if t.looks.update(); !t.mayHaveCompared() || !t.mayHaveAsked() && !t.mayHaveSkippedCopy(now) {
		return nil
	}
	arguments, err := firstArguments()
	if err != nil {
		return err
	}
	script := configures().FindSubmatch(arguments)
	if script == nil {
		return fmt.Errorf("the generator may go by the times of sources, so Quarry must configure again; "+
			`give it the command "sh -ec './quarry %s; COMMANDS; ./quarry ninja ...'"`, WatchVerb)
	}
	if beginsUnchanged().Match(arguments) && lookAt(spareDir) != nil {
		if err := t.takeSpares(); err != nil {
			return err
		}
	}
	return t.configureAgain(string(script[1]))
}

// beginsUnchanged matches the command of a generator that changes no source's bytes before Watch.
var beginsUnchanged = lazy.Regexp("sh\x00-[a-z]*c\x00" +
	`(touch [\w./ -]+; *)*\./quarry (` + WatchVerb + `|meson )`)

// takeSpares finds the originals of the edited sources.
func (t *trial) takeSpares() (err error) {
	t.edited = slices.DeleteFunc(t.edited, func(path Path) bool {
		inProject, found := strings.CutPrefix(string(path), ProjectDir+"/")
		if !found {
			return false
		}
		spare := spareDir + "/" + inProject
		info := lookAt(spare)
		if info != nil {
			t.start[path] = sight{info.Mode().Type(), info}
			err = errors.Join(err, restore(moved(string(path), t.originals), spare))
		}
		return info != nil
	})
	return err
}

// mayHaveAsked reports whether a program has run whose work is to compare times, or one of the project's own, or a
// script that may compare them. Most projects run checks, so those count only if they have asked about a source.
func (t *trial) mayHaveAsked() bool {
	isProjects := func(program Path) bool {
		name := string(program)
		_, isInput := t.start[program]
		return (!isInput || step.Within(name, ProjectDir)) && !toolsOwn().MatchString(name) && isProgram(name)
	}
	isSourceFile := func(path Path) bool { return t.isSource(path) && t.start[path].kind.IsRegular() }
	if t.looks.ranMake() || t.looks.programs["rsync"] || slices.ContainsFunc(t.looks.own, isProjects) ||
		slices.ContainsFunc(t.looks.probed, isSourceFile) {
		return true
	}
	for path := range t.start {
		name := string(path)
		isScript := filepath.Base(name) == "CMakeLists.txt" || slices.Contains(scriptEndings, filepath.Ext(name))
		if t.looks.unknown && skim.IsMakefile(name) ||
			(t.looks.unknown || t.looks.opened[path]) && isScript && t.isSource(path) && skim.MayCompare(name) {
			return true
		}
	}
	return false
}

var scriptEndings = []string{"", ".cmake", ".build", ".sh", ".bash", ".py", ".pl", ".rb", ".lua", ".js"}

// mayHaveSkippedCopy is for CMake's file(COPY), which leaves a destination alone that has the time of its source. It
// has then asked for the status of that source, and not read it.
func (t *trial) mayHaveSkippedCopy(now survey) bool {
	copies := map[string]bool{} // by last name
	for path, seen := range now {
		if _, existed := t.start[path]; !existed && seen.kind.IsRegular() && seen.info.ModTime().UnixNano() == stagedTime {
			copies[filepath.Base(string(path))] = true
		}
	}
	return slices.ContainsFunc(t.sources(), func(path Path) bool {
		return t.start[path].kind.IsRegular() && !t.looks.opened[path] && copies[filepath.Base(string(path))]
	})
}

// checkEdits fails unless the edited sources can stand in for their originals: another run must leave them as they
// are, and must leave the same other files, but for those that vary anyway.
func (t *trial) checkEdits(level *run) error {
	if len(t.edited) == 0 {
		return nil
	}
	contents := func() (all []string) {
		for _, path := range t.edited {
			all = append(all, contentOf(path))
		}
		return all
	}
	edited := contents()
	second, err := t.runUnder(order{})
	if err != nil {
		return err
	}
	isAlike := second.failure == nil && slices.Equal(contents(), edited)
	differing := slices.DeleteFunc(t.differences(level, second), func(path Path) bool {
		return slices.Contains(t.edited, path)
	})
	if isAlike && len(differing) > 0 {
		third, err := t.runUnder(order{})
		if err != nil {
			return err
		}
		isAlike = !slices.ContainsFunc(differing, func(path Path) bool { return t.agree(second, third, path) })
	}
	if isAlike {
		for _, path := range t.edited { // so that they count as the level run's work
			if left, wasChanged := second.left[path]; wasChanged {
				level.left[path] = left
			}
		}
		return nil
	}
	return fmt.Errorf("the generator may go by the times of sources, so Quarry must configure again, but it changes %s "+
		`in a way that it cannot repeat. Make that change in the project, or `+
		`before "./quarry %s" in the generator's command. `+
		`Or add %q: "./" to the generator's inputs`, someOf(t.edited), WatchVerb, SpareInput)
}

// configureAgain ends with level sources, and level copies of them.
func (t *trial) configureAgain(script string) error {
	hadCaches, umask := lookAt(CachesDir) != nil, syscall.Umask(0)
	syscall.Umask(umask)
	t.attempt = func(a attempt) (survey, error) {
		for path := range a.times {
			if saved := moved(string(path), t.originals); lookAt(saved) == nil && hasStagedTime(path) {
				if err := restore(saved, string(path)); err != nil {
					return nil, err
				}
			}
		}
		if err := a.begin(); err != nil {
			return nil, err
		}
		before, err := surveyBefore(everything)
		if err != nil {
			return nil, err
		}
		return before, Run{Umask: umask, output: a.output}.execute([]string{"sh", "-ec", script})
	}
	if _, err := t.follow(&run{attempt: firstAttempt(), before: t.start}); err != nil {
		return err
	} else if err := os.RemoveAll(t.originals); err != nil {
		return err
	} else if !hadCaches {
		_ = os.Remove(CachesDir) // it stays if the commands have put something there
	}
	given := t.last.givenTimes()
	found, err := takeSurvey(writable, everything)
	for path, seen := range found {
		if modified := seen.info.ModTime().UnixNano(); modified != stagedTime && given[modified] {
			err = errors.Join(err, setTime(path, stagedTime))
		}
	}
	return err
}

func hasStagedTime(path Path) bool {
	info, err := peek(path)
	return err == nil && info.ModTime().UnixNano() == stagedTime
}

// CheckLinks ends what Watch has begun, if the generator called that. It returns a link that was used, or "".
func (p *Plan) CheckLinks() (Path, error) {
	w, err := readWatching()
	if errors.Is(err, fs.ErrNotExist) {
		return "", nil
	} else if err != nil {
		return "", err
	}
	p.Watched = true
	return w.Links.used(), os.Remove(watchedFile)
}
