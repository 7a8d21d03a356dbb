package e2e_test

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/internal/testkit"
	"github.com/quarrylabs/quarry/test/harness"
)

// smallGoProject is an empty module in app, on the shared cluster.
func smallGoProject(t *testing.T) *goProject {
	testkit.Need(t, "go")
	w := onShared(t)
	w.Write("app/go.mod", "module example.test/app\n\ngo 1.24\n\n// "+w.Salt+"\n")
	return &goProject{w, t, []string{
		"GOENV=off", "GOPROXY=off", "GOTOOLCHAIN=local", "GOFLAGS=", "GOWORK=",
		"QUARRY_CONFIG=" + w.Config, "quarry=" + harness.Program(t),
	}}
}

func TestTheOldestGoOfTheManualEmbedsFiles(t *testing.T) {
	manual, err := os.ReadFile(harness.SourcePath(t, "docs/go.md"))
	harness.Check(t, err)
	release := "go" + regexp.MustCompile(`needs Go ([\d.]+) or later`).FindStringSubmatch(string(manual))[1] + ".0"
	ask := exec.CommandContext(t.Context(), "go", "env", "GOROOT")
	ask.Dir, ask.Env = "/", append(os.Environ(), "GOTOOLCHAIN="+release)
	goroot, err := ask.Output()
	if err != nil {
		testkit.Lacks(t, release)
	}
	p := smallGoProject(t)
	p.env = append(p.env, "GOROOT=", "PATH="+strings.TrimSpace(string(goroot))+"/bin:"+os.Getenv("PATH"))
	p.Write("app/words.txt", "hello")
	p.Write("app/main.go", "package main\nimport _ \"embed\"\n//go:embed words.txt\nvar words string\n"+
		"func main() { print(words) }\n")
	p.do("$quarry init")
	contains(t, "the recipe", p.Read("app/build.json"), "--go="+release)
	p.compare("app", ".")
}

func TestAGoFileWhoseNameIsNotUTF8IsNeverDropped(t *testing.T) {
	p := smallGoProject(t)
	p.Write("app/one/main.go", "package main\nimport \"embed\"\n//go:embed *.txt\nvar _ embed.FS\nfunc main() {}\n")
	p.Write("app/one/a.txt", "")
	for _, harmless := range []string{"caf\xe9.md", "caf\xe9_windows.go", "_caf\xe9.go", "caf\xe9/notes"} {
		p.Write("app/one/"+harmless, "package main\n")
	}
	p.do("$quarry init")
	p.compare("one", "one")
	p.Write("app/one/one_test.go", "package main\nimport \"testing\"\nfunc TestOne(*testing.T) {}\n")
	p.do("go test ./one; $quarry test") // which vets the package
	for name, message := range (names{"caf\xe9.go": "not UTF-8", "caf\xe9.s": "not UTF-8", "caf\xe9.txt": "embed"}) {
		p.Write("app/one/"+name, "package main\n")
		failure := p.BuildFails("step_failed", "app/build.json^one").Failure
		contains(t, "the failure", failure.Message, message)
		contains(t, "the failure", failure.Message, "caf")
		harness.Check(t, os.Remove(p.Path("app/one/"+name)))
	}
}

func TestAGoWorkspaceBehindALinkIsNotPassedOver(t *testing.T) {
	p := smallGoProject(t)
	p.Write("app/main.go", "package main\nfunc main() {}\n")
	p.do("mkdir ../space; cd ../space; ln -s ../app app; go work init app")
	p.try("cd ../space/app; $quarry init").Expect(t, 2, "space/go.work", "link")
	p.try("cd ../space; $quarry init").Expect(t, 2, "space/app", "link")
	p.do("cd ../space/app; GOWORK=off $quarry init; rm build.json")
	// A link that leads to the whole workspace changes nothing.
	p.do("cd ..; rm space/app; mv app space; ln -s space linked; cd linked/app; $quarry init")
}

func TestAGoTestThatLeavesAProcessOnItsOutputFails(t *testing.T) {
	p := smallGoProject(t)
	p.Write("app/app_test.go", `package app
import ("os"; "os/exec"; "testing")
func TestHelper(t *testing.T) {
	helper := exec.Command("sleep", "3000")
	helper.Stdout = os.Stdout
	if err := helper.Start(); err != nil { t.Fatal(err) }
}`)
	p.do("$quarry init -- -vet=off -timeout=50s")
	p.testsFail("test example.test/app", "Test I/O incomplete 5s after exiting")
	p.try("$quarry test --junit ../junit.xml").Expect(t, 1)
	contains(t, "the report", p.Read("junit.xml"), "Test I/O incomplete")
	p.do("sed -i /Stdout.=/s/os.Stdout/nil\\;_=os.Stdout/ app_test.go; $quarry test")
}

func TestRunGivesAGoProgramTheProjectsLibrary(t *testing.T) {
	testkit.Need(t, "/usr/bin/gcc")
	p := smallGoProject(t)
	p.Write("app/lib/z.c", `const char *zlibVersion(void) { return "from the project"; }`) // the system has a libz too
	p.Write("app/main.go", "package main\n// #cgo LDFLAGS: -L${SRCDIR}/lib -lz -Wl,-rpath,${SRCDIR}/lib\n"+
		"// const char *zlibVersion(void);\nimport \"C\"\nfunc main() { print(C.GoString(C.zlibVersion())) }\n")
	p.do("cd lib; gcc -shared -fPIC -Wl,-soname,libz.so.1 -o libz.so.1 z.c; ln -s libz.so.1 libz.so")
	// With a workspace, the project of the steps begins above the recipe.
	for _, layout := range []string{":", "rm build.json; cd ..; go work init app; cd app"} {
		p.do(layout + "; $quarry init")
		p.Quarry("run", "app/build.json^app").Expect(t, 0, "from the project")
	}
	p.do("sed -i 's|rpath,${SRCDIR}|rpath,/build/modules/m@v1|' main.go")
	if result := p.Quarry("run", "app/build.json^app"); result.Code == 0 {
		t.Errorf("with a library in a module, it printed %q", result.Stderr)
	} else {
		contains(t, "the refusal", result.Stderr, "m@v1/lib, which only the cluster has")
	}
}
