// Package logs reads and writes .ninja_log and .ninja_deps, in the formats of
// ninja 1.10 to 1.13, so that ninja and Quarry can take turns in a build directory.
//
// What is missing from the logs only makes ninja build again, so damage and doubt
// are met by leaving things out. To replace outputs without ever misleading ninja,
// even through a crash: [Logs.Forget] them, write them, [Logs.Record] them, and [Logs.Save].
package logs

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"
)

// The names of the logs.
const (
	CommandsFile = ".ninja_log"
	DepsFile     = ".ninja_deps"
)

// ClockTick bounds how far the clock that stamps files lags behind.
const ClockTick = 10 * time.Millisecond

// Logs holds both logs of a build directory. It is not safe for concurrent use.
type Logs struct {
	// Warnings names each log of an unknown version. Such a log is not read, and is started afresh, as ninja does.
	Warnings []string

	dir      string
	commands commandLog
	deps     depsLog
	written  time.Time // of the file of commands, when it was read
	recorded []string  // the outputs of the runs that are not on the disk yet
}

// Run is one finished command.
type Run struct {
	Outputs                 []Output
	Command, RspfileContent string
	Started                 time.Time     // ninja runs it again for an input that is newer than this
	Took                    time.Duration // zero keeps what is logged
	HasDeps                 bool          // the edge sets "deps"
	Deps                    []string      // canonical paths
}

// Output is a file that a command made.
type Output struct {
	Path     string
	Modified time.Time // zero if it is missing
}

// InstalledNinja returns the version of the ninja on the PATH, or "" if there is none.
func InstalledNinja() string {
	version, _ := exec.Command("ninja", "--version").Output()
	return string(version)
}

// Open reads the logs in dir, which need not exist. A log keeps its format. For
// a new one, ninjaVersion is asked which ninja will read it: see [InstalledNinja].
func Open(dir string, ninjaVersion func() string) (*Logs, error) {
	l := &Logs{dir: dir}
	if err := errors.Join(l.read(CommandsFile, l.commands.decode), l.read(DepsFile, l.deps.decode)); err != nil {
		return nil, err
	}
	if info, err := os.Stat(filepath.Join(dir, CommandsFile)); err == nil {
		l.written = info.ModTime()
	}
	if l.commands.version == 0 {
		l.commands.version, l.commands.changed = commandsVersionFor(ninjaVersion()), true
	}
	return l, nil
}

func (l *Logs) read(name string, decode func([]byte) error) error {
	path := filepath.Join(l.dir, name)
	data, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := decode(data); err != nil {
		l.Warnings = append(l.Warnings, fmt.Sprintf("%s is ignored: %v", path, err))
	}
	return nil
}

// Outputs returns, in order, every path that a command is known to have made, forgotten or not.
func (l *Logs) Outputs() []string { return slices.Sorted(maps.Keys(l.commands.entries)) }

// Has reports whether an output is among the Outputs.
func (l *Logs) Has(output string) bool {
	_, logged := l.commands.entries[output]
	return logged
}

// Current reports whether the log says that this command made the output.
func (l *Logs) Current(output, command, rspfileContent string) bool {
	entry, ok := l.commands.entries[output]
	return ok && entry.hash == l.commands.hash(command, rspfileContent)
}

// Started returns the time after which a change of an input makes the output out of date. It is zero if that is not logged.
func (l *Logs) Started(output string) time.Time {
	if mtime := l.commands.entries[output].mtime; mtime != 0 {
		return time.Unix(0, mtime)
	}
	return time.Time{}
}

// Deps returns what the command that made an output read, if that is logged.
func (l *Logs) Deps(output string) ([]string, bool) {
	numbers, known := l.NumberedDeps(output)
	inputs := make([]string, len(numbers))
	for i, number := range numbers {
		inputs[i] = l.deps.paths[number]
	}
	return inputs, known
}

// NumberedDeps is Deps, as places in Paths. The caller must not change them.
func (l *Logs) NumberedDeps(output string) ([]uint32, bool) {
	id, known := l.deps.ids[output]
	if record, ok := l.deps.records[id]; known && ok {
		return record.inputs, true
	}
	return nil, false
}

// Paths returns those of the log of dependencies. The list only grows.
func (l *Logs) Paths() []string { return l.deps.paths }

// Span returns times between which ninja last ran the command for an output. They are zero if that is not logged.
func (l *Logs) Span(output string) (from, to time.Time) {
	entry := l.commands.entries[output]
	if entry.mtime == 0 {
		return from, to
	}
	// The logged time lies within the run, which had ended when the log was last written.
	took, at := time.Duration(entry.endMillis-entry.startMillis+1)*time.Millisecond, time.Unix(0, entry.mtime)
	if to = at.Add(took); !l.written.Before(at) && l.written.Before(to) { // the two may share a tick
		to = l.written
	}
	return at.Add(-took - ClockTick), to.Add(ClockTick)
}

