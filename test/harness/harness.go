// Package harness drives the real quarry program from outside: it starts local
// clusters, runs commands, and kills, pauses, wipes and restarts nodes.
//
// It knows only what users know, and imports nothing of the product. Nothing that
// it starts outlives the test binary. It waits for conditions, never for a time.
package harness

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"
)

// Patience is how long a test waits for anything before it calls it a hang.
const Patience = 150 * time.Second

// scratch holds what tests share. Main sets it.
var scratch string

// Main runs a package's tests, and then stops what they shared. Call it from TestMain.
func Main(m *testing.M) {
	var err error
	if scratch, err = os.MkdirTemp("", "quarry-test-"); err != nil {
		panic(err)
	}
	code := m.Run()
	if shared != nil {
		_ = shared.up.Terminate()
	}
	if code == 0 || os.Getenv("QUARRY_SHOW_BUGS") != "" { // the test of a known bug fails in every run
		_ = removeTree(scratch)
	} else {
		fmt.Println("The program and the shared cluster's logs are in", scratch)
	}
	os.Exit(code)
}

var moduleRoot = sync.OnceValues(func() (string, error) {
	goMod, err := exec.Command("go", "env", "GOMOD").Output()
	return filepath.Dir(strings.TrimSpace(string(goMod))), err
})

var program = sync.OnceValues(func() (string, error) {
	if path := os.Getenv("QUARRY_PROGRAM"); path != "" {
		return filepath.Abs(path)
	}
	return build("quarry")
})

var portableProgram = sync.OnceValues(func() (string, error) { return build("portable", "-tags=portable") })

func build(name string, flags ...string) (string, error) {
	root, err := moduleRoot()
	if err != nil {
		return "", err
	}
	// "go test" reuses a result unless something that the test itself read has changed.
	for _, dir := range []string{"cmd", "internal", "go.sum"} {
		err := filepath.Walk(filepath.Join(root, dir), func(_ string, _ fs.FileInfo, err error) error { return err })
		if err != nil {
			return "", err
		}
	}
	path := filepath.Join(scratch, name)
	build := exec.Command("go", "build", "-buildvcs=false", "-o", path)
	build.Args, build.Dir = append(append(build.Args, flags...), "./cmd/quarry"), root
	if output, err := build.CombinedOutput(); err != nil {
		return "", fmt.Errorf("building quarry: %w\n%s", err, output)
	}
	return path, nil
}

// Program returns the path of quarry, which it builds once, unless QUARRY_PROGRAM names one.
// That tries another version, and is off so that the tests judge this tree. Set it to see a new test fail without its
// fix. Unmeasured; no journal entry.
func Program(t testing.TB) string {
	t.Helper()
	path, err := program()
	Check(t, err)
	return path
}

// PortableProgram returns the path of the client for macOS, built for this machine.
func PortableProgram(t testing.TB) string {
	t.Helper()
	path, err := portableProgram()
	Check(t, err)
	return path
}

// SourcePath returns the path of a file of this repository.
func SourcePath(t testing.TB, relative string) string {
	t.Helper()
	root, err := moduleRoot()
	Check(t, err)
	return filepath.Join(root, relative)
}

// Check ends the test if there is an error.
func Check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// Await returns once the condition holds.
func Await(t testing.TB, what string, condition func() bool) {
	t.Helper()
	deadline := time.Now().Add(Patience)
	for pause := 5 * time.Millisecond; !condition(); pause = min(2*pause, 200*time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("waited %v for %s", Patience, what)
		}
		time.Sleep(pause)
	}
}

// TempDir is like t.TempDir, but also removes directories that deny their owner access.
func TempDir(t testing.TB) string {
	t.Helper()
	dir := t.TempDir()
	t.Cleanup(func() { Check(t, removeTree(dir)) })
	return dir
}

func removeTree(root string) error {
	if os.RemoveAll(root) == nil {
		return nil
	}
	err := filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.IsDir() {
			return err
		}
		return os.Chmod(path, 0o700)
	})
	return errors.Join(err, os.RemoveAll(root))
}
