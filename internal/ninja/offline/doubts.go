package offline

// This file keeps a result from resting on a guess at which of two sources is newer.

import (
	"bytes"
	"debug/elf"
	"fmt"
	"os"
	"path"
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/content"
)

// doubts are about the files among the sources that make is led to write again. On the user's disk, such a target may
// be outdated, or else edited by hand and newer. That matters only if it comes out differently.
type doubts struct {
	sources map[string][]string // by target
	digests map[string]content.Digest
	ignored map[string]bool // by git, and with no rule in sight: see listen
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
	isNew := func(file string) bool { return lookAt(file) == nil || !past.hasSourcesTime(Path(file)) }
	if slices.ContainsFunc(sources, isNew) {
		return
	}
	d.sources[target] = sources
	for _, file := range append([]string{target}, sources...) {
		d.remember(file)
	}
}

func (d doubts) remember(file string) {
	if _, known := d.digests[file]; !known {
		text, _ := os.ReadFile(file) // a directory has none
		d.digests[file] = content.Sum(text)
	}
}

func (d doubts) hasChanged(file string) bool {
	if _, known := d.digests[file]; !known { // only make has named it
		info, err := os.Stat(file)
		return err != nil || info.ModTime().UnixNano() > stagedTime
	}
	text, err := os.ReadFile(file)
	return err == nil && content.Sum(text) != d.digests[file]
}

// check follows the command.
func (d doubts) check() error {
	var replaced []string
	for target, sources := range d.sources {
		if d.hasChanged(target) && !slices.ContainsFunc(sources, d.hasChanged) {
			replaced = append(replaced, target)
		}
	}
	if slices.Sort(replaced); len(replaced) == 0 {
		return nil
	}
	return fmt.Errorf("make would replace %s with other bytes if that is outdated, and sources keep no times; "+
		"to keep such a file, touch it first in the generator's command; "+
		"to have it made, remove it or declare it as the edge's output", strings.Join(replaced, ", "))
}
