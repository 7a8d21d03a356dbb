package differential

import (
	"fmt"
	"hash/fnv"
	"io/fs"
	"math/rand/v2"
	"path"
	"regexp"
	"slices"
	"strings"
	"time"
)

// A revision is a version of a seed's project: how often each of its choices has been edited.
type revision map[string]int

// A file is a source, or a symbolic link if link is set. A time that is not zero is part of the file.
type file struct {
	text, link string
	mode       fs.FileMode
	time       time.Time
}

// A project is a revision written out for one checkout. Ingredients add to it, and ask it for
// their choices, so that an edit is no more than another answer to one question.
//
// In the manifest, $s is the source directory as a path, and $S is the same as a word of a command.
type project struct {
	seed     uint64
	revision revision
	// root is the checkout's path. The sources are in its "src", and build is relative to it.
	root, build string
	// choices are those that an edit may change.
	choices []string

	files    map[string]file // by their paths in the checkout
	manifest strings.Builder
	env      []string
	umask    string
	// unstable files have other bytes in each of ninja's own clean builds.
	unstable []string
	// plain are the first outputs of the edges that are no scripts.
	plain []string
	// failing are the outputs of the edges that fail.
	failing []string
	// sides are the undeclared files and trees that each edge writes, unless they are named after its output.
	sides map[string][]string
}

func newProject(seed uint64, r revision, root string) *project {
	p := &project{seed: seed, revision: r, root: root, files: map[string]file{}, sides: map[string][]string{}}
	p.build = []string{"build", "src/build", "src/out/debug"}[p.fixed("build directory", 3)]
	p.umask = p.pick("umask", "022", "022", "022", "002", "077", "027")
	source := map[string]string{"build": "../src", "src/build": "..", "src/out/debug": "../.."}[p.build]
	if p.fixed("absolute paths", 2) == 0 {
		source = root + "/src"
	}
	word := source
	if strings.Contains(source, " ") {
		word = "'" + source + "'"
	}
	p.line("s = %s\nS = %s", source, word)
	p.source(".gitignore", "/build\n/out\n*.env\n*.local.h\n")
	p.source(secretName, secretText)
	p.source("include/"+secretName, secretText)
	p.source("notes/readme", "")
	for _, ingredient := range ingredients {
		if p.fixed(ingredient.name, len(ingredients)) < ingredientsInProject {
			ingredient.add(p)
		}
	}
	p.addManifest()
	return p
}

// addManifest has the manifest written from outside, or regenerated as CMake or GN would.
func (p *project) addManifest() {
	configure := "rule configure\n  generator = 1\n  command = "
	if p.seed >= firstWiderSeed && p.fixed("regeneration", 3) > 0 && !strings.HasPrefix(p.root, "/build/") {
		configure += p.addUnlistedSources()
	}
	configure += "cat $S/manifest.in >new.ninja && chmod 644 new.ninja && mv new.ninja build.ninja"
	switch p.fixed("regeneration", 3) {
	case 0:
		p.files[path.Join(p.build, "build.ninja")] = file{text: p.manifest.String(), mode: 0o644}
		return
	case 1:
		p.line("%s\nbuild build.ninja: configure $s/manifest.in", configure)
	case 2:
		p.line("%s && touch $out\nbuild build.ninja.stamp: configure $s/manifest.in", configure)
		p.line("build build.ninja: phony build.ninja.stamp\n  generator = 1")
	}
	p.source("manifest.in", p.manifest.String())
}

func (p *project) draw(name string, edits, n int) int {
	hash := fnv.New64a()
	fmt.Fprint(hash, name, " ", edits)
	return rand.New(rand.NewPCG(p.seed, hash.Sum64())).IntN(n)
}

// fixed returns a number below n that no edit changes.
func (p *project) fixed(name string, n int) int { return p.draw(name, 0, n) }

// number returns a number below n, and another after each edit of the choice.
func (p *project) number(name string, n int) int {
	if !slices.Contains(p.choices, name) {
		p.choices = append(p.choices, name)
	}
	number := p.fixed(name, n)
	for edit := range p.revision[name] {
		number += 1 + p.draw(name, edit+1, n-1)
	}
	return number % n
}

// digit is a value whose edit keeps the size of its file.
func (p *project) digit(name string) string { return fmt.Sprint(1 + p.number(name, 9)) }

func (p *project) flag(name string) bool { return p.number(name, 2) == 0 }

