package offline

// This file keeps a result from resting on a guess at which of two sources is newer.

import (
	"bytes"
	"cmp"
	"debug/elf"
	"fmt"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/content"
)

// doubts are about the files among the sources that make is led to write again. On the user's disk, such a target may
// be outdated, or else edited by hand and newer. That matters only if it comes out differently.
type doubts struct {
	Sources map[string][]string // by target
	Digests map[string]content.Digest

	ignored   map[string]bool   // by git, and with no rule in sight: see listen
	unmakable map[string]string // the mark of each target whose tool is absent: see shipped.go
}

func newDoubts() doubts {
	return doubts{map[string][]string{}, map[string]content.Digest{}, map[string]bool{}, map[string]string{}}
}

// mayBeHandmade reports whether a target could be the user's own work. Compilers' files are not.
func (p *products) mayBeHandmade(file string) bool {
	if slices.Contains([]string{".d", ".dep", ".depend"}, path.Ext(file)) {
		return false
	}
	data, err := os.ReadFile(file)
	return err == nil && !bytes.HasPrefix(data, []byte(elf.ELFMAG)) &&
		(bytes.IndexByte(data, 0) < 0 || !p.isLeftOver(file))
}

// add passes over a target that make would write whatever the sources' times.
func (d doubts) add(target string, sources []string, past history) {
	isBuilt := func(file string) bool { return lookAt(file) == nil || !past.hasSourcesTime(Path(file)) }
	if slices.ContainsFunc(sources, isBuilt) {
		return
	}
	d.Sources[target] = sources
	for _, file := range append([]string{target}, sources...) {
		d.remember(file)
	}
}

func (d doubts) remember(file string) {
	if _, known := d.Digests[file]; !known {
		text, _ := os.ReadFile(file) // a directory has none
		d.Digests[file] = content.Sum(text)
	}
}

func (d doubts) hasChanged(file string) bool {
	if _, known := d.Digests[file]; !known { // only make has named it
		info, err := os.Stat(file)
		return err != nil || info.ModTime().UnixNano() > stagedTime
	}
	text, err := os.ReadFile(file)
	return err == nil && content.Sum(text) != d.Digests[file]
}

// judge follows the command, and takes its error.
func (d doubts) judge(failure error) error {
	if failure = cmp.Or(d.check(), failure); failure == nil || len(d.unmakable) == 0 {
		return failure
	}
	return fmt.Errorf("the command has failed (%s). %s", failure.Error(), d.advice())
}

func (d doubts) advice() string {
	if len(d.unmakable) == 0 {
		return ""
	}
	return fmt.Sprintf("The builder lacks the tool that makes %s, and sources keep no times; "+
		`if that is up to date, add %q to the generator's variable %s, as "quarry init" does`,
		strings.Join(slices.Sorted(maps.Keys(d.unmakable)), ", "),
		strings.Join(slices.Sorted(maps.Values(d.unmakable)), " "), UpToDateVariable)
}

// replacedInCopies returns the targets that have other bytes in a new copy of their directory, beside the same sources.
func (d doubts) replacedInCopies(found survey) (replaced []string) {
	byName := map[string][]string{}
	for target, sources := range d.Sources {
		if len(sources) > 0 {
			byName[path.Base(target)] = append(byName[path.Base(target)], target)
		}
	}
	for file := range found {
		for _, target := range byName[path.Base(string(file))] {
			isNoCopy := func(source string) bool {
				relative, _ := filepath.Rel(path.Dir(target), source) // both are absolute
				copied := path.Join(path.Dir(string(file)), relative)
				return isNew(Path(copied)) || !haveSameBytes(copied, source)
			}
			if isNew(file) && !slices.ContainsFunc(d.Sources[target], isNoCopy) && !haveSameBytes(string(file), target) {
				replaced = append(replaced, target)
			}
		}
	}
	return replaced
}

// isNew reports whether a file is absent, or later than the sources.
func isNew(file Path) bool {
	info, err := peek(file)
	return err != nil || info.ModTime().UnixNano() > stagedTime
}

func (d doubts) check() error {
	var replaced []string
	for target, sources := range d.Sources {
		if d.hasChanged(target) && !slices.ContainsFunc(sources, d.hasChanged) {
			replaced = append(replaced, target)
		}
	}
	if len(d.Sources) > 0 && len(replaced) == 0 {
		found, _ := takeSurvey(writable, func(Path) bool { return false }) // an edge's own survey reports any error
		replaced = d.replacedInCopies(found)
	}
	if slices.Sort(replaced); len(replaced) == 0 {
		return nil
	}
	return fmt.Errorf("make would replace %s with other bytes if that is outdated, and sources keep no times; "+
		"to keep such a file, touch it first in the generator's command; "+
		"to have it made, remove it or declare it as the edge's output", strings.Join(replaced, ", "))
}
