package skim

// This file reads which files a makefile makes.

import (
	"os/exec"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/step"
)

type makefile struct {
	file, dir string
	rules     []rule
	recurses  bool
}

// A rule makes target from sources. They may have a % for a common stem.
type rule struct {
	target  string
	sources []string
	tools   []string // with which its lines begin
}

// MakefileNames are those that make looks for.
var MakefileNames = []string{"GNUmakefile", "makefile", "Makefile"}

var (
	anyMakefile = regexp.MustCompile(`(?i)^(gnu)?makefile|\.(mk|make?)$`)
	inclusion   = regexp.MustCompile(`(?m)^[-s]?include[ \t].*$`)

	builtInRules = []rule{
		{"%.c", []string{"%.y"}, []string{"$(YACC)"}}, {"%.c", []string{"%.l"}, []string{"$(LEX)"}},
		{"%", []string{"%.c"}, nil},
	}
	builtInTools = map[string]string{"YACC": "yacc", "LEX": "lex"}

	assignment = regexp.MustCompile(`(?m)^(\w+)\s*[:+?]?=(.*)$`)
	reference  = regexp.MustCompile(`\$[({]\w+[)}]`)
	// ruleLines matches only a rule that has a command.
	ruleLines = regexp.MustCompile(`(?m)^([^\s:=][^\n:=]*)::?([^\n=;]*)(?:;|\n+\t)(.*(?:\n+\t.*)*)`)
	firstWord = regexp.MustCompile(`(?m)^[\s@+]*(\S+)`)
	toolName  = regexp.MustCompile(`^\w[\w+-]*$`)
	plainName = regexp.MustCompile(`^[\w./+-]+$`)
	// maintainersTool matches what a makefile of Automake's expects that its users may lack.
	maintainersTool = regexp.MustCompile(`(?m)/missing'? (\S+)$`)
	suffixRule      = regexp.MustCompile(`^(\.\w+)(\.\w+)$`)
)

func (s *Signs) readMakefiles(text string) {
	files := s.found(makefileFlag, text)
	for _, name := range MakefileNames {
		files = append(files, s.places(name)...)
	}
	for _, file := range files {
		if text := s.read(file); text != "" && !slices.Contains(s.included, file) {
			s.addMakefile(file, text)
		}
	}
}

// addMakefile puts the files that a text includes in their places.
func (s *Signs) addMakefile(name, text string) {
	dir := path.Dir(name)
	const maxDepth = 3
	for range maxDepth {
		text = inclusion.ReplaceAllStringFunc(text, func(line string) (whole string) {
			for _, name := range strings.Fields(line)[1:] {
				if file := inDir(dir, name); plainName.MatchString(name) && step.Within(file, s.root) && exists(file) {
					s.included, whole = append(s.included, file), whole+textOf(file)+"\n"
				}
			}
			return whole
		})
	}
	s.makefiles = append(s.makefiles, makefile{name, dir, rulesOf(text), builds.MatchString(text)})
}

// Consider adds the rules of a directory's makefiles, if it is below one that calls make, perhaps in a loop.
func (s *Signs) Consider(dir string) {
	if !slices.ContainsFunc(s.makefiles, func(m makefile) bool { return m.recurses && step.Within(dir, m.dir) }) {
		return
	}
	for _, name := range MakefileNames {
		if file := dir + "/" + name; !slices.Contains(s.scripts, file) && exists(file) {
			s.addMakefile(file, textOf(file))
		}
	}
}

// MakesIn reports whether a directory has one of the command's makefiles.
func (s *Signs) MakesIn(dir string) bool {
	return slices.ContainsFunc(s.makefiles, func(m makefile) bool { return m.dir == dir })
}

// Generated returns, if a file is a makefile or the template of one, those of its targets that exist and need a tool.
func Generated(file, root string) map[string]*Recipe {
	dir, targets := path.Dir(file), map[string]*Recipe{}
	if !anyMakefile.MatchString(path.Base(file)) {
		return nil
	}
	s := &Signs{root: root}
	s.addMakefile(file, textOf(file))
	for _, r := range s.makefiles[0].rules {
		if len(r.tools) == 0 {
			continue
		}
		found, _ := filepath.Glob(inDir(dir, strings.Replace(r.target, "%", "*", 1))) // a bad pattern names nothing
		for _, target := range found {
			if recipe := s.RecipeOf(target); recipe != nil && len(recipe.tools) > 0 {
				targets[target] = recipe
			}
		}
	}
	return targets
}

type variables map[string]string

func variablesOf(text string) variables {
	values := variables{}
	for _, match := range assignment.FindAllStringSubmatch(text, -1) {
		if value := strings.TrimSpace(values[match[1]] + " " + values.expand(match[2])); len(value) < maxScriptBytes {
			values[match[1]] = value
		}
	}
	for name, tool := range builtInTools {
		if values[name] == "" {
			values[name] = tool
		}
	}
	return values
}

