package shortage

import (
	"errors"
	"fmt"
	"io/fs"
)

// ErrNoFiles reports that the machine refused to open a file, or nearly.
var ErrNoFiles = errors.New("the builder's machine ran out of open files: see fs.file-max")

// ErrLimitChanged reports a run that was refused a descriptor by a limit that somebody else had set.
var ErrLimitChanged = errors.New("the step's limit on open files was changed from outside")

// ErrNoTerminals reports a run that was refused a pseudo-terminal, or looked for one and had Findings.FewTerminals.
var ErrNoTerminals = errors.New("the builder's machine ran out of terminals: see kernel.pty.max")

// ErrNoWatches reports a run that was refused an instance or a watch of inotify, or the like of fanotify. All steps
// share the stock of the builder's user.
var ErrNoWatches = errors.New("the builder's machine ran out of instances or watches of inotify or fanotify: " +
	"see fs.inotify.max_user_instances, fs.inotify.max_user_watches and fs.fanotify")

// fewTerminals takes /proc/sys. All steps share what the kernel does not reserve for the machine's own users.
func fewTerminals(settings fs.FS) bool {
	var taken, most, reserved int64
	for name, value := range map[string]*int64{"nr": &taken, "max": &most, "reserve": &reserved} {
		text, _ := fs.ReadFile(settings, "kernel/pty/"+name)
		if _, err := fmt.Sscan(string(text), value); err != nil {
			return false
		}
	}
	return taken >= usable(most-reserved)
}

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
