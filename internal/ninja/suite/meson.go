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
	Wrapper    []string // comes before Cmd
	Patience   int      // multiplies Timeout
	Excluded   bool
}

// printTheRest gets from Meson's pickles what its listing lacks: there, a variable has lost what it was added to, and
// neither the default setup nor a cross build's wrapper shows. Meson's modules need not be at hand.
const printTheRest = `
import json, os, pickle, shlex, sys
class Anything:
    def __new__(cls, *_, **__): return object.__new__(cls)
    def __setstate__(self, state): vars(self).update(state if isinstance(state, dict) else {})
    __init__ = __setitem__ = append = extend = add = lambda *_, **__: None
class Reader(pickle.Unpickler):
    def find_class(self, module, name):
        if name == 'getattr':
            return lambda _, member: self.find_class('', member)
        return type(name, (Anything,), {})
def load(name):
    return Reader(open(sys.argv[1] + '/' + name, 'rb')).load()
build = load('build.dat')
setup = build.test_setups.get(build.test_setup_default_name)
def spellings(suite):
    project, _, own = suite.partition(':')
    return {suite, project, own, project + ':', ':' + own}
def describe(test):
    env, unset = {}, set()
    for changes in ([setup.env] if setup else []) + [test['env']]:
        for method, name, values, separator in changes.envvars:
            old = [text for text in [env.get(name, os.environ.get(name))] if text is not None and name not in unset]
            parts = {'set': values, 'append': old + values, 'prepend': values + old}
            env[name] = separator.join(parts[method.__name__.split('_')[-1]])
            unset.discard(name)
        unset.update(getattr(changes, 'unset_vars', []))
    fails = test['should_fail'] if 'should_fail' in test else test['expected_fail']
    rest = dict(ShouldFail=fails, Variables=env, Unset=sorted(unset), Wrapper=[], Patience=1)
    if setup:
        excluded = any(spellings(suite) & set(setup.exclude_suites) for suite in test['suite'])
        rest.update(Wrapper=list(setup.exe_wrapper), Patience=max(setup.timeout_multiplier, 0), Excluded=excluded)
    emulator = test['is_cross_built'] and test['needs_exe_wrapper'] and test['exe_wrapper']
    if emulator and all(emulator.command):
        env['MESON_EXE_WRAPPER'] = shlex.join(emulator.command)
        rest['Wrapper'] += emulator.command if test['cmd_is_exe'] else []
    return rest
print(json.dumps([describe(vars(test)) for test in load('meson_test_setup.dat')]))
`

// MesonListing is the file by which a build directory is known to have tests for OfMeson.
const MesonListing = "meson-info/intro-tests.json"

// OfMeson lists the tests of a directory that Meson has just configured.
func OfMeson(dir string) (tests []Test, _ error) {
	var listed []*mesonTest
	text, err := os.ReadFile(filepath.Join(dir, MesonListing))
	if err = cmp.Or(err, json.Unmarshal(text, &listed)); err == nil && len(listed) > 0 {
		text, err = output("python3", "-IB", "-c", printTheRest, dir+"/meson-private")
		err = cmp.Or(err, json.Unmarshal(text, &listed)) // it adds to the same members
	}
	if err != nil {
		return nil, fmt.Errorf("list Meson's tests: %w", err)
	}
	taken := map[string]bool{}
	for _, test := range listed {
		if test.Excluded {
			continue
		}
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
		quote(t.Name), quote(slices.Concat([]string{"-c", script, "sh"}, t.Wrapper, t.Cmd)...), strings.Join(env, ", "),
		quote(cmp.Or(t.Workdir, dir)), quote(cmp.Or(t.Protocol, "exitcode")), t.Timeout*t.Patience, t.ShouldFail)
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