// DatesByStart reports whether the ninja that reads this log notes when a command began, and not its output's time.
func (l *Logs) DatesByStart() bool { return l.commands.version >= commandsOfNinja112 }

// HasDeps reports whether the log of dependencies vouches for an output of that age.
func (l *Logs) HasDeps(output string, modified time.Time) bool {
	id, known := l.deps.ids[output]
	record, ok := l.deps.records[id]
	return known && ok && record.mtime >= timestamp(modified)
}

// Forget makes ninja build the outputs again. That is on the disk when it returns.
func (l *Logs) Forget(outputs ...string) error {
	var lines []byte
	for _, output := range outputs {
		if l.commands.entries[output].hash != 0 {
			l.commands.set(output, 0, 0)
			lines = l.commands.appendLine(lines, output)
		}
	}
	if lines == nil {
		return nil
	}
	return l.append(CommandsFile, lines)
}

// Renew moves the outputs' last run forward to the given time. That is on the disk when it returns.
func (l *Logs) Renew(to time.Time, outputs ...string) error {
	for _, output := range outputs {
		if l.Started(output).Before(to) {
			l.Date(to, output)
		}
	}
	return l.Checkpoint()
}

// Date gives the outputs' last run another time.
func (l *Logs) Date(to time.Time, outputs ...string) {
	for _, output := range outputs {
		if entry := l.commands.entries[output]; entry.hash != 0 {
			l.commands.set(output, timestamp(to), entry.hash)
			l.recorded = append(l.recorded, output)
		}
	}
}

func (l *Logs) append(name string, data []byte) error {
	file, err := os.OpenFile(filepath.Join(l.dir, name), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o666)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	return errors.Join(err, file.Close())
}

// Record logs a run, in place of any earlier one for its outputs.
func (l *Logs) Record(run Run) {
	hash := l.commands.hash(run.Command, run.RspfileContent)
	for _, output := range run.Outputs {
		l.commands.set(output.Path, timestamp(run.Started), hash)
		if run.HasDeps && !l.deps.set(output.Path, timestamp(output.Modified), run.Deps) {
			l.commands.set(output.Path, 0, 0)
		}
		if entry, logged := l.commands.entries[output.Path]; logged {
			if run.Took > 0 {
				entry.startMillis, entry.endMillis = 0, int(run.Took.Milliseconds())
			}
			l.commands.entries[output.Path], l.recorded = entry, append(l.recorded, output.Path)
		}
	}
}

// timestamp returns a time as ninja logs it.
func timestamp(t time.Time) int64 {
	if t.IsZero() {
		return 0
	}
	return max(t.UnixNano(), 1) // 0 means a missing file
}

// Save writes each log that has changed.
func (l *Logs) Save() error {
	l.recorded = nil
	// Dependencies go first, since it is the command's entry that vouches for them.
	if err := l.write(DepsFile, &l.deps.changed, l.deps.encode); err != nil {
		return err
	}
	return l.write(CommandsFile, &l.commands.changed, l.commands.encode)
}

// Checkpoint adds to the files the runs that have been recorded since they were last written. Save must have come
// first.
func (l *Logs) Checkpoint() error {
	var lines []byte
	for _, output := range l.recorded {
		lines = l.commands.appendLine(lines, output)
	}
	deps := l.deps.encodeMore(l.recorded)
	if l.recorded = nil; len(deps) > 0 {
		if err := l.append(DepsFile, deps); err != nil {
			return err
		}
	}
	return l.append(CommandsFile, lines)
}

// write replaces a log's bytes. It keeps the file, and so its owner. Like ninja, it syncs nothing.
func (l *Logs) write(name string, changed *bool, encode func() []byte) error {
	if !*changed {
		return nil
	}
	path := filepath.Join(l.dir, name)
	if err := os.MkdirAll(filepath.Dir(path), 0o777); err != nil {
		return err
	}
	var err error
	if name == CommandsFile {
		err = overwriteLines(path, encode())
	} else {
		err = os.WriteFile(path, encode(), 0o666)
	}
	*changed = err != nil
	return err
}

// overwriteLines never empties the file, since every edge would then be due after a kill. Empty lines cover the old end until that is cut off.
func overwriteLines(path string, lines []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o666)
	if err != nil {
		return err
	}
	info, err := file.Stat()
	if err == nil {
		_, err = file.Write(append(lines, bytes.Repeat([]byte{'\n'}, max(int(info.Size())-len(lines), 0))...))
	}
	if err == nil {
		err = file.Truncate(int64(len(lines)))
	}
	return errors.Join(err, file.Close())
}
