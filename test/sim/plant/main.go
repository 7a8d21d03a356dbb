// Command plant shows that the simulator can fail. It plants one bug at a time, by
// an overlay that leaves the files as they are, and demands that a run catches it.
//
// Run it in the repository's root: go run ./test/sim/plant
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
)

var (
	seeds = flag.String("seeds", "5000", "the most runs to spend on one bug")
	only  = flag.String("only", "", "plant only the bugs whose names contain this")

	// A crash does not count: one of the checker's rules must be broken.
	catch = regexp.MustCompile(`seed \d+: broke .*`)
)

func main() {
	flag.Parse()
	status := 0
	for _, b := range bugs {
		if !strings.Contains(b.name, *only) {
			continue
		}
		verdict, err := b.hunt()
		if err != nil {
			verdict, status = "NOT CAUGHT: "+err.Error(), 1
		}
		fmt.Printf("%s\n    %s\n", b.name, verdict)
	}
	os.Exit(status)
}

// plant returns the text of the bug's file, with the bug in it.
func (b bug) plant(root string) (string, error) {
	text, err := os.ReadFile(filepath.Join(root, b.file))
	if count := strings.Count(string(text), b.sound); err == nil && count != 1 {
		err = fmt.Errorf("%s has %q %d times, not once", b.file, b.sound, count)
	}
	return strings.Replace(string(text), b.sound, b.bad, 1), err
}

// hunt returns the simulator's first complaint.
func (b bug) hunt() (string, error) {
	text, err := b.plant(".")
	if err != nil {
		return "", err
	}
	dir, err := os.MkdirTemp("", "plant")
	if err != nil {
		return "", err
	}
	defer os.RemoveAll(dir)
	planted, overlay := filepath.Join(dir, "planted.go"), filepath.Join(dir, "overlay.json")
	mapping, err := json.Marshal(map[string]map[string]string{"Replace": {b.file: planted}})
	if err := errors.Join(err, os.WriteFile(planted, []byte(text), 0o600), os.WriteFile(overlay, mapping, 0o600)); err != nil {
		return "", err
	}
	output, err := exec.CommandContext(context.Background(), "go", "test", "-overlay", overlay, "-vet=off", "-count=1", "-failfast",
		"-run", b.test, "./test/sim", "-seeds", *seeds).CombinedOutput()
	if complaint := catch.Find(output); complaint != nil {
		return string(complaint), nil
	}
	return "", errors.Join(err, errors.New(string(output)))
}
