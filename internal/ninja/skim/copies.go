package skim

// This file finds the copies that are skipped if their destination has the source's time.

import (
	"path"
	"regexp"
	"slices"
	"strings"
)

var copies = regexp.MustCompile(`(?i:\bfile)\s*\(\s*(?:COPY|INSTALL)\s([^)]*)|\brsync\b`)

func (s *Signs) readCopies(text string) {
	for _, match := range copies.FindAllStringSubmatch(text, -1) {
		sources, _, _ := strings.Cut(match[1], "DESTINATION")
		if s.Copies = true; strings.TrimSpace(sources) == "" {
			s.copied = append(s.copied, "")
		}
		for _, source := range strings.Fields(sources) {
			name := path.Base(strings.Trim(source, `"`))
			if !plainName.MatchString(name) || strings.Trim(name, ".") == "" || strings.Count(source, `"`) == 1 {
				name = ""
			}
			s.copied = append(s.copied, name)
		}
	}
}

// MayCopy reports whether such a copy may reach what is at a path, by that path.
func (s *Signs) MayCopy(file string) bool {
	return slices.ContainsFunc(s.copied, func(name string) bool {
		return name == "" || strings.Contains(file+"/", "/"+name+"/")
	})
}
