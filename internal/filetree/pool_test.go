package filetree_test

import (
	"fmt"
	"io"
	"os"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/filetree"
)

func layWide(t *testing.T) string {
	t.Helper()
	files := map[string]string{}
	for i := range 1500 {
		files[fmt.Sprintf("a/%d/%d/f%d", i%5, i%15, i)] = fmt.Sprint(i)
	}
	return lay(t, files)
}

func TestOverlappingPathsAgreeWithSeparateScans(t *testing.T) {
	root := layWide(t)
	var paths []string
	for i := range 150 {
		paths = append(paths, fmt.Sprintf("%s/a/%d/%d", root, i%5, i%15), fmt.Sprintf("%s/a/%d/..", root, i%5), fmt.Sprintf("%s/a/%d/%d/f%d", root, i%5, i%15, i))
	}
	bundle := new(content.Bundle)
	scanner := filetree.NewScanner(bundle, filetree.Options{})
	alone := map[string]content.Node{}
	for _, i := range []int{0, 1, 2, len(paths) - 3, len(paths) - 2, len(paths) - 1} {
		node, err := scan(t, new(content.Bundle), paths[i])
		succeed(t, err)
		alone[paths[i]] = node
	}
	// The second call meets finished scans, and a bundle that has been searched.
	for _, paths := range [][]string{paths[2:3], paths} {
		nodes, err := scanner.Resolve(t.Context(), paths)
		succeed(t, err)
		for i, node := range nodes {
			if want, known := alone[paths[i]]; (known && node != want) || bundle.Get(node.Digest) == nil {
				t.Fatalf("%s is %v, want %v and its blob", paths[i], node, want)
			}
		}
	}
	if blob := bundle.Get(content.Sum([]byte("in no file"))); blob != nil {
		t.Errorf("found %s", blob.Origin)
	}
}

func TestFirstFaultIsReported(t *testing.T) {
	root := layWide(t)
	succeed(t, unix.Mkfifo(root+"/a/1/6/pipe", 0o600), unix.Mkfifo(root+"/a/3/3/pipe", 0o600), unix.Mkfifo(root+"/a/4/pipe", 0o600))
	for range 10 {
		if _, err := scan(t, new(content.Bundle), root); err == nil || !strings.Contains(err.Error(), "/a/1/6/pipe") {
			t.Fatalf("got %v", err)
		}
	}
}

func TestScanKeepsNoDescriptorOfTheProcess(t *testing.T) {
	root := layWide(t)
	reader, writer, err := os.Pipe()
	succeed(t, err)
	defer reader.Close()
	for range 10 {
		_, err := scan(t, new(content.Bundle), root)
		succeed(t, err)
	}
	succeed(t, writer.Close(), reader.SetReadDeadline(time.Now().Add(time.Minute)))
	if _, err := io.ReadAll(reader); err != nil {
		t.Errorf("a thread still holds the pipe: %v", err)
	}
}

func TestScanReadsFilesOfOtherUsers(t *testing.T) {
	const path = "/etc/passwd"
	data, err := os.ReadFile(path)
	succeed(t, err)
	if node, err := scan(t, new(content.Bundle), path); err != nil || node.Ref != content.RefOf(data) {
		t.Errorf("got %v, %v", node, err)
	}
}

// A keyed build asks the cache about each directory as it is finished, beside the scan.
func TestDirectoriesAreFinishedLongBeforeTheScanIs(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	files := map[string]string{}
	for i := range 1200 {
		files[fmt.Sprintf("%02d/%02d", i/60, i%60)], files[fmt.Sprintf("%02d/below/a", i/60)] = "early", "early"
	}
	root, bundle := lay(t, files), new(content.Bundle)
	var once sync.Once
	scanner := filetree.NewScanner(bundle, filetree.Options{Hashed: func([]*content.Directory) {
		once.Do(func() { succeed(t, os.WriteFile(root+"/19/00", []byte("late"), 0o600)) })
	}})
	_, err := scanner.Resolve(t.Context(), []string{root})
	if succeed(t, err); bundle.Get(content.Sum([]byte("late"))) == nil {
		t.Error("the last directory was read before the first was told of")
	}
}
