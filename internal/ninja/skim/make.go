package skim

// This file reads which files a makefile makes, as far as its text spells that out.

import (
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/lazy"
	"github.com/quarrylabs/quarry/internal/step"
)

// A rule makes target from sources. They may have a % for a common stem.
type rule struct {
	target  string
	sources []string
}

var (
	anyMakefile  = lazy.Regexp(`(?i)^(gnu)?makefile|\.(mk|make?)$`)
	inclusion    = lazy.Regexp(`(?m)^[-s]?include[ \t].*$`)
	builtInRules = []rule{{"%.c", []string{"%.y"}}, {"%.c", []string{"%.l"}}}

	assignment = lazy.Regexp(`(?m)^(\w+)\s*[:+?]?=(.*)$`)
	reference  = lazy.Regexp(`\$[({]\w+[)}]`)
	// ruleLine matches only a rule that has a command.
	ruleLine   = lazy.Regexp(`(?m)^([^\s:=][^\n:=]*)::?([^\n=;]*)(?:;|\n+\t)`)
	suffixRule = lazy.Regexp(`^(\.\w+)(\.\w+)$`)
)

// IsMakefile reports whether a file has the name of a makefile, or of the template of one.
func IsMakefile(file string) bool { return anyMakefile().MatchString(path.Base(file)) }

// Generated returns the sources of each target of a makefile, where both exist. All paths are absolute.
// It opens only files below root.
func Generated(file, root string) map[string][]string {
	if !IsMakefile(file) {
		return nil
	}
	dir, targets := path.Dir(file), map[string][]string{}
	for _, r := range rulesOf(withInclusions(file, root)) {
		before, after, isPattern := strings.Cut(inDir(dir, r.target), "%")
		found, _ := filepath.Glob(inDir(dir, strings.Replace(r.target, "%", "*", 1))) // a bad pattern names nothing
		for _, target := range found {
			stem := strings.TrimSuffix(strings.TrimPrefix(target, before), after)
			if _, known := targets[target]; !known &&
				(!isPattern || exists(inDir(dir, strings.Replace(r.sources[0], "%", stem, 1)))) {
				targets[target] = r.sourcesOf(dir, stem)
			}
		}
	}
	return targets
}

// sourcesOf leaves out an absent file, which make may find elsewhere, or which may be the argument of a function.
func (r rule) sourcesOf(dir, stem string) (files []string) {
	for _, source := range r.sources {
		if file := inDir(dir, strings.Replace(source, "%", stem, 1)); exists(file) {
			files = append(files, file)
		} else if strings.Contains(source, "*") { // perhaps the last argument of $(wildcard)
			found, _ := filepath.Glob(strings.TrimSuffix(file, ")")) // a bad pattern names nothing
			files = append(files, found...)
		}
	}
	return files
}

// withInclusions returns a makefile's text, with the files that it includes in their places.
func withInclusions(file, root string) string {
	const maxDepth = 3
	text := textOf(file)
	for range maxDepth {
		text = inclusion().ReplaceAllStringFunc(text, func(line string) (whole string) {
			for _, name := range strings.Fields(line)[1:] {
				if included := inDir(path.Dir(file), name); step.Within(included, root) {
					whole += textOf(included) + "\n"
				}
			}
			return whole
		})
	}
	return text
}

type variables map[string]string

// variablesOf gives a template of Autoconf's the directories of a build among the sources.
func variablesOf(text string) variables {
	values := variables{}
	if strings.Contains(text, "@srcdir@") {
		values["srcdir"], values["top_srcdir"] = ".", "."
		if _, rest, found := strings.Cut(text, "\nsubdir = "); found && !strings.HasPrefix(rest, ".\n") {
			subdir, _, _ := strings.Cut(rest, "\n")
			values["top_srcdir"] = ".." + strings.Repeat("/..", strings.Count(subdir, "/"))
		}
	}
	for _, match := range assignment().FindAllStringSubmatch(text, -1) {
		value := strings.TrimSpace(values[match[1]] + " " + values.expand(match[2]))
		if !strings.HasSuffix(match[2], "srcdir@") && len(value) < maxScriptBytes {
			values[match[1]] = value
		}
	}
	return values
}

func (v variables) expand(text string) string {
	return reference().ReplaceAllStringFunc(text, func(name string) string { return v[name[2:len(name)-1]] })
}

// rulesOf returns those first that make prefers.
func rulesOf(text string) (rules []rule) {
	values := variablesOf(text)
	for _, match := range ruleLine().FindAllStringSubmatch(text, -1) {
		timed, _, _ := strings.Cut(values.expand(match[2]), "|")
		sources := strings.Fields(timed)
		for _, target := range strings.Fields(values.expand(match[1])) {
			if endings := suffixRule().FindStringSubmatch(target); endings != nil {
				rules = append(rules, rule{"%" + endings[2], []string{"%" + endings[1]}})
			} else if !strings.Contains(target, "%") {
				rules = slices.Insert(rules, 0, rule{target, sources})
			} else if len(sources) > 0 {
				rules = append(rules, rule{target, sources})
			}
		}
	}
	return append(rules, builtInRules...)
}

func inDir(dir, name string) string {
	if path.IsAbs(name) {
		return path.Clean(name)
	}
	return path.Join(dir, name)
}
