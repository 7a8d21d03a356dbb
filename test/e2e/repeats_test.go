package e2e_test

import (
	"crypto/sha256"
	"crypto/sha512"
	"encoding/base64"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/internal/testkit"
	"github.com/quarrylabs/quarry/test/harness"
)

// expectRepeats runs commands, again with --check where they take it, and again once all has been collected.
// A step of ours that does not repeat would fail them as nondeterministic, until an admin quarantines it.
func expectRepeats(t *testing.T, cluster *harness.Cluster, w *harness.Workspace, commands ...string) {
	run := func(command string, flags ...string) {
		t.Helper()
		w.Quarry(append(strings.Fields(command), flags...)...).Expect(t, 0)
	}
	for _, command := range commands {
		if run(command); strings.HasPrefix(command, "build ") || strings.HasPrefix(command, "test ") {
			run(command, "--check")
		}
	}
	for _, retention := range []string{"5s", "1h"} {
		cluster.Process().Terminate().Expect(t, 0)
		if cluster.Resume(t, "--retention", retention); retention == "5s" {
			awaitCollection(t, cluster)
		}
	}
	for _, command := range commands {
		run(command)
	}
	equal(t, "conflicts", w.JSON(0, "conflicts").Stdout, "")
}

func TestGoRepeats(t *testing.T) {
	takeAllTurns(t)
	testkit.Need(t, "go", "/usr/bin/gcc")
	cluster, w := onOwn(t, small("--slots=4")...)
	p := newGoProject(t, w)
	p.Write("app/say/log_test.go", `package say
import ("os"; "testing"; "time")
func TestLog(t *testing.T) { os.WriteFile("test.log", []byte(time.Now().String()), 0o644) }`)
	p.do(`$quarry init; ln -s "$(go env GOROOT)" ../goroot`) // a Go that init has stored is collected too
	expectRepeats(t, cluster, w, "put goroot", "build app/build.json -o out", "test app/build.json -R Log")
}

func TestDailyWorkRepeats(t *testing.T) {
	testkit.Need(t, "/usr/bin/cc", "/usr/bin/ninja", "/usr/bin/cmake", "/usr/bin/meson")
	const log = "date +%N >log"
	for name, c := range map[string]struct{ file, text string }{
		"CMake": {"CMakeLists.txt", "cmake_minimum_required(VERSION 3.20)\nproject(p C)\nenable_testing()\n" +
			librariesCases["CMake"].cmake + "\ninstall(TARGETS main outer)\n" +
			`add_test(NAME main COMMAND sh -c "$<TARGET_FILE:main>; ` + log + `")`},
		"Meson": {"meson.build", "project('p', 'c')\n" + librariesCases["Meson"].meson + "\ninstall_data('main.c')\n" +
			"test('log', find_program('sh'), args: ['-c', '" + log + "'], depends: outer)"},
	} {
		t.Run(name, func(t *testing.T) {
			cluster, w := onOwn(t, small()...)
			w.Write("p/"+c.file, c.text+"\n")
			for name, text := range librariesCases[name].files {
				w.Write("p/"+name, text)
			}
			testkit.GitScriptIn(t, w.Path("p"),
				"git init -q; echo compile_commands.json >.gitignore; git add .; git commit -qm a")
			w.Quarry("init", "-C", "p").Expect(t, 0)
			expectRepeats(t, cluster, w, "build p/build.json -o out", "build p/build.json^main -o main",
				"build p/build.json^install -o installed", "test p/build.json", "compdb p/build.json")
		})
	}
}

func TestExamplesRepeatOnceCollected(t *testing.T) {
	testkit.Need(t, "/usr/bin/cc", "/usr/bin/cmake", "/usr/bin/ninja")
	cluster, w := onOwn(t, small()...)
	harness.Check(t, os.CopyFS(w.Dir, os.DirFS(harness.SourcePath(t, "examples"))))
	var commands []string
	for _, example := range []string{"hello", "generator", "cmake"} {
		commands = append(commands, "build "+example+"/build.json -o out/"+example)
	}
	expectRepeats(t, cluster, w, commands...)
}

func TestVendoringRepeats(t *testing.T) {
	testkit.Need(t, "go")
	cluster, w := onOwn(t, small()...)
	p := newGoProject(t, w)
	proxy := strings.TrimPrefix(p.env[1], "GOPROXY=")
	server := httptest.NewServer(http.FileServer(http.Dir(w.Path("registry"))))
	defer server.Close()
	w.Quarry("cluster", "fetch-from", proxy, server.URL).Expect(t, 0)
	crates, packages := "version = 4\n", `"": {}`
	for _, name := range strings.Fields("a b c d e f g h i") { // more than a small map keeps in order
		crate, tarball := "api/v1/crates/"+name+"/1.0.0/download", name+"/-/"+name+"-1.0.0.tgz"
		w.Write(name+"-1.0.0/package.json", `{"name": "`+name+`", "version": "1.0.0"}`)
		w.Shell("tar -czf archive " + name + "-1.0.0")
		archive := w.Read("archive")
		w.Write("registry/"+crate, archive)
		w.Write("registry/"+tarball, archive)
		crates += fmt.Sprintf("[[package]]\nname = %q\nversion = '1.0.0'\nsource = 'sparse+%s/'\nchecksum = '%x'\n",
			name, server.URL, sha256.Sum256([]byte(archive)))
		sum := sha512.Sum512([]byte(archive))
		packages += fmt.Sprintf(`, "node_modules/%s": {"version": "1.0.0", "integrity": "sha512-%s"}`,
			name, base64.StdEncoding.EncodeToString(sum[:]))
	}
	w.Write("app/Cargo.lock", crates)
	w.Write("app/package-lock.json", `{"lockfileVersion": 3, "packages": {`+packages+`}}`)
	all := recipe{Steps: harness.Steps{}, Outputs: names{}}
	for lockFile, mirror := range (names{"go.sum": proxy, "Cargo.lock": server.URL, "package-lock.json": server.URL}) {
		all.Outputs[lockFile], all.Steps[lockFile] = lockFile+"^out^out", harness.Step{
			Inputs:  inputs{"app": "./app", "app-lib": "./app-lib", "quarry": "quarry:program"},
			Run:     []string{"./quarry", "vendor", "app/" + lockFile, "--recipe", "fetches.json", "--mirror", mirror},
			Recipes: names{"out": "fetches.json"},
		}
	}
	expectRepeats(t, cluster, w, "build "+w.WriteRecipe("build.json", all)+" -o out")
}
