package ninja

// This file gives the manifest a form in which two runs of the generator can be compared.

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"

	"github.com/cespare/xxhash/v2"

	"github.com/quarrylabs/quarry/internal/ninja/disk"
	"github.com/quarrylabs/quarry/internal/ninja/manifest"
)

// token matches a word, with the rest of a time of day, or any other character.
var token = regexp.MustCompile(`(?s)[[:alnum:]]+(:\d\d)*|.`)

// wordPart matches the letters or the number within a token.
var wordPart = regexp.MustCompile(`[[:alpha:]]+|[\d:]+`)

// beforeTries is so also by the kernel's coarse clock.
var beforeTries = time.Now().Add(-time.Second)

func signText(text string) disk.Signature { return disk.Signature(xxhash.Sum64String(text)) }

// commandsOf returns all that a manifest says about outputs, in an order of its own. It leaves out what the generator
// lists for itself, which differs between CMake's first run and its second, and the targets of CPack.
func commandsOf(graph *manifest.Graph) string {
	sorted := func(nodes []*manifest.Node) []string { return slices.Sorted(slices.Values(paths(nodes))) }
	lines := []string{fmt.Sprintln(sorted(graph.Defaults))}
	for _, e := range graph.Edges {
		if !e.Generator() && (!e.Phony || len(e.AllInputs()) > 0) && !isCPackTarget(e) {
			lines = append(lines, fmt.Sprintln(sorted(e.AllOutputs()), sorted(e.AllInputs()), sorted(e.Validations),
				e.Command(), e.RspfileContent(), e.Depfile()))
		}
	}
	slices.Sort(lines)
	return strings.Join(lines, "")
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
	have, one, two := token.FindAllString(text, -1), token.FindAllString(first, -1), token.FindAllString(second, -1)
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
	have, one, two := wordPart.FindAllString(word, -1), wordPart.FindAllString(first, -1),
		wordPart.FindAllString(second, -1)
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
