package main

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// writeManifest describes the same copies to ninja. Names here need no escapes.
func (l *listing) writeManifest(steps map[string]listedStep) error {
	manifest := bytes.NewBufferString("rule cp\n  command = cp $in $out\n")
	for _, name := range slices.Sorted(maps.Keys(steps)) {
		if steps[name].Run == nil {
			continue
		}
		for _, from := range steps[name].Inputs {
			if producer, made := strings.CutSuffix(from, "^out"); made {
				from = "made/" + producer
			}
			fmt.Fprintf(manifest, "build made/%s: cp %s\n", name, from)
		}
	}
	return os.WriteFile(filepath.Join(l.checkout, "build.ninja"), manifest.Bytes(), 0o644)
}

// timeNinja has local ninja do what Quarry has just done, with no sandbox and nothing shared.
func (l *listing) timeNinja(ctx context.Context, label string) error {
	start := time.Now()
	if output, err := exec.CommandContext(ctx, l.ninja, "-C", l.checkout, "--quiet").CombinedOutput(); err != nil {
		return fmt.Errorf("ninja: %w: %s", err, output)
	}
	l.printf("  ninja, %s: %.3f s\n", label, time.Since(start).Seconds())
	return nil
}
