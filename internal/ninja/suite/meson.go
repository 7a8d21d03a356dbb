package suite

// "meson test" needs private records that differ in each run, so no step can hand them on. Each test gets an empty
// project instead, with copies of Meson's records of that test and of the default setup.

import (
	"bytes"
	"cmp"
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/kballard/go-shellquote"
)

//go:embed split_meson_tests.py
var splitMesonTests string

// MesonListing is the file by which a build directory is known to have tests for OfMeson.
const MesonListing = "meson-info/intro-tests.json"

// A MesonTest is what Meson needs to run one test.
type MesonTest struct {
	Program []string // the Meson that has configured the project
	Record  []byte   // the pickled list of that test alone
	Setup   []byte   // an end for the pickle of a project, which gives it the default setup
}

// OfMeson lists the tests of a directory that Meson has just configured.
func OfMeson(dir string) (tests []Test, _ error) {
	var listed []json.RawMessage
	var split struct {
		MesonTest
		Tests []struct {
			Name, Dir        string
			Command, Depends []string
			Record           []byte
			IsJudgedWhole    bool
		}
	}
	text, err := os.ReadFile(filepath.Join(dir, MesonListing))
	if err = cmp.Or(err, json.Unmarshal(text, &listed)); err == nil && len(listed) > 0 {
		text, err = output("python3", "-IB", "-c", splitMesonTests, dir)
		err = cmp.Or(err, json.Unmarshal(text, &split))
	}
	if err != nil {
		return nil, fmt.Errorf("list Meson's tests: %w", err)
	}
	taken, files := map[string]bool{}, map[string][]string{}
	for _, target := range mesonTargets(dir) {
		files[target.ID] = target.Filename
	}
	for _, test := range split.Tests {
		name, names := test.Name, pathsIn(test.Dir, test.Command...)
		for _, id := range test.Depends {
			names = append(names, files[id]...)
		}
		for n := 2; taken[name]; n++ {
			name = fmt.Sprintf("%s (%d)", test.Name, n)
		}
		taken[name], tests = true, append(tests, Test{
			Names: names, Declared: test.Name, IsJudgedWhole: test.IsJudgedWhole,
			Name: name, Command: test.Command, Dir: test.Dir, Meson: &MesonTest{split.Program, test.Record, split.Setup},
		})
	}
	return tests, nil
}

// wholeOfMeson joins the tests' lists.
func wholeOfMeson(tests []Test) *MesonTest {
	const start, end = "\x80\x04(", "l." // the opcodes PROTO 4 and MARK; LIST and STOP
	whole := *tests[0].Meson
	whole.Record = []byte(start)
	for _, test := range tests {
		record := test.Meson.Record
		whole.Record = append(whole.Record, record[len(start):len(record)-len(end)]...)
	}
	whole.Record = append(whole.Record, end...)
	return &whole
}

func (t *MesonTest) run(dir string, launcher []string, execute func([]string) error) error {
	if err := os.WriteFile(dir+"/meson.build", []byte("project('tests')\n"), 0o644); err != nil {
		return err
	}
	build := dir + "/build"
	if text, err := output(slices.Concat(t.Program, []string{"setup", build, dir})...); err != nil {
		_, _ = os.Stdout.Write(text) // the error matters more
		return err
	}
	if err := t.writeRecords(build + "/meson-private"); err != nil {
		return err
	}
	options := []string{"test", "-C", build, "--no-rebuild", "--print-errorlogs", "--num-processes=1"}
	log := "testlog"
	if launcher != nil {
		options, log = append(options, "--wrapper="+shellquote.Join(launcher...)), log+"-"+filepath.Base(launcher[0])
	}
	err := execute(slices.Concat(t.Program, options))
	return cmp.Or(err, os.Rename(build+"/meson-logs/"+log+".junit.xml", dir+"/"+ReportFile))
}

func (t *MesonTest) writeRecords(private string) error {
	project, err := os.ReadFile(private + "/build.dat")
	if err != nil {
		return err
	}
	project = append(bytes.TrimSuffix(project, []byte(".")), t.Setup...) // in place of the opcode STOP
	return errors.Join(os.WriteFile(private+"/build.dat", project, 0o644),
		os.WriteFile(private+"/meson_test_setup.dat", t.Record, 0o644))
}
