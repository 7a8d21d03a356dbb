package skim

// This file finds the comparisons that a command spells out.

import (
	"path"
	"regexp"
	"slices"
	"strings"
)

var (
	comparison = regexp.MustCompile(`(\S+)\s+(?:-nt|-ot|-newer|IS_NEWER_THAN)\s+([^\s;&|)]+)`)
	copying    = regexp.MustCompile(`\bcp((?: +-\S+)+)((?: +[^\s;&|)]+){2,})`)
	updates    = regexp.MustCompile(` (-[a-zA-Z]*u|--update)`)
	preserves  = regexp.MustCompile(` (-[a-zA-Z]*[ap]|--preserve|--archive)`)
	unquoter   = strings.NewReplacer(`"`, "", `'`, "", `\`, "", "(", " ")
)

// Pairs returns the absolute paths whose times the command compares, also by way of a copy that keeps its time.
// Two directories stand for the files that both have.
func (s *Signs) Pairs() (pairs [][2]string) {
	add := func(a, b string) {
		for _, dir := range s.dirs {
			if pair := [2]string{inDir(dir, a), inDir(dir, b)}; pair[0] != pair[1] && exists(pair[0]) && exists(pair[1]) {
				pairs = append(pairs, pair)
			}
		}
	}
	for _, text := range s.texts {
		text = unquoter.Replace(text)
		for _, match := range comparison.FindAllStringSubmatch(text, -1) {
			add(match[1], match[2])
		}
		originals := map[string][]string{}
		for _, match := range copying.FindAllStringSubmatch(text, -1) {
			operands := strings.Fields(match[2])
			sources, to := operands[:len(operands)-1], path.Clean(operands[len(operands)-1])
			isDir := len(sources) > 1 || strings.HasSuffix(match[2], "/") ||
				slices.ContainsFunc(s.places(to), func(name string) bool { return exists(name + "/") })
			for _, from := range sources {
				copied := to
				if isDir {
					copied = path.Join(to, path.Base(from))
				}
				if updates.MatchString(match[1]) {
					for _, other := range append(originals[copied], copied) {
						add(from, other)
					}
				}
				if preserves.MatchString(match[1]) {
					originals[copied] = append(originals[copied], from)
				}
			}
		}
	}
	return pairs
}
