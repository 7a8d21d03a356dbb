package logs

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
)

// The versions of .ninja_log. Ninja discards a log of any version but its own.
const (
	commandsOfNinja110 = 5 // and 1.11
	commandsOfNinja112 = 6
	commandsOfNinja113 = 7

	commandsHeader = "# ninja log v%d\n"
)

// commandLog is .ninja_log: a header, then a line for each run of each output, of which the last counts.
type commandLog struct {
	version int
	entries map[string]commandEntry
	changed bool
}

type commandEntry struct {
	startMillis, endMillis int // by which ninja estimates progress
	mtime                  int64
	hash                   uint64
}

func commandsVersionFor(ninjaVersion string) int {
	var major, minor int
	_, _ = fmt.Sscanf(ninjaVersion, "%d.%d", &major, &minor)
	switch {
	case major == 1 && minor < 12:
		return commandsOfNinja110
	case major == 1 && minor == 12:
		return commandsOfNinja112
	}
	return commandsOfNinja113
}

func (c *commandLog) hash(command, rspfileContent string) uint64 {
	if rspfileContent != "" {
		command += ";rspfile=" + rspfileContent
	}
	if c.version < commandsOfNinja113 {
		return murmurHash([]byte(command))
	}
	return rapidHash([]byte(command))
}

func (c *commandLog) set(output string, mtime int64, hash uint64) {
	entry, ok := c.entries[output]
	if ok && entry.mtime == mtime && entry.hash == hash || strings.ContainsAny(output, "\t\n") {
		return // the format has no escapes
	}
	entry.mtime, entry.hash = mtime, hash
	c.entries[output], c.changed = entry, true
}

// decode skips damaged lines, as ninja does.
func (c *commandLog) decode(data []byte) error {
	c.entries = map[string]commandEntry{}
	if len(data) == 0 {
		return nil
	}
	header, body, _ := strings.Cut(string(data), "\n")
	var version int
	if _, err := fmt.Sscanf(header+"\n", commandsHeader, &version); err != nil || version < commandsOfNinja110 || version > commandsOfNinja113 {
		return fmt.Errorf("its header %.40q is not that of ninja 1.10 to 1.13", header)
	}
	c.version = version
	for text := range strings.Lines(body) {
		if output, entry, ok := decodeCommandLine(text); ok {
			c.entries[output] = entry
		}
	}
	c.changed = !strings.HasSuffix(string(data), "\n") // no line may be added to half a one
	return nil
}

func decodeCommandLine(line string) (output string, entry commandEntry, ok bool) {
	line, whole := strings.CutSuffix(line, "\n")
	fields := strings.Split(strings.TrimSuffix(line, "\r"), "\t")
	if !whole || len(fields) != 5 {
		return "", entry, false
	}
	// A damaged number reads as 0, with which ninja builds the output again.
	entry.startMillis, _ = strconv.Atoi(fields[0])
	entry.endMillis, _ = strconv.Atoi(fields[1])
	entry.mtime, _ = strconv.ParseInt(fields[2], 10, 64)
	entry.hash, _ = strconv.ParseUint(fields[4], 16, 64)
	return fields[3], entry, true
}

func (c *commandLog) encode() []byte {
	data := fmt.Appendf(nil, commandsHeader, c.version)
	for _, output := range slices.Sorted(maps.Keys(c.entries)) {
		data = c.appendLine(data, output)
	}
	return data
}

func (c *commandLog) appendLine(data []byte, output string) []byte {
	e := c.entries[output]
	return fmt.Appendf(data, "%d\t%d\t%d\t%s\t%x\n", e.startMillis, e.endMillis, e.mtime, output, e.hash)
}
