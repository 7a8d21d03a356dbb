package skim

// This file reads which files a makefile makes.

import (
	"os/exec"
	"path"
	"regexp"
	"strings"
)

type makefile struct {
	dir   string
	rules []rule
}

// A rule makes target from source. Both may have a % for a common stem.
type rule struct{ target, source string }

var (
	assignment = regexp.MustCompile(`(?m)^(\w+)\s*[:+?]?=(.*)$`)
	reference  = regexp.MustCompile(`\$[({]\w+[)}]`)
	// ruleLine matches only a rule that has a command.
	ruleLine = regexp.MustCompile(`(?m)^([^\s:=][^\n:=]*)::?([^\n=;]*)(?:;|\n+\t)`)
	// maintainersTool matches what a makefile of Automake's expects that its users may lack.
	maintainersTool = regexp.MustCompile(`(?m)/missing'? (\S+)$`)
	suffixRule      = regexp.MustCompile(`^(\.\w+)(\.\w+)$`)
)

func (s *Signs) readMakefiles(text string) {
	files := s.found(makefileFlag, text)
	for _, name := range []string{"GNUmakefile", "makefile", "Makefile"} {
		files = append(files, s.places(name)...)
	}
	for _, file := range files {
		if text := s.read(file); text != "" {
			s.makefiles = append(s.makefiles, makefile{path.Dir(file), rulesOf(text)})
		}
	}
}

func rulesOf(text string) []rule {
	for _, match := range maintainersTool.FindAllStringSubmatch(text, -1) {
		if _, err := exec.LookPath(match[1]); err != nil { // a release comes with the files that only that could make
			return nil
		}
	}
	values := map[string]string{}
	expand := func(text string) string {
		return reference.ReplaceAllStringFunc(text, func(name string) string { return values[name[2:len(name)-1]] })
	}
	for _, match := range assignment.FindAllStringSubmatch(text, -1) {
		if value := strings.TrimSpace(values[match[1]] + " " + expand(match[2])); len(value) < maxScriptBytes {
			values[match[1]] = value
		}
	}
	rules := []rule{{"%.c", "%.y"}, {"%.c", "%.l"}, {"%", "%.c"}} // of those that make has built in
	for _, match := range ruleLine.FindAllStringSubmatch(text, -1) {
		sources := strings.Fields(expand(match[2]))
		for _, target := range strings.Fields(expand(match[1])) {
			if endings := suffixRule.FindStringSubmatch(target); endings != nil {
				rules = append(rules, rule{"%" + endings[2], "%" + endings[1]})
			} else if !strings.Contains(target, "%") {
				rules = append(rules, rule{target: target})
			} else if len(sources) > 0 {
				rules = append(rules, rule{target, sources[0]})
			}
		}
	}
	return rules
}

// Makes reports whether one of the command's makefiles has a rule for the file at an absolute path.
func (s *Signs) Makes(file string) bool {
	for _, m := range s.makefiles {
		for _, r := range m.rules {
			before, after, isPattern := strings.Cut(inDir(m.dir, r.target), "%")
			rest, begins := strings.CutPrefix(file, before)
			stem, ends := strings.CutSuffix(rest, after)
			if !isPattern && file == before ||
				isPattern && begins && ends && exists(inDir(m.dir, strings.Replace(r.source, "%", stem, 1))) {
				return true
			}
		}
	}
	return false
}

func inDir(dir, name string) string {
	if path.IsAbs(name) {
		return path.Clean(name)
	}
	return path.Join(dir, name)
}
