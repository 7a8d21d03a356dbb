package execute

import (
	"errors"
	"testing"
	"testing/fstest"

	"github.com/quarrylabs/quarry/internal/builder/shortage"
)

func TestAShortageOfTerminalsSpoilsOnlyTheRunsThatAskForOne(t *testing.T) {
	inEachMode(t, func(t *testing.T, m mode) {
		r := m.newRig(t, 1<<30)
		r.meter = shortage.NewMeterBy(fstest.MapFS{
			"kernel/pty/nr":      {Data: []byte("3071\n")},
			"kernel/pty/max":     {Data: []byte("4096\n")},
			"kernel/pty/reserve": {Data: []byte("1024\n")},
		})
		for _, asks := range []string{": </dev/ptmx", "cd /dev/pts; : <ptmx"} {
			script := "(" + asks + ") || true; : >out"
			_, plain := r.try(shell(script, "out"))
			_, observed := r.try(inWorkspace(script), r.mounts(files{"b": "/", "s": "/"})...)
			if !errors.Is(plain, shortage.ErrNoTerminals) || !errors.Is(observed, shortage.ErrNoTerminals) {
				t.Errorf("%s gave %v, and in a workspace %v", asks, plain, observed)
			}
		}
		r.output(shell("echo >out", "out"))
		r.output(shell("head -c 16 /dev/urandom >out", "out"))
	})
}
