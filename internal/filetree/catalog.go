package filetree

import (
	"encoding/binary"
	"sync"

	"github.com/quarrylabs/quarry/internal/content"
)

// A catalog says where a file with a given digest was seen. An upload asks about
// few of a checkout's files, so nothing is spent on one until then.
type catalog struct {
	mu      sync.Mutex
	batches []batch
	entries int
	table   index[slot] // nil until it is needed

	// An upload asks about the files of the directories that it has listed. While those are few, they spare the table.
	listed map[content.Digest]slot
	// It also asks whether the user's own keys are among the files. A few searches cost less than the table.
	searches int
}

// A map takes ten times as long to fill as the table, so it is for a small share of the files, or for a few.
const mostListed, listedShare = 4096, 16

const mostSearches = 4

// A batch holds entries whose paths are prefix and their names.
type batch struct {
	prefix  string
	entries []content.Entry
}

// A slot counts batches from 1, so that the zero slot is free.
type slot struct{ batch, entry int32 }

// add takes entries that no longer change.
func (c *catalog) add(prefix string, entries []content.Entry) (number int32) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.batches, c.entries, c.table = append(c.batches, batch{prefix, entries}), c.entries+len(entries), nil
	return int32(len(c.batches))
}

// addDirectory adds a directory's files, and returns its own blob.
func (c *catalog) addDirectory(path string, directory *content.Directory) *content.Blob {
	blob, number := directory.Blob(), c.add(path+"/", directory.Entries)
	blob.Below = func() []content.Ref {
		c.noteListed(number)
		return directory.Below()
	}
	return blob
}

func (c *catalog) noteListed(number int32) {
	c.mu.Lock()
	defer c.mu.Unlock()
	entries := c.batches[number-1].entries
	if c.table != nil || len(c.listed)+len(entries) > max(mostListed, c.entries/listedShare) {
		return
	}
	for i := range entries {
		if entries[i].Kind == content.KindFile {
			c.listed[entries[i].Digest] = slot{number, int32(i)}
		}
	}
}

// Size implements content.Catalog.
func (c *catalog) Size(digest content.Digest) (int64, bool) {
	if _, entry := c.find(digest); entry != nil {
		return entry.Size, true
	}
	return 0, false
}

// Blob implements content.Catalog.
func (c *catalog) Blob(digest content.Digest) *content.Blob {
	prefix, entry := c.find(digest)
	if entry == nil {
		return nil
	}
	at := location{prefix + entry.Name}
	return &content.Blob{Ref: entry.Ref, Open: at.openFile, Origin: at.path}
}

// find returns the entry of a file, or nil.
func (c *catalog) find(digest content.Digest) (prefix string, entry *content.Entry) {
	c.mu.Lock()
	defer c.mu.Unlock()
	found, listed := c.listed[digest]
	if !listed && c.table == nil && c.searches < mostSearches {
		c.searches++
		found = c.search(&digest)
	} else if !listed {
		if c.table == nil {
			c.index()
		}
		found = *c.slotOf(&digest)
	}
	if found.batch == 0 {
		return "", nil
	}
	batch := &c.batches[found.batch-1]
	return batch.prefix, &batch.entries[found.entry]
}

func (c *catalog) search(digest *content.Digest) slot {
	for i, batch := range c.batches {
		for j := range batch.entries {
			if entry := &batch.entries[j]; entry.Digest[0] == digest[0] && entry.Digest == *digest && entry.Kind == content.KindFile {
				return slot{int32(i + 1), int32(j)}
			}
		}
	}
	return slot{}
}

func (c *catalog) index() {
	c.table = newIndex[slot](c.entries)
	for i, batch := range c.batches {
		for j := range batch.entries {
			if entry := &batch.entries[j]; entry.Kind == content.KindFile {
				*c.slotOf(&entry.Digest) = slot{int32(i + 1), int32(j)}
			}
		}
	}
}

func (c *catalog) slotOf(digest *content.Digest) *slot {
	return c.table.slot(binary.LittleEndian.Uint64(digest[:]), func(s slot) bool { return c.batches[s.batch-1].entries[s.entry].Digest == *digest })
}
