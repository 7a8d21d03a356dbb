package sandbox

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestMain(m *testing.M) {
	Main()
	if len(os.Args) == 3 && roles[os.Args[1]] != nil {
		roles[os.Args[1]](os.Args[2])
		return
	}
	os.Exit(m.Run())
}

var testEnv = []string{"HOME=/tmp", "PATH=/usr/local/bin:/usr/bin:/bin", "GORACE=atexit_sleep_ms=0"}

// A fixture is a Sandbox in a directory whose name is awkward for mount options.
type fixture struct {
	*Sandbox
	t testing.TB
}

func start(t testing.TB, config Config) fixture {
	t.Helper()
	config.Dir = filepath.Join(t.TempDir(), `a b:c,d\e`)
	must(t, os.Mkdir(config.Dir, 0o700))
	s, err := Start(config)
	must(t, err)
	t.Cleanup(func() {
		must(t, s.Close())
		must(t, RemoveAll(config.Dir))
	})
	return fixture{s, t}
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// layer makes a directory of executable files.
func (f fixture) layer(files map[string]string) string {
	dir, err := os.MkdirTemp(f.dir, "l:,")
	must(f.t, err)
	for name, text := range files {
		must(f.t, os.MkdirAll(filepath.Dir(filepath.Join(dir, name)), 0o755))
		must(f.t, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o755))
	}
	return dir
}

func (f fixture) spec(argv ...string) Spec {
	return Spec{Upper: f.layer(nil), Work: f.layer(nil), Argv: argv, Env: testEnv}
}

func (f fixture) shell(script string, layers ...string) Spec {
	spec := f.spec("sh", "-c", script)
	spec.Layers = layers
	return spec
}

func (f fixture) run(spec Spec) (Exit, string) {
	f.t.Helper()
	var output strings.Builder
	spec.Output = &output
	exit, err := f.Run(context.Background(), spec)
	must(f.t, err)
	return exit, strings.TrimSpace(output.String())
}

// expect runs a step that must succeed and print want.
func (f fixture) expect(spec Spec, want string) {
	f.t.Helper()
	if exit, output := f.run(spec); !exit.Success() || output != want {
		f.t.Errorf("%q %v and printed\n%s\nwant\n%s", spec.Argv, exit, output, want)
	}
}
