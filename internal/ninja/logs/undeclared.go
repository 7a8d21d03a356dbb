package logs

// Commands write files that their edges do not declare. The log tells of those in two ways: it lists the
// ones that Quarry has seen written, under names that mean nothing to ninja, and it says when ninja ran each command.

import (
	"fmt"
	"strings"
	"time"
)

const (
	// undeclaredPrefix begins the entry of an undeclared output. With the file's own name, "ninja -t cleandead" would remove it.
	undeclaredPrefix = ".quarry/made/:"
	// endEntry is the last entry that Quarry writes, so all after it are ninja's.
	endEntry = ".quarry/end"
	// announced stands in for the time of a file that is yet to be written.
	announced = 1
)

// RecordUndeclared logs that a command has made the file at a path, and returns its name among Outputs.
func (l *Logs) RecordUndeclared(path string, modified time.Time) string {
	l.commands.set(undeclaredPrefix+path, timestamp(modified), 0)
	return undeclaredPrefix + path
}

// Announce logs on the disk that a command is about to make a file, in case this program is killed. Save takes that back.
func (l *Logs) Announce(path string) error {
	if strings.ContainsAny(path, "\t\n") {
		return nil // the format has no escapes
	}
	l.commands.changed = true
	return l.append(fmt.Appendf(nil, "0\t0\t%d\t%s\t0\n", announced, undeclaredPrefix+path))
}

// IsAnnounced reports whether one of Outputs has yet to be given the time of its file.
func (l *Logs) IsAnnounced(output string) bool { return l.commands.entries[output].mtime == announced }

// Undeclared returns the time that the file at a path had when a command had made it. It is zero if that is not logged.
func (l *Logs) Undeclared(path string) time.Time { return l.Ended(undeclaredPrefix + path) }

// PathOf returns the file that one of Outputs stands for.
func PathOf(output string) string { return strings.TrimPrefix(output, undeclaredPrefix) }

// DropUndeclared removes one of Outputs, if that is an undeclared one.
func (l *Logs) DropUndeclared(output string) {
	if strings.HasPrefix(output, undeclaredPrefix) {
		delete(l.commands.entries, output)
		l.commands.changed = true
	}
}

// A Span is about when ninja ran the command for an output. It begins and ends no later than the command did.
type Span struct {
	Output     string
	Start, End time.Time
	Made       time.Time // the time that ninja logged for the output
	// Unsure says that only Made places it, which for an output that was left as it was is an input's time.
	Unsure bool
}

type line struct {
	output string
	commandEntry
}

// TakeSpans returns the commands that ninja has run since Quarry last wrote the log, which was last changed at the given time.
func (l *Logs) TakeSpans(changed time.Time) (spans []Span) {
	lines := l.commands.foreign
	l.commands.foreign, l.commands.changed = nil, l.commands.changed || len(lines) > 0
	millis := func(n int) time.Duration { return time.Duration(n) * time.Millisecond }
	for unsure := false; len(lines) > 0; changed = (time.Time{}) {
		// Times count from the start of each build, and commands are logged as they end.
		first := len(lines) - 1
		for first > 0 && lines[first-1].endMillis <= lines[first].endMillis {
			first--
		}
		began := changed.Add(-millis(lines[len(lines)-1].endMillis))
		for _, one := range lines[first:] {
			if byOutput := time.Unix(0, one.mtime).Add(-millis(one.endMillis)); byOutput.After(began) {
				began = byOutput
			}
		}
		// Lines at the start that do not fit are those of a shorter build before it. One with no output fits anywhere.
		rest := first
		for i, one := range lines[first:] {
			span := Span{one.output, began.Add(millis(one.startMillis)), began.Add(millis(one.endMillis + 1)), time.Unix(0, one.mtime), unsure}
			if rest == first+i && one.mtime != 0 && (!span.Made.After(span.Start.Add(-ClockTick)) || !span.Made.Before(span.End.Add(ClockTick))) {
				rest++
				continue
			}
			spans = append(spans, span)
		}
		if unsure && rest == len(lines) { // none fits even its own output, as in a damaged log
			rest = first
		}
		lines, unsure = lines[:rest], rest > first
	}
	return spans
}

// ClockTick bounds how far the clock that stamps files lags behind.
const ClockTick = 10 * time.Millisecond
