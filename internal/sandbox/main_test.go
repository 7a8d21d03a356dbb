package sandbox

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

func TestMain(m *testing.M) {
	Main()
	if len(os.Args) == 3 && roles[os.Args[1]] != nil {
		roles[os.Args[1]](os.Args[2])
		return
	}
	code := m.Run()
	if guarded = CanGuard() == nil; guarded {
		code = max(code, m.Run())
	}
	os.Exit(code)
}

// guarded is the mode of a fixture. Each test runs in both, where the machine allows that.
var guarded bool

func onlyIf(t *testing.T, mode bool) {
	if guarded != mode {
		t.Skip("it is for the other mode")
	}
}

var system = []string{"/usr", "/bin", "/sbin", "/lib", "/lib64", "/etc/alternatives", "/etc/ld.so.cache"}

var testEnv = []string{"HOME=/tmp", "PATH=/usr/local/bin:/usr/bin:/bin", "GORACE=atexit_sleep_ms=0"}

// A fixture is a Sandbox without FUSE, in a directory whose name is awkward for mount options.
type fixture struct {
	*Sandbox
	t      testing.TB
	onDisk bool
}

func start(t testing.TB, config Config) fixture {
	t.Helper()
	config.NoFuse = true
	return startAsIs(t, config)
}

func startAsIs(t testing.TB, config Config) fixture {
	t.Helper()
	config.Dir, config.Guarded = filepath.Join(t.TempDir(), `a b:c,d\e`), guarded
	config.System = append(config.System, system...)
	must(t, os.Mkdir(config.Dir, 0o700))
	s, err := Start(config)
	must(t, err)
	t.Cleanup(func() {
		if t.Failed() {
			t.Log("guarded:", guarded)
		}
		must(t, s.Close())
		must(t, RemoveAll(config.Dir))
	})
	return fixture{Sandbox: s, t: t}
}

func (f fixture) disk() fixture {
	f.onDisk = true
	return f
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// fill writes executable files for a step.
func (f fixture) fill(dir string, files map[string]string) {
	for name, text := range files {
		must(f.t, os.MkdirAll(filepath.Dir(filepath.Join(dir, name)), 0o755))
		must(f.t, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o755))
	}
	if guarded {
		must(f.t, filepath.WalkDir(dir, func(path string, _ os.DirEntry, _ error) error {
			return os.Lchown(path, hostID, hostID)
		}))
	}
}

// layer fills a new directory of the shelf.
func (f fixture) layer(files map[string]string) Dir {
	dir, err := os.MkdirTemp(f.Shelf(), `l:,\`)
	must(f.t, err)
	must(f.t, os.Chmod(dir, 0o755))
	f.fill(dir, files)
	return Dir{Shelf: true, Name: filepath.Base(dir)}
}

func (f fixture) path(dir Dir) string { return f.Shelf() + "/" + dir.Name }

// tools has this program, as test.
func (f fixture) tools() Dir {
	program, err := os.ReadFile("/proc/self/exe")
	must(f.t, err)
	return f.layer(map[string]string{"test": string(program)})
}

func (f fixture) spec(argv ...string) Spec {
	if (f.onDisk || f.diskOnly) && unix.Access(fuseDevice, unix.R_OK|unix.W_OK) != nil {
		f.t.Skip("a volume takes", fuseDevice)
	}
	space, err := f.NewSpace(f.onDisk)
	must(f.t, err)
	f.t.Cleanup(space.Release)
	return Spec{Space: space, Argv: argv, Env: testEnv}
}

func (f fixture) shell(script string, lower ...Dir) Spec {
	spec := f.spec("sh", "-c", script)
	if len(lower) > 0 {
		spec.Lower = lower[0]
	}
	return spec
}

// inTurn runs a step, and frees its jail for the next.
func (f fixture) inTurn(spec Spec) (Exit, string) {
	f.t.Helper()
	defer spec.Space.Release()
	return f.run(spec)
}

func (f fixture) run(spec Spec) (Exit, string) {
	f.t.Helper()
	var output strings.Builder
	spec.Output = &output
	exit, err := f.Run(context.Background(), spec)
	if errors.Is(err, ErrHindered) && spec.Observe != nil && !spec.Hindered { // as a builder does
		spec.Space, spec.Hindered = f.spec().Space, true
		return f.run(spec)
	}
	must(f.t, err)
	exit.PeakMemory = 0 // so that exits compare
	return exit, strings.TrimSpace(output.String())
}

// expect runs a step that must succeed and print want.
func (f fixture) expect(spec Spec, want string) {
	f.t.Helper()
	if exit, output := f.run(spec); !exit.Success() || output != want {
		f.t.Errorf("%q %v and printed\n%s\nwant\n%s", spec.Argv, exit, output, want)
	}
}
