package gocacheprog

import (
	"crypto/sha256"
	"debug/buildinfo"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/rogpeppe/go-internal/cache"
)

// A toolchain is the digest of the programs that make a shared result, and of the headers that the standard library's
// assembly takes from other directories. Go's keys have only a release's version, which a patched build of it has too.
type toolchain [sha256.Size]byte

// readToolchain goes by the variables that the go command sets.
func readToolchain() (toolchain, error) {
	tool := func(name string) string { return filepath.Join(os.Getenv("GOTOOLDIR"), name) }
	command, all := filepath.Join(os.Getenv("GOROOT"), "bin", "go"), sha256.New()
	paths := []string{tool("compile"), tool("asm"), tool("cover"), tool("preprofile"), command}
	for i, path := range append(paths, assemblyHeaders()...) {
		size, err := copyFile(all, path)
		if err == nil && i < len(paths) {
			err = checkIsGosOwn(path)
		}
		if err != nil && (path == tool("compile") || !errors.Is(err, fs.ErrNotExist)) {
			return toolchain{}, fmt.Errorf("cannot tell which compiler this is: %w", err)
		}
		_, _ = fmt.Fprintf(all, "%255s%20d", filepath.Base(path), size) // a hash takes all
	}
	return toolchain(all.Sum(nil)), nil
}

// checkIsGosOwn refuses a wrapper, whose bytes say nothing of the program behind it.
func checkIsGosOwn(path string) error {
	name := filepath.Base(path)
	if info, err := buildinfo.ReadFile(path); err != nil || info.Path != "cmd/"+name {
		return fmt.Errorf("%s is not Go's own %q, and may start any other program", path, name)
	}
	return nil
}

func assemblyHeaders() (paths []string) {
	root := os.Getenv("GOROOT")
	for _, pattern := range []string{"pkg/include/*.h", "src/runtime/*.h", "src/runtime/cgo/*.h"} {
		names, _ := fs.Glob(os.DirFS(root), pattern) // which is well formed
		for _, name := range names {
			paths = append(paths, filepath.Join(root, name))
		}
	}
	return paths
}

func copyFile(to io.Writer, path string) (int64, error) {
	file, err := os.Open(path)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	return io.Copy(to, file)
}

func (t toolchain) isInstalled() bool {
	now, err := readToolchain()
	return err == nil && now == t
}

// key returns that of a result that may be shared. Release 0.8 shared every result, under Go's own key.
func (t toolchain) key(action cache.ActionID) cache.ActionID {
	return cache.Subkey(action, fmt.Sprintf("quarry 5 %x", t))
}
