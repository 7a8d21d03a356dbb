package main

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/quarrylabs/quarry/internal/fakerepo/runner"
)

// twins are two copies of one configured checkout: ninja builds one, and Quarry the other. Each is moved to
// the same path for its turn, so outputs that hold the path can be compared too.
type twins struct {
	*benchmark
	project             *project
	path                string
	forNinja, forQuarry string
	client              runner.Client
	differed            bool
}

const buildDir = "build-load"

// bookkeeping matches what the tools keep in a build directory for themselves.
var bookkeeping = []string{".ninja_log", ".ninja_deps", ".quarry*"}

func (p *project) checkOut(ctx context.Context, b *benchmark) (*twins, error) {
	path := b.newPath("checkout")
	t := &twins{benchmark: b, project: p, path: path, forNinja: path + "-ninja", forQuarry: path + "-quarry", client: b.newClient()}
	configure := []string{"cmake", "-G", "Ninja", "-S", path, "-B", filepath.Join(path, buildDir)}
	if _, err := os.Stat(filepath.Join(p.source, "meson.build")); err == nil {
		configure = []string{"meson", "setup", filepath.Join(path, buildDir), path}
	}
	for _, setting := range p.settings {
		configure = append(configure, "-D"+setting)
	}
	for _, argv := range [][]string{{"cp", "-a", p.source + "/.", path}, configure, {"cp", "-a", path, t.forQuarry}} {
		if _, err := runTool(ctx, argv...); err != nil {
			return nil, err
		}
	}
	return t, os.Rename(path, t.forNinja)
}

func runTool(ctx context.Context, argv ...string) ([]byte, error) {
	output, err := exec.CommandContext(ctx, argv[0], argv[1:]...).CombinedOutput()
	if err != nil {
		return nil, fmt.Errorf("%s: %w\n%s", argv[0], err, output[max(0, len(output)-2000):])
	}
	return output, nil
}

func (t *twins) apply(c change, n int) error {
	if c.file == "" {
		return nil
	}
	for _, twin := range []string{t.forNinja, t.forQuarry} {
		path := filepath.Join(twin, strings.ReplaceAll(c.file, "%d", strconv.Itoa(n)))
		text, err := os.ReadFile(path)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		if err := os.WriteFile(path, fmt.Appendf(text, c.line, n), 0o644); err != nil {
			return err
		}
	}
	return nil
}

// timeTurn moves a twin to the path, and times a tool that is given ninja's arguments.
func (t *twins) timeTurn(twin string, tool func(args []string) error) (time.Duration, error) {
	if err := os.Rename(twin, t.path); err != nil {
		return 0, err
	}
	syscall.Sync() // Neither tool is to pay for the other's writes.
	start := time.Now()
	err := tool(append([]string{"-C", filepath.Join(t.path, buildDir)}, t.project.targets...))
	return time.Since(start), errors.Join(err, os.Rename(t.path, twin))
}

var ninjaStatusLine = regexp.MustCompile(`(?m)^\[\d+/\d+\] `)

func (t *twins) runNinja(ctx context.Context) (edges int, took time.Duration, err error) {
	took, err = t.timeTurn(t.forNinja, func(args []string) error {
		output, err := runTool(ctx, append([]string{cmp.Or(t.ninja, "ninja")}, args...)...)
		edges = len(ninjaStatusLine.FindAll(output, -1))
		return err
	})
	return edges, took, err
}

func (t *twins) runQuarry(ctx context.Context) (id string, took time.Duration, err error) {
	ctx, cancel := context.WithTimeout(ctx, t.timeout)
	defer cancel()
	var build runner.Build
	took, err = t.timeTurn(t.forQuarry, func(args []string) error {
		output, _, err := t.client.Run(ctx, append([]string{"ninja"}, args...)...)
		if err != nil {
			return fmt.Errorf("%w\n%s", err, bytes.TrimSpace(output))
		}
		return json.Unmarshal(output, &build)
	})
	return build.ID, took, err
}

// compare prints whether both build directories hold the same files and links.
func (t *twins) compare() error {
	ignored := slices.Concat(bookkeeping, t.project.ignored)
	want, err := describeTree(filepath.Join(t.forNinja, buildDir), ignored)
	if err != nil {
		return err
	}
	got, err := describeTree(filepath.Join(t.forQuarry, buildDir), ignored)
	if err != nil {
		return err
	}
	var differing []string
	for path := range want {
		if got[path] != want[path] {
			differing = append(differing, path)
		}
		delete(got, path)
	}
	for path := range got {
		differing = append(differing, path)
	}
	if len(differing) > 0 {
		slices.Sort(differing)
		t.differed = true
		t.printf("  DIFFERENT from ninja's: %s\n", firstFew(differing))
	} else {
		t.printf("  all %d files equal ninja's\n", len(want))
	}
	return nil
}

// describeTree returns each link's target, and each file's executable bit and hash.
func describeTree(root string, ignored []string) (map[string]string, error) {
	described := map[string]string{}
	return described, filepath.Walk(root, func(path string, info fs.FileInfo, err error) error {
		if err != nil {
			return err
		}
		name := strings.TrimPrefix(path, root+"/")
		skip := slices.ContainsFunc(ignored, func(pattern string) bool {
			matched, _ := filepath.Match(pattern, info.Name())
			return matched
		})
		switch {
		case skip && info.IsDir():
			return filepath.SkipDir
		case skip || info.IsDir():
		case info.Mode()&fs.ModeSymlink != 0:
			described[name], err = os.Readlink(path)
		default:
			var data []byte
			data, err = os.ReadFile(path)
			described[name] = fmt.Sprintf("%t %x", info.Mode()&0o100 != 0, sha256.Sum256(data))
		}
		return err
	})
}
