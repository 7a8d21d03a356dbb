package offline

// This file keeps the real times of files once an edge has written them down for later, as tar and ninja do.
// Such an edge does not repeat in any case, so its notes may hold the clock.

import (
	"archive/tar"
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// keepClock gives the changes their real times, and returns true, if one of them has noted a time after a moment.
func keepClock(changes []Change, moment time.Time) bool {
	if !slices.ContainsFunc(changes, func(change Change) bool {
		return !change.Removed && change.Mode.IsRegular() && notesTimes(string(change.Path), moment)
	}) {
		return false
	}
	for i := range changes {
		if info := lookAt(string(changes[i].Path)); info != nil && changes[i].Time == nil {
			changes[i].Clock = info.ModTime().UnixNano()
		}
	}
	return true
}

// notesTimes reports whether a file is a log of ninja's with an entry, or an archive with a member from between a moment and now.
func notesTimes(path string, moment time.Time) bool {
	if filepath.Base(path) == ".ninja_log" {
		log, _ := os.ReadFile(path) // what cannot be read here tells no later edge anything
		return bytes.ContainsRune(log, '\t')
	}
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	for archive := tar.NewReader(file); ; {
		member, err := archive.Next()
		if err != nil {
			return false
		} else if member.ModTime.After(moment) && member.ModTime.Before(time.Now()) {
			return true
		}
	}
}
