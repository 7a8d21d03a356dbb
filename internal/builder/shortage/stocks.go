package shortage

import (
	"errors"
	"fmt"
	"io/fs"
)

var (
	// ErrNoFiles reports that the machine refused to open a file, or nearly.
	ErrNoFiles = errors.New("the builder's machine ran out of open files: see fs.file-max")
	// ErrNoTerminals is the same for a pseudo-terminal.
	ErrNoTerminals = errors.New("the builder's machine ran out of pseudo-terminals: see kernel.pty.max")
)

// checkStocks looks at what all of a machine's programs draw on, and the kernel refuses without a count.
// It takes /proc/sys. A bound that cannot be read there is none.
func checkStocks(settings fs.FS) error {
	read := func(name string, numbers ...any) {
		text, _ := fs.ReadFile(settings, name)
		_, _ = fmt.Sscan(string(text), numbers...)
	}
	var files, unused, mostFiles, terminals, mostTerminals, reserved int64
	read("fs/file-nr", &files, &unused, &mostFiles)
	if read("kernel/pty/nr", &terminals); terminals > 0 {
		read("kernel/pty/max", &mostTerminals)
		read("kernel/pty/reserve", &reserved) // for the machine's own /dev/pts
	}
	switch {
	case mostFiles > 0 && files >= usable(mostFiles):
		return ErrNoFiles
	case mostTerminals > reserved && terminals >= usable(mostTerminals-reserved):
		return ErrNoTerminals
	}
	return nil
}
