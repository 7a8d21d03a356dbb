package ninja_test

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/rogpeppe/go-internal/testscript"
)

// A checkout is a project in one directory.
type checkout struct {
	ts   *testscript.TestScript
	root string
	// configure makes the directory "build". It is nil if build.ninja lies among the sources.
	configure []string
	// made lists the outermost paths that tools have made. All the rest is source.
	made []string
	// written has each file as a tool last wrote it.
	written tree
	// varying matches the files that two clean builds need not agree on.
	varying []string
}

// A cleanBuild is what real ninja does with nothing but the sources.
type cleanBuild struct {
	code        int
	output      string
	all, byRule tree
}

func (c *checkout) path(name string) string { return filepath.Join(c.root, name) }

func (c *checkout) read() tree {
	files, err := readTree(c.root)
	c.ts.Check(err)
	return files
}

// run returns a command's exit code. Its output becomes the script's stdout and stderr.
func (c *checkout) run(argv ...string) int {
	var exit *exec.ExitError
	err := c.ts.Exec(argv[0], argv[1:]...)
	if errors.As(err, &exit) {
		return exit.ExitCode()
	}
	c.ts.Check(err)
	return 0
}

func (c *checkout) mustRun(argv ...string) {
	if code := c.run(argv...); code != 0 {
		c.ts.Fatalf("%q exited with %d", argv, code)
	}
}

// runTool is like run, and notes what the command makes.
func (c *checkout) runTool(argv ...string) (code int, before, after tree) {
	before = c.read()
	code = c.run(argv...)
	after = c.read()
	c.noteMade(before, after)
	return code, before, after
}

func (c *checkout) noteMade(before, after tree) {
	if c.written == nil {
		c.written = tree{}
	}
	maps.Copy(c.written, after.since(before))
	for _, path := range after.paths() {
		if _, existed := before[path]; !existed && !c.isMade(path) {
			c.made = append(c.made, path)
		}
	}
}

func (c *checkout) isMade(path string) bool {
	return slices.ContainsFunc(c.made, func(made string) bool { return strings.HasPrefix(path+"/", made+"/") })
}

func (c *checkout) runConfigure() {
	if c.configure == nil {
		return
	}
	if code, _, _ := c.runTool(c.configure...); code != 0 {
		c.ts.Fatalf("configuring failed")
	}
}

func (c *checkout) removeMade() {
	for _, path := range c.made {
		c.ts.Check(os.RemoveAll(c.path(path)))
	}
}

// inBuildDir returns a command line of ninja's form.
func (c *checkout) inBuildDir(args []string, command ...string) []string {
	if c.configure != nil {
		command = append(command, "-C", "build")
	}
	return append(command, args...)
}

func (c *checkout) ninja(args []string) []string {
	own := []string{"--local", "--redo", "--strict"}
	args = slices.DeleteFunc(slices.Clone(args), func(arg string) bool { return slices.Contains(own, arg) })
	return c.inBuildDir(args, "ninja")
}

// buildClean moves aside all that tools have made, lets real ninja build, and puts things back.
func (c *checkout) buildClean(args []string) cleanBuild {
	aside := func(i int) string { return filepath.Join(c.ts.Getenv("WORK"), ".aside"+strconv.Itoa(i)) }
	c.made = slices.DeleteFunc(c.made, func(path string) bool {
		_, err := os.Lstat(c.path(path))
		return err != nil
	})
	root, err := os.Stat(c.root) // A new time would tell Quarry that a source may have been removed.
	c.ts.Check(err)
	defer func() { c.ts.Check(os.Chtimes(c.root, root.ModTime(), root.ModTime())) }()
	for i, path := range c.made {
		c.ts.Check(os.Rename(c.path(path), aside(i)))
	}
	fresh := checkout{ts: c.ts, root: c.root, configure: c.configure}
	fresh.runConfigure()
	code, before, after := fresh.runTool(c.ninja(args)...)
	clean := cleanBuild{code: code, output: c.ts.ReadFile("stdout"), all: after, byRule: after.since(before)}
	fresh.removeMade()
	for i, path := range c.made {
		c.ts.Check(os.Rename(aside(i), c.path(path)))
	}
	return clean
}

// compare fails the script unless a build, which turned before into after, left each file
// that the clean one did, and added no other.
func (c *checkout) compare(clean cleanBuild, before, after tree) {
	var wrong []string
	paths := slices.Concat(clean.all.paths(), after.paths())
	slices.Sort(paths)
	for _, path := range slices.Compact(paths) {
		want, got := clean.all.at(path), after.at(path)
		built := clean.byRule[path] != ""
		source := clean.all[path] != "" && !c.isMade(path)
		stray := clean.all[path] == "" && before[path] == ""
		excused := isRecord(path) || matches(c.varying, path) && after[path] != ""
		if (built || source || stray) && want != got && !excused {
			wrong = append(wrong, fmt.Sprintf("%s\n\tninja leaves %s\n\tfound        %s", path, want, got))
		}
	}
	if len(wrong) > 0 {
		c.ts.Fatalf("the build differs from a clean one:\n%s", strings.Join(wrong, "\n"))
	}
}
