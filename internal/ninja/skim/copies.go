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
	if strings.Contains(text, "IS_NEWER_THAN") {
		s.asking += text
	}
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
			if s.copied = append(s.copied, name); strings.Contains(match[1], "RENAME") {
				s.renamed = append(s.renamed, name)
			}
		}
	}
}

// MayCopy reports whether such a copy may reach what is at a path, by that path.
func (s *Signs) MayCopy(file string) bool {
	return slices.ContainsFunc(s.copied, func(name string) bool {
		return name == "" || strings.Contains(file+"/", "/"+name+"/")
	})
}

// Renames reports whether such a copy gives a file another name.
func (s *Signs) Renames(file string) bool { return slices.Contains(s.renamed, path.Base(file)) }

// MayAskAbout reports whether a script of CMake's names a file, and asks which of two is newer.
func (s *Signs) MayAskAbout(file string) bool { return strings.Contains(s.asking, path.Base(file)) }
