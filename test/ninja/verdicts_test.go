package ninja_test

import (
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/test/harness"
)

// A report is what "quarry ninja --json" prints.
type report struct {
	harness.Build
	Unverified []string
}

// "refuses EDGE FILE [ARG...]" runs quarry ninja, which must fail because it cannot bring that edge up to date.
// Its message must name the file. Both are regular expressions for the end of a path.
func (s *session) refuses(args []string) {
	edge, file := args[0], args[1]
	s.needQuarry()
	s.runSubject(args[2:], 1)
	failure := s.lastBuild.Failure
	if failure.Name != "stale" || !ending(edge).MatchString(failure.Step) || !names(failure.Message, file) {
		s.ts.Fatalf("the failure is %+v, and should name %s and %s", failure, edge, file)
	}
}

// "unverified EDGE WORDS [ARG...]" runs quarry ninja, which must succeed, and list that edge for a reason with those
// words or that file. With --strict it must then fail.
func (s *session) unverified(args []string) {
	edge, words := args[0], args[1]
	s.needQuarry()
	s.runSubject(args[2:], 0)
	listed, explanation := s.lastBuild, s.explanation
	reasons := regexp.MustCompile(`(?m)^quarry: (?:\S*/)?(?:`+edge+`) is unverified: .*`).FindAllString(explanation, -1)
	if !slices.ContainsFunc(listed.Unverified, ending(edge).MatchString) || !names(strings.Join(reasons, "\n"), words) {
		s.ts.Fatalf("%q are unverified, and %s should be, for %s", listed.Unverified, edge, words)
	}
	if s.runSubject(append(args[2:], "--strict"), 1); s.lastBuild.Failure.Name != "unverified" {
		s.ts.Fatalf("with --strict the failure is %+v", s.lastBuild.Failure)
	}
	s.lastBuild, s.explanation = listed, explanation
}

func ending(pattern string) *regexp.Regexp { return regexp.MustCompile(`(^|/)(` + pattern + `)$`) }

func names(message, pattern string) bool {
	return regexp.MustCompile(`(?m)(^|[/ ])(` + pattern + `)([,.:;]?( |$))`).MatchString(message)
}

func (s *session) needQuarry() {
	if *standIn != "" {
		s.test.Skip("the rest of the case needs quarry")
	}
}

// runSubject runs the command under test, which must exit with a code, and lose no file that ninja would keep.
// Only an output that nobody has edited may go, when a new input has made its edge due.
func (s *session) runSubject(args []string, want int) (before, after tree) {
	var spared tree
	if *standIn == "" && !slices.Contains(args, "--redo") {
		spared = s.sparedByNinja(args)
	}
	written := maps.Clone(s.written)
	code, before, after := s.runTool(s.subject(args)...)
	if code != want {
		s.ts.Fatalf("the build exited with %d, not %d", code, want)
	}
	s.noteBuild([]string{"succeeded", "failed"}[want])
	kept := s.kept()
	for _, path := range spared.paths() {
		was := spared[path]
		if bytesOf(after[path]) == bytesOf(was) || kept[bytesOf(was)] {
			continue
		}
		swapped := strings.Contains(s.explanation, "quarry: "+strings.TrimPrefix(path, "build/")+" is replaced")
		if written[path] != was || swapped {
			s.ts.Fatalf("%s was %s, which ninja would keep, and is lost", path, was)
		}
	}
	return before, after
}

// sparedByNinja returns the files that ninja would not write if it built now. It builds a copy, at the same path.
func (c *checkout) sparedByNinja(args []string) tree {
	before, spared, aside := c.read(), tree{}, filepath.Join(c.ts.Getenv("WORK"), ".real")
	c.ts.Check(os.Rename(c.root, aside))
	c.ts.Check(c.ts.Chdir(c.ts.Getenv("WORK")))
	c.mustRun("cp", "-a", aside, c.root)
	c.ts.Check(c.ts.Chdir(c.root))
	c.run(append(c.ninja(args), "-k0")...)
	for path, now := range c.read() {
		was, errWas := os.Lstat(filepath.Join(aside, path))
		is, errIs := os.Lstat(c.path(path))
		same := errWas == nil && errIs == nil && now == before[path] && was.ModTime().Equal(is.ModTime())
		if same && was.Mode().IsRegular() && !isRecord(path) {
			spared[path] = now
		}
	}
	c.mustRun("chmod", "-R", "u+rwX", c.root)
	c.ts.Check(os.RemoveAll(c.root))
	c.ts.Check(os.Rename(aside, c.root))
	return spared
}

// kept returns the bytes of the files that Quarry has replaced in the checkout.
func (c *checkout) kept() map[string]bool {
	kept := map[string]bool{}
	for _, build := range []string{".", "*"} {
		dirs, _ := filepath.Glob(filepath.Join(c.root, build, ".quarry/replaced")) // A path with a bracket has none.
		for _, dir := range dirs {
			files, err := readTree(dir)
			c.ts.Check(err)
			for _, what := range files {
				kept[bytesOf(what)] = true
			}
		}
	}
	return kept
}

// "kept FILE" sets $KEPT to the last file that Quarry has kept in "build" from that path of the checkout.
func (s *session) findKept(args []string) {
	lists, err := filepath.Glob(filepath.Join(s.root, "build/.quarry/replaced/*/origins"))
	s.ts.Check(err)
	var found string
	for _, list := range lists {
		for line := range strings.Lines(s.ts.ReadFile(list)) {
			if fields := strings.SplitN(line, " ", 3); fields[2] == filepath.Join(s.root, args[0])+"\n" {
				found = filepath.Join(filepath.Dir(list), fields[0])
			}
		}
	}
	if found == "" {
		s.ts.Fatalf("%s has not been kept", args[0])
	}
	s.ts.Setenv("KEPT", found)
}
