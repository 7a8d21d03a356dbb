package shortage

import (
	"errors"
	"fmt"
	"io/fs"
)

// ErrNoFiles reports that the machine refused to open a file, or nearly.
var ErrNoFiles = errors.New("the builder's machine ran out of open files: see fs.file-max")

// checkFiles looks at the machine's open files, whose refusals the kernel does not count.
// It takes /proc/sys. A bound that cannot be read there is none.
func checkFiles(settings fs.FS) error {
	var open, unused, most int64
	text, _ := fs.ReadFile(settings, "fs/file-nr")
	if _, _ = fmt.Sscan(string(text), &open, &unused, &most); most > 0 && open >= usable(most) {
		return ErrNoFiles
	}
	return nil
}