func (v variables) expand(text string) string {
	return reference.ReplaceAllStringFunc(text, func(name string) string { return v[name[2:len(name)-1]] })
}

// tools returns the programs that words stand for, as far as a shell would search for them.
func (v variables) tools(words []string) (tools []string) {
	for _, word := range words {
		if tool, _, _ := strings.Cut(v.expand(word), " "); toolName.MatchString(tool) {
			tools = append(tools, tool)
		}
	}
	return tools
}

func rulesOf(text string) (rules []rule) {
	for _, match := range maintainersTool.FindAllStringSubmatch(text, -1) {
		if _, err := exec.LookPath(match[1]); err != nil { // a release comes with the files that only that could make
			return nil
		}
	}
	values := variablesOf(text)
	for _, match := range ruleLines.FindAllStringSubmatch(text, -1) {
		timed, _, _ := strings.Cut(values.expand(match[2]), "|")
		var starts []string
		for _, line := range firstWord.FindAllStringSubmatch(match[3], -1) {
			if !strings.Contains(match[3], "||") { // else another tool may stand in
				starts = append(starts, line[1])
			}
		}
		sources, tools := strings.Fields(timed), values.tools(starts)
		for _, target := range strings.Fields(values.expand(match[1])) {
			if endings := suffixRule.FindStringSubmatch(target); endings != nil {
				rules = append(rules, rule{"%" + endings[2], []string{"%" + endings[1]}, tools})
			} else if !strings.Contains(target, "%") {
				rules = slices.Insert(rules, 0, rule{target, sources, tools}) // make prefers it to any pattern
			} else if len(sources) > 0 {
				rules = append(rules, rule{target, sources, tools})
			}
		}
	}
	for _, r := range builtInRules {
		rules = append(rules, rule{r.target, r.sources, values.tools(r.tools)})
	}
	return rules
}

// A Recipe is how a makefile makes one file.
type Recipe struct {
	Makefile string
	Sources  []string // absolute; only those whose names are clear
	tools    []string
}

// RecipeOf returns nil unless one of the command's makefiles has a rule for the file at an absolute path.
func (s *Signs) RecipeOf(file string) *Recipe {
	for _, m := range slices.Backward(s.makefiles) {
		for _, r := range m.rules {
			before, after, isPattern := strings.Cut(inDir(m.dir, r.target), "%")
			rest, begins := strings.CutPrefix(file, before)
			stem, ends := strings.CutSuffix(rest, after)
			if !isPattern && file == before ||
				isPattern && begins && ends && exists(inDir(m.dir, strings.Replace(r.sources[0], "%", stem, 1))) {
				return &Recipe{m.file, s.sourcesOf(r, m.dir, stem), r.tools}
			}
		}
	}
	return nil
}

// sourcesOf leaves out an absent file that make may find elsewhere, or that may be the argument of a function.
func (s *Signs) sourcesOf(r rule, dir, stem string) (files []string) {
	for _, source := range r.sources {
		name := strings.Replace(source, "%", stem, 1)
		if file := inDir(dir, name); exists(file) || plainName.MatchString(name) && s.isTarget(name) {
			files = append(files, file)
		} else if strings.Contains(name, "*") { // perhaps the last argument of $(wildcard)
			found, _ := filepath.Glob(strings.TrimSuffix(file, ")")) // a bad pattern names nothing
			files = append(files, found...)
		}
	}
	return files
}

func (s *Signs) isTarget(name string) bool {
	return name == "FORCE" || s.Mentions("\n"+name+":") || s.Mentions(".PHONY: "+name+"\n")
}

// Mentions reports whether the command, or a file that it runs, has a text.
func (s *Signs) Mentions(part string) bool {
	return slices.ContainsFunc(s.texts, func(text string) bool { return strings.Contains(text, part) })
}

var setsPath = regexp.MustCompile(`\bPATH\s*[:+]?=`)

// LacksTool reports whether a recipe calls a program that this machine does not have.
func (s *Signs) LacksTool(r *Recipe) bool {
	isAbsent := func(tool string) bool {
		if _, known := s.absent[tool]; !known {
			s.absent[tool] = exec.Command("/bin/sh", "-c", `command -v "$0"`, tool).Run() != nil
		}
		return s.absent[tool]
	}
	return slices.ContainsFunc(r.tools, isAbsent) && !slices.ContainsFunc(s.texts, setsPath.MatchString)
}

func inDir(dir, name string) string {
	if path.IsAbs(name) {
		return path.Clean(name)
	}
	return path.Join(dir, name)
}
