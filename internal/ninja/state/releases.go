package state

// This file reads what each release has stored. No old result stays in use, but which edge made which file is kept.

import (
	"encoding/gob"
	"path/filepath"

	"github.com/quarrylabs/quarry/internal/ninja/disk"
)

// formats go by their headers, which are of one length. No release wrote version 2.
var formats = map[string]func(*gob.Decoder, *stored) error{
	"quarry ninja state 1\n": readVersion1,
	"quarry ninja state 3\n": readVersion3,
	"quarry ninja state 4\n": readPresent, // it only lacks two sights, Replaced and Leftover.Commands
	header:                   readPresent,
}

func readPresent(from *gob.Decoder, into *stored) error { return from.Decode(into) }

// readVersion3 is for two releases. The earlier one lacked some fields.
func readVersion3(from *gob.Decoder, into *stored) error {
	if err := from.Decode(into); err != nil {
		return err
	}
	clear(into.Kept.Tools)
	for _, record := range into.Kept.Records {
		record.Old = true
		for i := range record.Wrote {
			record.Wrote[i].Unsure, record.Wrote[i].Kind = false, 0 // these bytes were padding
		}
	}
	return nil
}

// readVersion1 makes the record of a failed run from the files that an edge created, and that are as it left them.
func readVersion1(from *gob.Decoder, into *stored) error {
	var old struct {
		Dir     string
		Written map[string]struct {
			Edge    string
			Stat    struct{ Size, Modified int64 }
			Created bool
		}
		Adopted map[string]bool
	}
	if err := from.Decode(&old); err != nil {
		return err
	}
	into.Kept.Dir, _ = filepath.EvalSymlinks(old.Dir) // one that has gone is another directory
	files, records := disk.New(), into.Kept.Records
	for name, written := range old.Written {
		id := files.Resolve(disk.Root, name, false, nil)
		if now := files.Stat(id); !written.Created || old.Adopted[name] || !now.IsDir() && (now.Size != written.Stat.Size || now.Modified != written.Stat.Modified) {
			continue
		}
		if records[written.Edge] == nil {
			records[written.Edge] = &Record{Old: true}
		}
		records[written.Edge].Wrote = append(records[written.Edge].Wrote, Write{File: id, After: files.Sign(id, disk.Bytes)})
	}
	for _, record := range records {
		record.SortWrites()
	}
	into.Files = files.Save()
	return nil
}
