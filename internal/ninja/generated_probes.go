package ninja

// CMake keeps the answers of a project's probes beside the user's options, and never asks again. Another release of the
// project may ask otherwise, or not at all.

import (
	"os"
	"regexp"
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/ninja/disk"
	"github.com/quarrylabs/quarry/internal/ninja/state"
)

// probeEntry matches such an answer, with the line of help that CMake's modules give it.
var probeEntry = regexp.MustCompile(
	`(?m)^//(?:Have |Test |CHECK_TYPE_SIZE: |Result of (?i:try_compile|try_run)).*\n(?://.*\n)*((\w+):INTERNAL=.*\n)`)

// compareProbes fails the build if a first run gets other answers than the cache has, and so makes other files.
func (c *comparison) compareProbes() error {
	name := c.pathOf(cmakeCache)
	cache := readText(name)
	firstRun := disk.Born(c.runner.Path("CMakeFiles"))
	if c.current || !probeEntry.MatchString(cache) ||
		!slices.ContainsFunc(c.changesAfter(c.try.record, firstRun), func(change change) bool { return change.sure }) ||
		c.anew() == nil {
		return nil
	}
	answers := readText(c.anew().result.Locate(name))
	var old []string
	for _, entry := range probeEntry.FindAllStringSubmatch(cache, -1) {
		if !strings.Contains(answers, "\n"+entry[1]) {
			old, cache = append(old, entry[2]), strings.Replace(cache, entry[0], "", 1)
		}
	}
	if old == nil || !c.differsFromTry(c.anew()) {
		return nil
	}
	named := strings.Join(old[:min(len(old), mostListed)], ", ")
	if c.refuseManifest(name+" has old answers for "+named, ""); !c.rerun {
		return nil
	}
	id, staged := c.locate(name), c.temporaryName()
	c.try.staged[id], c.swaps = staged, append(c.swaps, &state.Write{File: id})
	return os.WriteFile(staged, []byte(cache), 0o666)
}

// differsFromTry reports whether another attempt has made other commands or configured files.
func (c *comparison) differsFromTry(other *configuration) bool {
	differs := func(read func(*configuration) string) bool {
		first, later := read(other), read(c.try)
		return first != later && (c.again() == nil || !differsByChance(first, later, read(c.again())))
	}
	return differs(c.commandsMade) || slices.ContainsFunc(c.try.record.Wrote, func(w state.Write) bool {
		return c.isConfigured(w.File) && differs(func(made *configuration) string {
			return describeFile(made.result.Locate(c.files.Path(w.File)))
		})
	})
}
