package e2e_test

import (
	"archive/zip"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/rogpeppe/go-internal/txtar"
	"golang.org/x/mod/module"

	"github.com/quarrylabs/quarry/internal/gobuild"
	"github.com/quarrylabs/quarry/internal/testkit"
	"github.com/quarrylabs/quarry/test/harness"
)

// A goProject is testdata/go/project.txtar, with a proxy for its modules.
type goProject struct {
	*harness.Workspace
	t   *testing.T
	env []string
}

// serveModules serves each directory below dir as example.test/NAME, at v1.0.0.
func serveModules(t *testing.T, dir string) string {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		escaped, file, _ := strings.Cut(r.URL.Path[1:], "/@v/")
		name, _ := module.UnescapePath(escaped)
		files, err := filepath.Glob(filepath.Join(dir, filepath.Base(name), "*"))
		switch {
		case err != nil || len(files) == 0 || filepath.Dir(name) != "example.test":
			http.NotFound(w, r)
		case file == "v1.0.0.info":
			fmt.Fprint(w, `{"Version": "v1.0.0"}`)
		case file == "v1.0.0.mod":
			text, err := os.ReadFile(filepath.Join(filepath.Dir(files[0]), "go.mod"))
			if err != nil {
				text = fmt.Appendln(nil, "module", name)
			}
			_, _ = w.Write(text)
		case file == "v1.0.0.zip":
			archive := zip.NewWriter(w)
			defer archive.Close()
			for _, file := range files {
				text, _ := os.ReadFile(file)
				member, _ := archive.Create(name + "@v1.0.0/" + filepath.Base(file))
				_, _ = member.Write(text)
			}
		default:
			http.NotFound(w, r)
		}
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func newGoProject(t *testing.T, w *harness.Workspace) *goProject {
	archive, err := txtar.ParseFile("testdata/go/project.txtar")
	harness.Check(t, err)
	harness.Check(t, txtar.Write(archive, w.Dir))
	proxy := serveModules(t, w.Path("proxy"))
	w.Quarry("cluster", "fetch-from", proxy).Expect(t, 0)
	p := &goProject{w, t, []string{
		"GOENV=off", "GOPROXY=" + proxy, "GOSUMDB=off", "GOTOOLCHAIN=local", "GOFLAGS=-modcacherw", "GOWORK=", "GOPRIVATE=",
		"GOMODCACHE=" + w.Path("modules"), "QUARRY_CONFIG=" + w.Config, "quarry=" + harness.Program(t),
	}}
	p.do("go mod tidy")
	return p
}

func (p *goProject) try(script string) harness.Result {
	return p.StartProgram(p.env, "sh", "-ec", "cd app; "+script).Wait()
}

func (p *goProject) do(script string) {
	p.t.Helper()
	p.try(script).Expect(p.t, 0)
}

// compare builds a program with both tools, and returns the steps that ran, but for those of outlines.
func (p *goProject) compare(name, dir string, flags ...string) string {
	p.t.Helper()
	build := p.Build("app/build.json^" + name)
	p.do("go build -trimpath -buildvcs=false -o ../reference " + strings.Join(flags, " ") + " ./" + dir)
	equal(p.t, "the bytes of "+name, build.Outputs[name].Digest, harness.Digest(p.Read("reference")))
	return withoutOutlines(p.Workspace, build)
}

func withoutOutlines(w *harness.Workspace, build harness.Build) string {
	var ran []string
	for name := range strings.SplitSeq(ranOf(w, build, ""), ", ") {
		if !strings.HasPrefix(name, "outline ") {
			ran = append(ran, strings.Replace(name, "example.test/app/", "", 1))
		}
	}
	return strings.Join(ran, ", ")
}

func (p *goProject) testsFail(step, message string) {
	p.t.Helper()
	failure := p.BuildFails("step_failed", "app/build.json^tests").Failure
	equal(p.t, "the step that failed", failure.Step, step)
	contains(p.t, "its message", failure.Message, message)
}

// The parts follow each other on one cluster, so that the standard library is compiled once.
func TestGoIsBuiltPackageByPackage(t *testing.T) {
	testkit.Need(t, "go", "/usr/bin/gcc")
	cluster, _ := onOwn(t, small("--slots=4")...)
	part := func(name string, work func(*testing.T, *goProject)) {
		t.Run(name, func(t *testing.T) { work(t, newGoProject(t, cluster.Workspace(t))) })
	}
	part("edits", func(t *testing.T, p *goProject) {
		p.do("$quarry init")
		p.compare("hello", "cmd/hello")
		p.do("echo // a comment >>text/text.go")
		equal(t, "steps after a comment", p.compare("hello", "cmd/hello"), "compile text")
		p.do("sed -i s/2/3/ text/text.go")
		equal(t, "steps after an edit", p.compare("hello", "cmd/hello"), "compile cmd/hello, compile text, link cmd/hello")
		for _, edit := range []string{
			"sed -i s/7/8/ include/number.h; echo >>asm/asm.s", // go heeds only the last
			"echo two >text/pages/two.html; echo no >text/pages/.hidden; ln -s two.html text/pages/link",
			"sed -i s/beside/next/ ../app-lib/lib.go",
			"sed -i s/!extra/never/ text/plain.go; sed -i /go:build/d text/extra.go",
			"mv text/extra.go include/extra.txt; ln -s ../include/extra.txt text/extra.go",
			"sed -i /godebug/d go.mod",
			"mkdir -p 'text/pages/$WORK/b001'; echo odd >'text/pages/$WORK/b001/x'",
			"echo package text >'text/a\nHASH[build b]\nc.go'",
			"ln -s ../../outside.go text/text_windows.go; ln -s /absent text/notes",
		} {
			p.do(edit)
			p.compare("hello", "cmd/hello")
		}
	})
	part("cgo", func(t *testing.T, p *goProject) {
		p.do("$quarry init")
		p.compare("b-twin", "b/twin")
		p.do("rm build.json; $quarry init -- -gcflags=-N")
		p.compare("b-twin", "b/twin", "-gcflags=-N")
		p.do("sed -i s/7/9/ include/number.h")
		p.Build("app/build.json^b-twin", "-o", "out")
		equal(t, "the output after an edit of a header", p.Shell("out/b-twin 2>&1"), "18\n")
	})
	part("a library for cgo", func(t *testing.T, p *goProject) {
		p.Write("app/native/lib/m.c", "double cos(double x) { return 5; }")
		p.Write("app/native/own.go", "package native\n// #cgo LDFLAGS: -L${SRCDIR}/lib -lm\n// double cos(double);\n"+
			"import \"C\"\nvar zero C.double\nfunc init() { println(int(C.cos(zero))) }")
		p.do("(cd native/lib; gcc -c m.c; ar rc libm.a m.o); $quarry init")
		p.Build("app/build.json^b-twin", "-o", "out")
		equal(t, "the output", p.Shell("out/b-twin 2>&1"), "5\n14\n")
	})
	part("a broken package", func(t *testing.T, p *goProject) {
		p.do(`$quarry init; echo "import _ \"example.test/absent\"" | sed -i "/^package/r /dev/stdin" b/twin/main.go`)
		p.compare("a-twin", "a/twin")
		failure := p.BuildFails("step_failed", "app/build.json^b-twin").Failure
		contains(t, "the failure", failure.Message, "example.test/absent")
		// go loads a package that has only tests, and fails only when it comes to compile it.
		p.do("sed -i /absent/d b/twin/main.go; rm native/native.go; echo package native >native/native_test.go")
		p.compare("a-twin", "a/twin")
		failure = p.BuildFails("step_failed", "app/build.json^b-twin").Failure
		contains(t, "the failure", failure.Message, "no non-test Go files")
	})
	part("a link out of the project", func(t *testing.T, p *goProject) {
		p.do("$quarry init; echo package native >../outside")
		for _, link := range []string{"native/x.go", "native/x.h"} { // go hashes a header that nothing includes
			p.do("ln -s ../../outside " + link)
			p.compare("a-twin", "a/twin")
			contains(t, "the failure", p.BuildFails("step_failed", "app/build.json^b-twin").Failure.Message, link+" is a link")
			p.do("rm " + link)
		}
	})
	part("flags", func(t *testing.T, p *goProject) {
		p.do(`$quarry init hello -- -tags=extra "-ldflags=-s -X=main.stamp=\$BUILDID"`)
		p.compare("hello", "cmd/hello", "-tags=extra", `"-ldflags=-s -X=main.stamp=\$BUILDID"`)
	})
	part("vendor", func(t *testing.T, p *goProject) {
		p.do("go mod vendor; sed -i s/fork/patched/ vendor/example.test/upstream/fork.go; GOPROXY=off $quarry init")
		p.compare("hello", "cmd/hello")
	})
	part("an old go.mod", func(t *testing.T, p *goProject) {
		p.do("sed -i /godebug/d go.mod; go mod edit -go=1.16; rm -r say text/*_test.go; sed -i /^go/d ../app-lib/go.mod")
		p.do("sed -i /example.test.Dep/d go.mod; sed -i \"/Dep/d; s/dep.Word(), //\" cmd/hello/main.go")
		p.do("go mod tidy; $quarry init")
		p.compare("hello", "cmd/hello")
	})
	part("a workspace", func(t *testing.T, p *goProject) {
		p.do("cd ..; GOFLAGS= go work init app app-lib; cd app; $quarry init")
		p.compare("hello", "cmd/hello")
		p.do("rm build.json ../go.work*; go mod vendor; go work init .; $quarry init") // go passes over that vendor
		p.compare("hello", "cmd/hello")
	})
	part("tests", func(t *testing.T, p *goProject) {
		p.do("rm -r native b; $quarry init")
		p.Build("app/build.json^tests")
		p.do("echo other >text/testdata/unread")
		equal(t, "steps after a new file", ranOf(p.Workspace, p.Build("app/build.json^tests"), "test "), "")
		p.do(": >text/testdata/want")
		p.testsFail("test example.test/app/text", "nothing in testdata/want")
		p.do("echo again >text/testdata/want; sed -i \"s/Output: 3/Output: 4/\" text/text_test.go")
		p.testsFail("test example.test/app/text", "FAIL: ExampleTwice")
		p.do("sed -i \"s/Output: 4/Output: 3/\" text/text_test.go")
		p.Write("app/a/twin/say.go", "package main\nimport \"example.test/app/say\"\nvar _ = say.Say(\"%d\", \"text\")")
		p.testsFail("vet example.test/app/a/twin", "wrong type string")
		p.do("rm -r a; mkdir text.test; echo package odd >text.test/odd.go")
		p.Write("app/c/c.go", "package c\nimport \"C\"\nimport \"fmt\"\n"+
			"func Logf(f string, a ...any) { fmt.Printf(f, a...) }")
		p.Write("app/d/d.go", "package d\nimport \"example.test/app/c\"\nfunc F() { c.Logf(\"%d\", \"text\") }")
		p.testsFail("vet example.test/app/d", "wrong type string")
		p.do("rm -r c d text/*_test.go")
		p.testsFail("no tests", "the project has no test")
	})
	part("chosen tests and programs", func(t *testing.T, p *goProject) {
		p.Write("app/native/native_test.go", "package native\nimport \"testing\"\n"+
			"func TestC(t *testing.T) { t.Error(\"in C\") }\nfunc TestOther(t *testing.T) {}")
		p.do("$quarry init b-twin")
		derive := func(text []byte, err error) string {
			harness.Check(t, err)
			return p.Write("app/derived.json", string(text))
		}
		text := []byte(p.Read("app/build.json"))
		p.Build(derive(gobuild.ForTarget(text, "a-twin", "a-twin"))+"^a-twin", "-o", "out")
		p.do("go build -trimpath -buildvcs=false -o ../reference ./a/twin; cmp ../reference ../out/a-twin")

		const textTests, nativeTests = "example.test/app/text", "example.test/app/native"
		build := p.Build(derive(gobuild.ForTests(text, gobuild.Choice{Pattern: "Twice$"})), "--reports", "reports")
		equal(t, "the tests", ranOf(p.Workspace, build, "test "), textTests)
		report := p.Read("reports/test " + textTests + "/junit.xml")
		contains(t, "the report", report, `tests="1" failures="0"`)
		contains(t, "the report", report, `name="ExampleTwice"`)
		for _, nonce := range []string{"a", "b"} {
			build = p.Build(derive(gobuild.ForTests(text, gobuild.Choice{Pattern: "app/text$", Runs: 2, Nonce: nonce})))
			equal(t, "the runs", ranOf(p.Workspace, build, "test "), textTests+" (run 1), "+textTests+" (run 2)")
		}
		derived := derive(gobuild.ForTests(text, gobuild.Choice{Pattern: "^TestC$", Attempts: 2}))
		contains(t, "the failure", p.BuildFails("step_failed", derived, "--reports", "reports").Failure.Message, "in C")
		contains(t, "the report", p.Read("reports/test "+nativeTests+"/junit.xml"), `tests="1" failures="1"`)
		derived = derive(gobuild.ForTests(text, gobuild.Choice{Pattern: "absent"}))
		contains(t, "the failure", p.BuildFails("step_failed", derived).Failure.Message, "no test that matches absent")
	})
	t.Run("the page on several languages", func(t *testing.T) { buildMonorepo(t, cluster.Workspace(t)) })
	part("refusals", func(t *testing.T, p *goProject) {
		p.try("$quarry init -- -cover").Expect(t, 2, "-cover")
		p.try("$quarry init -- '-ldflags=-X=main.stamp=$WORK/b001/'").Expect(t, 2, "$WORK/b001/")
		p.try("$quarry init absent").Expect(t, 2, "no program absent")
		p.do("GOPRIVATE=example.test/old $quarry init")
		contains(t, "the failure", p.BuildFails("step_failed", "app/build.json^hello").Failure.Message, "GOPRIVATE")
		p.do("sed -i \"s|../app-lib|$PWD/../app-lib|\" go.mod; rm build.json")
		p.try("$quarry init").Expect(t, 2, "write it as a relative path")
	})
}
