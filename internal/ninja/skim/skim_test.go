package skim

import (
	"os"
	"path/filepath"
	"testing"
)

func TestCommandsThatCompareTimes(t *testing.T) {
	root := t.TempDir()
	for name, text := range map[string]string{
		"s/outer":         `exec "$(dirname "$0")/inner"`,
		"s/inner":         "cd v\n  ${MAKE:-make} all",
		"s/a.py":          "subprocess.run(['make', '-C', d])",
		"s/b.py":          "if os.path.getmtime(a) > os.path.getmtime(b): pass",
		"s/quiet.py":      "# make it\n\"\"\"\nmake sure\n\"\"\"\nprint('cannot make that')",
		"s/a.cmake":       "if(${a} IS_NEWER_THAN ${b})",
		"meson_exe_a.dat": "\x80\x04]\x94(\x8c\x0d/usr/bin/make\x94\x8c\x02-C\x94e.",
	} {
		file := filepath.Join(root, name)
		if err := os.MkdirAll(filepath.Dir(file), 0o755); err != nil {
			t.Fatal(err)
		} else if err := os.WriteFile(file, []byte(text), 0o755); err != nil {
			t.Fatal(err)
		}
	}
	for command, want := range map[string]bool{
		"cd x && /usr/bin/gmake -j4":               true,
		"cmake -E env CC=gcc make":                 true,
		"cmake -E chdir v make":                    true,
		"/usr/bin/cmake --build .":                 true,
		"meson --internal exe --capture o -- make": true,
		"meson exe --unpickle meson_exe_a.dat":     true,
		"cmake -E env --unset=MAKEFLAGS make":      true,
		"env -u MAKEFLAGS nice -n 10 make":         true,
		`cmake -E env "CFLAGS=-O2 -g" make`:        true,
		`CFLAGS="-O2 -g" A=b\ c make`:              true,
		"case $1 in *) make;; esac":                true,
		"own-launcher make -C v":                   true,
		"cp -r -au a b":                            true,
		"cp --update=older a b":                    true,
		"[ a -ot b ]":                              true,
		"s/outer":                                  true,
		"cd s && python3 -B a.py":                  true,
		"/usr/bin/python3.11 " + root + "/s/b.py":  true,
		"cmake -Da=b -P s/a.cmake":                 true,
		"cmake -E make_directory make":             false,
		"cmake -E copy s/a.py .":                   false,
		"cp a my-units; sort -u a":                 false,
		"python3 s/quiet.py":                       false,
	} {
		if got := Command(command, root, root).Compares; got != want {
			t.Errorf("%s: got %t", command, got)
		}
	}
}
