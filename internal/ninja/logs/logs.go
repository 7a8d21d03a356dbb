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

// Logs holds both logs of a build directory. It is not safe for concurrent use.
type Logs struct {
	// Warnings names each log of an unknown version. Such a log is not read, and is started afresh, as ninja does.
	Warnings []string

	dir      string
	commands commandLog
	deps     depsLog
}

// Run is one finished command.
type Run struct {
	Outputs                 []Output
	Command, RspfileContent string
	Started                 time.Time // ninja runs it again for an input that is newer than this
	HasDeps                 bool      // the edge sets "deps"
	Deps                    []string  // canonical paths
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
func (l *Logs) Deps(output string) ([]string, bool) { return l.deps.lookUp(output) }

// Ended returns a time by which the command that last made an output had ended. It is zero if that is not logged.
func (l *Logs) Ended(output string) time.Time {
	entry := l.commands.entries[output]
	if entry.mtime == 0 {
		return time.Time{}
	}
	if l.commands.version == commandsOfNinja110 || PathOf(output) != output { // it logs the output's own time
		return time.Unix(0, entry.mtime)
	}
	return time.Unix(0, entry.mtime).Add(l.Took(output))
}

// Took returns how long the last command that ninja ran for an output took.
func (l *Logs) Took(output string) time.Duration {
	entry := l.commands.entries[output]
	return time.Duration(entry.endMillis-entry.startMillis+1) * time.Millisecond
}

// Lead returns how long the first build had been running when ninja created its log.
func (l *Logs) Lead() time.Duration {
	return time.Duration(l.commands.entries[l.commands.first].endMillis) * time.Millisecond
}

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
	return l.append(lines)
}

// Pause is Forget for outputs that ninja would leave alone. The log still tells this program so, even after a crash.
func (l *Logs) Pause(command, rspfileContent string, started time.Time, outputs ...string) error {
	return l.setAndAppend(^l.commands.hash(command, rspfileContent), started, outputs)
}

// Resume takes back a Pause, for outputs that are as they were.
func (l *Logs) Resume(command, rspfileContent string, started time.Time, outputs ...string) error {
	return l.setAndAppend(l.commands.hash(command, rspfileContent), started, outputs)
}

// Redate changes only the time of an output's entry.
func (l *Logs) Redate(output string, started time.Time) {
	l.commands.set(output, timestamp(started), l.commands.entries[output].hash)
}

// RedateDeps has the log of dependencies vouch for an output that has a new time.
func (l *Logs) RedateDeps(output string, modified time.Time) {
	if deps, known := l.Deps(output); known {
		l.deps.set(output, timestamp(modified), deps)
	}
}

// Paused reports whether the log said that this command made the output, until a Pause.
func (l *Logs) Paused(output, command, rspfileContent string) bool {
	return l.commands.entries[output].hash == ^l.commands.hash(command, rspfileContent)
}

func (l *Logs) setAndAppend(hash uint64, started time.Time, outputs []string) error {
	var lines []byte
	for _, output := range outputs {
		if _, known := l.commands.entries[output]; known {
			l.commands.set(output, timestamp(started), hash)
			lines = l.commands.appendLine(lines, output)
		}
	}
	return l.append(l.commands.appendLine(lines, endEntry))
}

func (l *Logs) append(lines []byte) error {
	file, err := os.OpenFile(filepath.Join(l.dir, CommandsFile), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o666)
	if err != nil {
		return err
	}
	_, err = file.Write(lines)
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
	// Dependencies go first, since it is the command's entry that vouches for them.
	if err := l.write(DepsFile, &l.deps.changed, l.deps.encode); err != nil {
		return err
	}
	return l.write(CommandsFile, &l.commands.changed, l.commands.encode)
}

// Checkpoint puts on the disk what has been recorded so far. Unlike Save, it may be called while commands are running.
func (l *Logs) Checkpoint() error {
	if err := l.write(DepsFile, &l.deps.changed, l.deps.encode); err != nil {
		return err
	}
	var lines []byte
	for _, output := range l.Outputs() {
		if PathOf(output) == output && output != endEntry {
			lines = l.commands.appendLine(lines, output)
		}
	}
	return l.append(l.commands.appendLine(lines, endEntry))
}

// write replaces a log's bytes. It keeps the file, whose birth tells when building began. Like ninja, it syncs nothing.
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