func (p *project) pick(name string, options ...string) string {
	return options[p.number(name, len(options))]
}

func (p *project) source(name, text string) { p.files["src/"+name] = file{text: text, mode: 0o644} }

func (p *project) script(name, text string) {
	p.files["src/"+name] = file{text: "#!/bin/sh\nset -e\n" + text + "\n", mode: 0o755}
}

func (p *project) symlink(name, target string) { p.files["src/"+name] = file{link: target} }

// setenv sets a variable of the user's, unless the value is empty.
func (p *project) setenv(name, value string) {
	if value != "" {
		p.env = append(p.env, name+"="+value)
	}
}

func (p *project) line(format string, args ...any) { fmt.Fprintf(&p.manifest, format+"\n", args...) }

// isScript matches commands that would not go to the cluster anyway. Only those can be given a witness.
var isScript = regexp.MustCompile(`[|;]|\$\$|>>|\./|\.sh|^\$in|(^| )(mkdir|sort|ls|tar|gzip|install|chmod|echo) `)

// edge adds an edge with a rule of its own, whose description is "edge" and its first output.
func (p *project) edge(outputs, inputs, command string, bindings ...string) {
	first := strings.Fields(outputs)[0]
	rule := strings.ReplaceAll(first, "/", "-")
	if !isScript.MatchString(command) {
		p.plain = append(p.plain, first)
	} else if !strings.HasPrefix(p.root, "/build/") { // A step has no witness.
		command = fmt.Sprintf("echo %s 2>/dev/null >&%d; %s", first, witnessFD, command)
	}
	p.line("rule %s\n  command = %s\n  description = edge %s", rule, command, first)
	for _, binding := range bindings {
		p.line("  %s", binding)
	}
	p.line("build %s: %s %s", outputs, rule, inputs)
}

// declares reports whether an edge, other than the manifest's own, has this output.
func (p *project) declares(output string) bool {
	return strings.Contains(p.manifest.String(), "\n  description = edge "+output+"\n")
}

// isWrittenBy reports whether a file is an output of one of these edges, declared or not.
func (p *project) isWrittenBy(name string, edges []string) bool {
	if p.declares(name) {
		return slices.Contains(edges, name)
	}
	return isOfAny(name, edges) || slices.ContainsFunc(edges, func(edge string) bool {
		top, _, _ := strings.Cut(name, "/")
		return slices.Contains(p.sides[edge], top)
	})
}

var buildLine = regexp.MustCompile(`(?m)^build (\S+): (.*)$`)

// withFollowers adds to some edges all that need them. The manifest has each edge after its inputs.
func (p *project) withFollowers(edges []string) []string {
	edges = slices.Clone(edges)
	for _, line := range buildLine.FindAllStringSubmatch(p.manifest.String(), -1) {
		if slices.ContainsFunc(strings.Fields(line[2]), func(in string) bool { return slices.Contains(edges, in) }) {
			edges = append(edges, line[1])
		}
	}
	return edges
}

// compile adds a compile, with one of the ways to tell ninja of headers.
func (p *project) compile(object, inputs, command string) {
	command += " -c $in -o $out"
	switch p.fixed("dependencies of "+object, 5) {
	case 0:
		p.edge(object, inputs, command)
	case 1:
		p.edge(object, inputs, command+" -MMD -MF $out.d", "depfile = $out.d")
	default:
		p.edge(object, inputs, command+" -MD -MT $out -MF $out.d", "depfile = $out.d", "deps = gcc")
	}
}

// cc returns a C compiler and its flags, which all of the project shares.
func (p *project) cc() string {
	return p.pick("compiler", "gcc", "gcc", "cc", "/usr/bin/gcc", "clang") + " " + p.pick("flags",
		"-O0", "-O2", "-O2 -fPIC", "-O1 -g", "-g -ffile-prefix-map=$S=.", "-g3 -fdebug-prefix-map=$S=/src",
		"-O2 -fmacro-prefix-map=$S=.", "-O2 "+p.processor(), "-Os -ffunction-sections -pipe", "-g -gsplit-dwarf")
}

// translatedRoot holds the projects that are translated.
const translatedRoot = "/build"

// processor returns a flag that chooses one. A translation refuses the flag that asks the machine.
func (p *project) processor() string {
	if strings.HasPrefix(p.root, translatedRoot+"/") {
		return "-march=x86-64-v2"
	}
	return "-march=native"
}
