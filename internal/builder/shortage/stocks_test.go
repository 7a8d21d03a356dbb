package shortage

import (
	"errors"
	"testing"
	"testing/fstest"
)

func TestAMachineWithoutFilesSpoilsRunsButOneWithoutTerminalsDoesNot(t *testing.T) {
	settings := func(files, terminals string) fstest.MapFS {
		return fstest.MapFS{
			"fs/file-nr": {Data: []byte(files + "\t0\t100000\n")}, "kernel/pty/nr": {Data: []byte(terminals + "\n")},
			"kernel/pty/max": {Data: []byte("4096\n")}, "kernel/pty/reserve": {Data: []byte("1024\n")},
		}
	}
	for want, meanwhile := range map[error]fstest.MapFS{
		nil: settings("90000", "3070"), ErrNoFiles: settings("99990", "0"),
	} {
		m := NewMeter()
		end := m.Begin()
		for _, now := range []fstest.MapFS{meanwhile, settings("10", "1")} {
			m.mu.Lock()
			m.settings = now
			m.mu.Unlock()
			m.sampleAgain()
		}
		if got := end().Shortage; !errors.Is(got, want) {
			t.Errorf("got %v, want %v", got, want)
		}
	}
}
