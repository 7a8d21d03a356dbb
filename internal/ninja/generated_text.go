package ninja

// This file compares the files of two runs of the generator, and gives the manifest a form in which that can be done.

import (
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"

	"github.com/cespare/xxhash/v2"

	"github.com/quarrylabs/quarry/internal/lazy"
	"github.com/quarrylabs/quarry/internal/ninja/disk"
	"github.com/quarrylabs/quarry/internal/ninja/manifest"
)

// token matches a word, with the rest of a time of day, or any other character.
var token = lazy.Regexp(`(?s)[[:alnum:]]+(:\d\d)*|.`)

// wordPart matches the letters or the number within a token.
var wordPart = lazy.Regexp(`[[:alpha:]]+|[\d:]+`)

// beforeTries is so also by the kernel's coarse clock.
var beforeTries = time.Now().Add(-time.Second)

func signText(text string) disk.Signature { return disk.Signature(xxhash.Sum64String(text)) }

// readText returns "" for a file that is missing.
func readText(name string) string {
	text, _ := os.ReadFile(name)
	return string(text)
}

func listSome(names []string) string { return strings.Join(names[:min(len(names), mostListed)], ", ") }

// filesOf returns the manifest, and the other files of an attempt that count.
func (c *comparison) filesOf(made *configuration) []string {
	names := []string{c.pathOf(c.options.File)}
	for _, w := range made.record.Wrote {
		if name := c.files.Path(w.File); c.isConfigured(w.File) && !c.isAsAnEdgeLeft(w.File) && !made.addsTo(name) {
			names = append(names, name)
		}
	}
	return names
}

// textOf returns what an attempt has left at a path, or with nil what the user has. Of a manifest, that is its
// commands.
func (c *comparison) textOf(made *configuration, name string) string {
	switch isManifest := name == c.pathOf(c.options.File); {
	case made == nil && isManifest:
		return commandsOf(c.graph) + plansOf(c.pathOf)
	case made == nil:
		return describeFile(name)
	case !isManifest:
		return describeFile(made.locate(name))
	}
	graph, err := c.graphOf(made)
	if err != nil {
		return err.Error()
	}
	return commandsOf(graph) + plansOf(func(name string) string { return made.locate(c.pathOf(name)) })
}

func (c *comparison) graphOf(made *configuration) (*manifest.Graph, error) {
	return manifest.Load(c.options.File, func(name string) ([]byte, error) {
		return os.ReadFile(made.locate(c.pathOf(name)))
	})
}

// differing returns those of some files that another attempt, or with nil the user, has otherwise, and not by chance.
func (c *comparison) differing(made, other *configuration, names []string) (differing []string) {
	for _, name := range names {
		if text := c.textOf(other, name); text != c.textOf(made, name) && !c.isChance(made, name, text, false) {
			differing = append(differing, name)
		}
	}
	return differing
}

// makeTheSame reports whether two attempts differ only by chance.
func (c *comparison) makeTheSame(one, other *configuration) bool {
	return c.differing(other, one, c.differing(one, other, slices.Concat(c.filesOf(one), c.filesOf(other)))) == nil
}

// isChance reports whether an attempt differs from a text only as it does from its own repetition. After a change, only
// the time of day is excused, since a random word may hide what has changed.
func (c *comparison) isChance(made *configuration, name, text string, changed bool) bool {
	if made.again() == nil {
		return false
	}
	first, second := c.textOf(made, name), c.textOf(made.again(), name)
	switch {
	case first == second:
		return false
	case text == "" && second == "": // its name is random
		return true
	case strings.Contains(first, "\x00"): // it has no words, as the program of a probe
		return !changed && text != ""
	case !differsByChance(text, first, second):
		return false
	}
	have := token().FindAllString(text, -1)
	for i, word := range token().FindAllString(first, -1) {
		if changed && word != have[i] {
			if _, _, isTime := cutTime(word); !isTime {
				return false
			}
		}
	}
	return true
}

