package bazel

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/test/harness"
)

// onNewMachine runs a script in a checkout, with empty local caches and that program as GOCACHEPROG.
func onNewMachine(t *testing.T, w *harness.Workspace, program, script string) string {
	t.Helper()
	shell, err := exec.LookPath("sh")
	harness.Check(t, err)
	env := []string{
		"GOCACHEPROG=" + program + " gocacheprog", "GOCACHE=", "XDG_CACHE_HOME=" + harness.TempDir(t),
		"QUARRY_CONFIG=" + w.Config, "GOTOOLCHAIN=local", "CGO_ENABLED=1", "GOFLAGS=-trimpath -buildvcs=false",
		"GOWORK=off", "HOME=", "XDG_CONFIG_HOME=", "GOPATH=" + w.Home(),
	}
	result := w.StartProgram(env, shell, "-c", script).Wait()
	return result.Stdout + result.Stderr
}

// Each case has two commits, whose files have equal sizes and times. They differ where a file has "@".
func TestGoSharesNothingThatItsKeyDoesNotCover(t *testing.T) {
	t.Parallel()
	c := up(t, "--builders", "0", "--schedulers", "1", "--caches", "1")
	const test = `package m; import ("os"; "testing"); `
	cases := map[string]struct {
		script string
		files  map[string]string
	}{
		"a C header": {"go run .", map[string]string{
			"include/v.h": "#define V @\n",
			"m.go":        "package main\n// #include \"include/v.h\"\nimport \"C\"\nfunc main() { println(`got`, C.V) }",
		}},
		"a header of assembly": {"go run .", map[string]string{
			"include/v.h": "#define V @\n",
			"v.s":         "#include \"include/v.h\"\nDATA ·v(SB)/8, $V\nGLOBL ·v(SB), 16, $8\n",
			"m.go":        "package main; var v int64; func main() { println(`got`, v) }",
		}},
		"a file that a test reads": {"go test -vet=off -v .", map[string]string{
			"testdata/v": "got @",
			"m_test.go":  test + "func TestIt(t *testing.T) { v, _ := os.ReadFile(`testdata/v`); t.Log(string(v)) }",
		}},
		"a file that a test reads early": {"go test -vet=off -v .", map[string]string{
			"testdata/v": "got @",
			"m_test.go":  test + "var v, _ = os.ReadFile(`testdata/v`); func TestIt(t *testing.T) { t.Log(string(v)) }",
		}},
		"the module index": {"go run .", map[string]string{
			"p1/p.go": "package p; const V = 1", "p2/p.go": "package p; const V = 2",
			"m.go": "package main; import `m/p@`; func main() { println(`got`, p.V) }",
		}},
	}
	for name, each := range cases {
		t.Run(name, func(t *testing.T) {
			w := c.Workspace(t)
			w.Write("go.mod", "module m\n")
			for _, commit := range []string{"1", "2"} {
				for path, text := range each.files {
					w.Write(path, strings.ReplaceAll(text, "@", commit))
				}
				w.Shell("find . -exec touch -d 2020-01-01 {} +")
				contains(t, onNewMachine(t, w, harness.Program(t), each.script), "got "+commit)
			}
		})
	}
	t.Run("the standard library is still shared", func(t *testing.T) {
		said := onNewMachine(t, c.Workspace(t), harness.Program(t), "go build runtime")
		said += onNewMachine(t, c.Workspace(t), harness.Program(t), "go build -v runtime")
		equal(t, "compiled", said, "")
	})
}

func TestGosCompilerIsHeardOnEveryMachine(t *testing.T) {
	t.Parallel()
	w := up(t, "--builders", "0", "--schedulers", "1", "--caches", "1").Workspace(t)
	w.Write("go.mod", "module m\n")
	w.Write("m.go", "package m; func F() {}")
	for range 2 {
		contains(t, onNewMachine(t, w, harness.Program(t), "go build -gcflags=-m ."), "can inline F")
	}
}

// Release 0.8 shared every result. The cluster begins as one of 0.9, which serves that client.
func TestWhatReleaseEightSharedForGoIsNoHit(t *testing.T) {
	t.Parallel()
	dir := harness.TempDir(t)
	c := harness.UpWith(t, harness.ProgramAt(t, harness.NinthRelease), dir,
		"--builders", "0", "--schedulers", "1", "--caches", "1", "--gateways", "1")
	w := c.Workspace(t)
	w.Write("go.mod", "module m\n")
	w.Write("m.go", "package m")
	compile := func(program string) {
		equal(t, "compiled first", onNewMachine(t, w, program, "go build -v ."), "m\n")
		equal(t, "compiled again", onNewMachine(t, w, program, "go build -v ."), "")
	}
	compile(harness.ProgramAt(t, "da274770"))
	c.Process().Terminate().Expect(t, 0)
	harness.UpIn(t, dir)
	compile(harness.Program(t))
}
