package offline

// This file prepares the sources for CMake or Meson as for an edge, and looks afterwards at what they did.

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
	"time"

	"github.com/quarrylabs/quarry/internal/ninja/skim"
	"github.com/quarrylabs/quarry/internal/step"
)

// WatchVerb is the argument with which a generator has the program call Watch.
const WatchVerb = "--watch-links"

// watchedFile has the watching from then until the translation.
const watchedFile = temp + "/.quarry-links"

type watching struct {
	Links  strayLinks
	Times  []int64 // that sources were given
	Doubts doubts
	// Makefiles has the targets in doubt of each that is watched. To read it moves its time of access.
	Makefiles map[Path][]string
}

// Watch comes before the commands that configure.
func Watch() error {
	if !InStep() || lookAt(watchedFile) != nil {
		return nil
	}
	found, err := takeSurvey([]string{step.DefaultDir}, func(Path) bool { return false })
	if err != nil {
		return err
	}
	w := watching{Links: found.strayLinks(nil)}
	if signs := skim.Configuring(found.scripts(), step.DefaultDir); signs.Compares || signs.Copies {
		if found, err = takeSurvey([]string{step.DefaultDir}, everything); err != nil {
			return err
		}
		past := history{}
		for path, seen := range found {
			if seen.info.ModTime().UnixNano() != stagedTime {
				past[path] = Change{Path: path}
			}
		}
		sources, err := (&products{found: found, signs: signs, isDeaf: true}).age(past)
		if err != nil {
			return err
		}
		if advice := sources.doubts.advice(); advice != "" { // the tool may fail before the translation can say it
			fmt.Fprintln(os.Stderr, "quarry:", advice)
		}
		w.Times, w.Doubts = slices.Compact(slices.Sorted(maps.Values(sources.times))), sources.doubts
		if err := w.watchMakefiles(signs, past); err != nil {
			return err
		}
	}
	file, err := os.Create(watchedFile)
	if err != nil {
		return err
	}
	return errors.Join(w.Links.watch(), gob.NewEncoder(file).Encode(w), file.Close())
}

// watchMakefiles leaves out those whose times would not tell.
func (w *watching) watchMakefiles(signs *skim.Signs, past history) (err error) {
	w.Makefiles = map[Path][]string{}
	for target := range w.Doubts.Sources {
		if recipe := signs.RecipeOf(target); recipe != nil && past.hasSourcesTime(Path(recipe.Makefile)) {
			w.Makefiles[Path(recipe.Makefile)] = append(w.Makefiles[Path(recipe.Makefile)], target)
		}
	}
	maps.DeleteFunc(w.Makefiles, func(file Path, _ []string) bool {
		name, dir := string(file), lookAt(filepath.Dir(string(file)))
		info := lookAt(name)
		if info == nil || !info.Mode().IsRegular() {
			return true
		}
		// It is made anew, since the times of an input never move.
		err = errors.Join(err, rewrite(name, info.Mode()), os.Chtimes(filepath.Dir(name), time.Time{}, dir.ModTime()))
		reset := func() { err = errors.Join(err, os.Chtimes(name, time.Unix(0, stagedTime), info.ModTime())) }
		reset()
		defer reset()
		_, unread := os.ReadFile(name)
		return unread != nil || !wasUsed(file)
	})
	return err
}

// scripts reads them unseen. The builder sees the tool read those that matter.
func (s survey) scripts() map[string]string {
	texts := map[string]string{}
	for path, seen := range s {
		name := string(path)
		if !seen.kind.IsRegular() || !skim.Configures(name) || isAtOrBelow(name, s.isUsersBuild(nil)) {
			continue
		}
		text, _ := readUnseen(path) // what cannot be read here, the tool cannot read either
		texts[name] = string(text)
	}
	return texts
}

func readWatching() (w watching, _ error) {
	data, err := os.ReadFile(watchedFile)
	if err == nil {
		err = gob.NewDecoder(bytes.NewReader(data)).Decode(&w)
	}
	return w, err
}

// LevelSources gives the sources their one time again, if the generator has called Watch.
func LevelSources() error {
	w, err := readWatching()
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for file, targets := range w.Makefiles {
		if lookAt(string(file)) != nil && !wasUsed(file) { // so the tool itself has written them, if anything has
			maps.DeleteFunc(w.Doubts.Sources, func(target string, _ []string) bool { return slices.Contains(targets, target) })
		}
	}
	return errors.Join(err, w.Doubts.check(), level(w.Times, func(Path) bool { return false }))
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
