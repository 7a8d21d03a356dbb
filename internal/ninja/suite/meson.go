package suite

// "meson test" needs private records that differ in each run, so no step can hand them on. Each test gets a project
// of its own instead, which names the built files by their paths.

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/ninja/command"
)

type mesonTest struct {
	// From the MesonListing:
	Name, Workdir, Protocol string
	Cmd                     []string
	Timeout                 int
	// From printTheRest:
	ShouldFail bool
	Variables  map[string]string
	Unset      []string
}

// printTheRest gets from Meson's pickle what its listing lacks: there, a variable has lost what it was added to.
// Meson's modules need not be at hand.
const printTheRest = `
import json, os, pickle, sys
class Reader(pickle.Unpickler):
    def find_class(self, module, name):
        if name == 'getattr':
            return lambda _, member: self.find_class('', member)
        return type(name, (), {'__init__': lambda *_: None})
def describe(test):
    env = {}
    for method, name, values, separator in test['env'].envvars:
        old = [text for text in [env.get(name, os.environ.get(name))] if text is not None]
        parts = {'set': values, 'append': old + values, 'prepend': values + old}
        env[name] = separator.join(parts[method.__name__.split('_')[-1]])
    fails = test['should_fail'] if 'should_fail' in test else test['expected_fail']
    return dict(ShouldFail=fails, Variables=env, Unset=sorted(getattr(test['env'], 'unset_vars', [])))
print(json.dumps([describe(vars(test)) for test in Reader(open(sys.argv[1], 'rb')).load()]))
`

// MesonListing is the file by which a build directory is known to have tests for OfMeson.
const MesonListing = "meson-info/intro-tests.json"

// OfMeson lists the tests of a directory that Meson has just configured.
func OfMeson(dir string) (tests []Test, _ error) {
	var listed []*mesonTest
	text, err := os.ReadFile(filepath.Join(dir, MesonListing))
	if err = cmp.Or(err, json.Unmarshal(text, &listed)); err == nil && len(listed) > 0 {
		text, err = output("python3", "-IB", "-c", printTheRest, dir+"/meson-private/meson_test_setup.dat")
		err = cmp.Or(err, json.Unmarshal(text, &listed)) // it adds to the same members
	}
	if err != nil {
		return nil, fmt.Errorf("list Meson's tests: %w", err)
	}
	taken := map[string]bool{}
	for _, test := range listed {
		name := test.Name
		for n := 2; taken[name]; n++ {
			name = fmt.Sprintf("%s (%d)", test.Name, n)
		}
		taken[name], tests = true, append(tests, Test{Name: name, Meson: test.project(dir)})
	}
	return tests, nil
}

var mesonEscapes = strings.NewReplacer(`\`, `\\`, `'`, `\'`, "\n", `\n`, "\r", `\r`)

func quote(texts ...string) string {
	quoted := make([]string, len(texts))
	for i, text := range texts {
		quoted[i] = "'" + mesonEscapes.Replace(text) + "'"
	}
	return strings.Join(quoted, ", ")
}

func (t mesonTest) project(dir string) string {
	var env []string
	for _, name := range slices.Sorted(maps.Keys(t.Variables)) {
		value := t.Variables[name]
		if name == "LD_LIBRARY_PATH" { // Meson begins it with a set of built directories, in any order
			paths := strings.Split(value, ":")
			slices.Sort(paths[:slices.IndexFunc(append(paths, ""), func(p string) bool { return !strings.HasPrefix(p, dir) })])
			value = strings.Join(paths, ":")
		}
		env = append(env, quote(name)+": "+quote(value))
	}
	script := `exec "$@"`
	if len(t.Unset) > 0 {
		script = "unset " + command.Join(t.Unset...) + "; " + script
	}
	return fmt.Sprintf("project('tests')\ntest(%s, find_program('/bin/sh'), args: [%s], env: {%s}, workdir: %s, "+
		"protocol: %s, timeout: %d, should_fail: %t)\n",
		quote(t.Name), quote(append([]string{"-c", script, "sh"}, t.Cmd...)...), strings.Join(env, ", "),
		quote(cmp.Or(t.Workdir, dir)), quote(cmp.Or(t.Protocol, "exitcode")), t.Timeout, t.ShouldFail)
}

func (t Test) runMeson(dir string, execute func([]string) error) error {
	if err := os.WriteFile(dir+"/meson.build", []byte(t.Meson), 0o644); err != nil {
		return err
	}
	if text, err := output("meson", "setup", dir+"/build", dir); err != nil {
		_, _ = os.Stdout.Write(text) // the error matters more
		return err
	}
	err := execute([]string{"meson", "test", "-C", dir + "/build", "--no-rebuild", "--print-errorlogs"})
	return cmp.Or(err, os.Rename(dir+"/build/meson-logs/testlog.junit.xml", dir+"/"+ReportFile))
}