// commandsOf returns all that a manifest says about outputs, in an order of its own.
func commandsOf(graph *manifest.Graph) string {
	lines := []string{fmt.Sprintln(sortedPaths(graph.Defaults))}
	for _, e := range graph.Edges {
		lines = append(lines, describeEdge(e))
	}
	slices.Sort(lines)
	return strings.Join(lines, "")
}

func sortedPaths(nodes []*manifest.Node) []string { return slices.Sorted(slices.Values(paths(nodes))) }

// describeEdge returns "" for what the generator lists for itself, which differs between CMake's first run and its
// second, and for the targets of CPack.
func describeEdge(e *manifest.Edge) string {
	if e.Generator() || e.Phony && len(e.AllInputs()) == 0 || isCPackTarget(e) {
		return ""
	}
	return fmt.Sprintln(sortedPaths(e.AllOutputs()), sortedPaths(e.AllInputs()), sortedPaths(e.Validations),
		e.Command(), e.RspfileContent(), e.Depfile())
}

// isCPackTarget knows the actions that CMake offers whenever it finds a file of CPack's, even an old one.
func isCPackTarget(e *manifest.Edge) bool {
	name := e.Name()
	if e.Phony && len(e.Inputs) == 1 {
		name = e.Inputs[0].Path
	}
	return strings.HasSuffix(name, "CMakeFiles/package.util") || strings.HasSuffix(name, "CMakeFiles/package_source.util")
}

// differsByChance reports whether a text differs from a try's only in words that a second try has otherwise again,
// such as the time. It is then as right as either.
func differsByChance(text, first, second string) bool {
	if first == second {
		return false
	}
	have, one, two := token().FindAllString(text, -1), token().FindAllString(first, -1), token().FindAllString(second, -1)
	if len(have) != len(one) || len(one) != len(two) {
		return false
	}
	for i := range have {
		if have[i] != one[i] && (one[i] == two[i] || !keepsSteadyParts(have[i], one[i], two[i])) {
			return false
		}
	}
	return true
}

// keepsSteadyParts takes a word that differs between two tries. If just one number in it does, as where the time is
// joined to a commit's id, the rest of it is no matter of chance.
func keepsSteadyParts(word, first, second string) bool {
	if before, after, found := cutTime(first); found && strings.HasPrefix(second, before) {
		if _, later, found := cutTime(second); found {
			return strings.HasPrefix(word, before) &&
				(after != later || len(word) == len(first) && strings.HasSuffix(word, after))
		}
	}
	const longestRandom = 10 // up to here, two random words may well differ in one number only
	have, one, two := wordPart().FindAllString(word, -1), wordPart().FindAllString(first, -1),
		wordPart().FindAllString(second, -1)
	if len(first) <= longestRandom || len(one) != len(two) {
		return true
	}
	varying := 0
	for i := range one {
		if one[i] == two[i] {
			continue
		}
		if varying++; varying > 1 || unicode.IsLetter(rune(one[i][0])) || unicode.IsLetter(rune(two[i][0])) {
			return true
		}
	}
	return len(have) == len(one) && differsOnlyWhereTriesDo(have, one, two)
}

// cutTime returns what surrounds a recent time in a word of a try's. Two tries cannot show where a time begins, since
// most of its digits are the same in both.
func cutTime(word string) (before, after string, found bool) {
	const secondsSince1970 = "1136239445"
	now := time.Now()
	for _, layout := range []string{
		"20060102150405", "060102150405", secondsSince1970, "0102150405", "150405", "15:04:05",
	} {
		for _, zone := range []*time.Location{time.Local, time.UTC} {
			format := func(t time.Time) string {
				if layout == secondsSince1970 {
					return strconv.FormatInt(t.Unix(), 10)
				}
				return t.In(zone).Format(layout)
			}
			earliest, latest := format(beforeTries), format(now)
			for i := range len(word) - len(layout) + 1 {
				if part := word[i : i+len(layout)]; earliest <= part && part <= latest {
					return word[:i], word[i+len(layout):], true
				}
			}
		}
	}
	return "", "", false
}
