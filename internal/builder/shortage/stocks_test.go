package shortage

import (
	"errors"
	"io/fs"
	"os"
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

func TestASettingThatIsKeptOpenIsReadAnew(t *testing.T) {
	dir := t.TempDir()
	settings := newOpenSettings(dir)
	for _, want := range []string{"100\n", "7\n"} {
		if err := os.WriteFile(dir+"/nr", []byte(want), 0o600); err != nil {
			t.Fatal(err)
		}
		if got, err := fs.ReadFile(settings, "nr"); string(got) != want || err != nil {
			t.Errorf("got %q, %v, want %q", got, err, want)
		}
	}
	for range 2 {
		if got, err := fs.ReadFile(machineSettings, "fs/file-nr"); len(got) == 0 || err != nil {
			t.Errorf("the machine's open files: %q, %v", got, err)
		}
	}
}
