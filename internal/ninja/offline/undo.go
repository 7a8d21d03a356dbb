package offline

// This file undoes a run of a command. A step cannot get back an input that it has changed, so it first saves those
// that the command is likely to change.

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"time"
)

const maxSavedBytes = 256 << 20

type savedFiles struct {
	found survey
	data  map[Path][]byte
}

// saveFiles takes the wanted files that are only bytes, a mode and a time.
func saveFiles(wanted func(Path) bool) (*savedFiles, error) {
	found, err := surveyBefore(wanted)
	s, room := &savedFiles{found, map[Path][]byte{}}, int64(maxSavedBytes)
	for _, path := range slices.Sorted(maps.Keys(found)) {
		info := found[path].info
		if info == nil || !info.Mode().IsRegular() || hasOtherNames(info) || info.Size() > room {
			continue
		}
		extra, err := readAttributes(path, info)
		if data, unread := readUnseen(path); err == nil && unread == nil && len(extra) == 0 {
			s.data[path], room = data, room-info.Size()
		}
	}
	return s, err
}

// restore takes sorted paths.
func (s *savedFiles) restore(changed []Path) error {
	for _, path := range changed {
		was, existed := s.found[path]
		data, isSaved := s.data[path]
		if existed && !isSaved {
			return fmt.Errorf("it changes %s, so it cannot run twice", path)
		}
		err := os.RemoveAll(string(path))
		if isSaved {
			err = errors.Join(err, create(string(path), was.info.Mode(), bytes.NewReader(data)),
				os.Chtimes(string(path), time.Time{}, was.info.ModTime()))
		}
		if err != nil {
			return err
		}
	}
	return nil
}
