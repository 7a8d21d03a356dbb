package offline

// This file keeps a result from resting on a guess at which of two sources is newer.

import (
	"bytes"
	"debug/elf"
	"errors"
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
		if _, known := d.digests[file]; !known {
			text, _ := os.ReadFile(file) // a directory has none
			d.digests[file] = content.Sum(text)
		}
	}
}

func (d doubts) hasChanged(file string) bool {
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

// A tie is two different sources of which a command may ask which is newer.
type tie [2]string

func (t tie) refusal() error {
	return fmt.Errorf("the command asks whether %s or %s is newer, and sources keep no times; "+
		"have it compare their bytes, or touch the newer one first in the generator's command", t[0], t[1])
}

// maxTies bounds the runs of a test, which double with each tie.
const maxTies = 3

// inEveryOrder runs a test once for each way to break the ties. If all pass, its verdict does not hang on them.
func inEveryOrder(ties []tie, test func() error) error {
	if len(ties) == 0 {
		return test()
	} else if len(ties) > maxTies {
		return ties[0].refusal()
	}
	for order := range 1 << len(ties) {
		times := breakTies(ties, order)
		for file, time := range times {
			if err := setTime(Path(file), time); err != nil {
				return err
			}
		}
		if err := test(); err != nil {
			return fmt.Errorf("the test has failed (%s), perhaps since %w", err.Error(), ties[0].refusal())
		}
		for file, time := range times {
			if now := lookAt(file); now == nil || now.ModTime().UnixNano() != time {
				return errors.Join(fmt.Errorf("the test changes %s", file), ties[0].refusal())
			}
		}
	}
	return nil
}

// breakTies returns times for the files. Each bit of order says which file of a tie is the older.
func breakTies(ties []tie, order int) map[string]int64 {
	times := map[string]int64{}
	for _, t := range ties {
		times[t[0]], times[t[1]] = stagedTime, stagedTime
	}
	for range ties { // they may form a chain
		for i, t := range ties {
			older := order >> i & 1
			times[t[older]] = min(times[t[older]], times[t[1-older]]-tick)
		}
	}
	return times
}
