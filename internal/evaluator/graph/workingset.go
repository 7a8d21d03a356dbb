package graph

import "github.com/quarrylabs/quarry/internal/content"

// KindPage stands for a page of a recipe, other than the first, among the blobs to fetch. It is never stored.
const KindPage content.Kind = 0x10

// A WorkingSet is one build's view of the Memo's content. It holds what the build
// has asked for until that is released, however soon the Memo forgets.
type WorkingSet struct {
	memo        *Memo
	directories map[content.Digest]*content.Directory
	pages       map[content.Digest]*Page
	unstored    map[content.Digest]*content.Directory // merged, and so not to be fetched

	// Encoded bytes that were fetched since they were last released.
	directoryBytes, otherBytes int64
	used                       bool    // a step has got its result or its identity since then
	soleSeeker                 *seeker // if all those directories were fetched for it

	Other int64 // bytes of memory that the driver holds besides
}

// parsedPerEncodedByte is about how much larger content is in memory, at most, than in the cache.
const parsedPerEncodedByte = 3

func (w *WorkingSet) bytes() int64 {
	return (w.directoryBytes+w.otherBytes)*parsedPerEncodedByte + w.Other
}

var emptyDirectory = content.NewDirectory(nil)

// Directory returns nil unless the directory is at hand.
func (w *WorkingSet) Directory(ref content.Ref) *content.Directory {
	if ref == content.Empty {
		return emptyDirectory
	}
	if directory, ok := w.memo.directories.Get(ref.Digest); ok {
		return directory
	}
	if directory := w.directories[ref.Digest]; directory != nil {
		return directory
	}
	return w.unstored[ref.Digest]
}

// Page returns a page, or the first page of a recipe, or nil if that is not at hand.
func (w *WorkingSet) Page(blob content.Node) *Page {
	page := w.pages[blob.Digest]
	if page == nil {
		page, _ = w.memo.pages.Get(blob.Digest)
	}
	if page == nil || (page.Root != nil) != (blob.Kind == content.KindRecipe) {
		return nil
	}
	return page
}

// Pin holds a directory, a page or a recipe's first page, and says whether it was at hand.
func (w *WorkingSet) Pin(blob content.Node) bool {
	if blob.Kind == content.KindDirectory {
		directory := w.Directory(blob.Ref)
		if directory != nil {
			w.pinDirectory(directory)
		}
		return directory != nil
	}
	page := w.Page(blob)
	if page != nil {
		w.pinPage(blob.Digest, page)
	}
	return page != nil
}

// Offer shares a directory with all builds, and returns the copy that they use.
func (w *WorkingSet) Offer(directory *content.Directory) *content.Directory {
	return w.memo.directories.Add(directory.Digest, directory)
}

// AddDirectory offers a directory to all builds, and holds it.
func (w *WorkingSet) AddDirectory(directory *content.Directory) { w.pinDirectory(w.Offer(directory)) }

// AddPage offers a page to all builds, and holds it.
func (w *WorkingSet) AddPage(digest content.Digest, page *Page) {
	w.pinPage(digest, w.memo.pages.Add(digest, page))
}

func (w *WorkingSet) pinDirectory(directory *content.Directory) {
	if w.directories == nil {
		w.directories = map[content.Digest]*content.Directory{}
	}
	w.directories[directory.Digest] = directory
}

func (w *WorkingSet) pinPage(digest content.Digest, page *Page) {
	if w.pages == nil {
		w.pages = map[content.Digest]*Page{}
	}
	w.pages[digest] = page
}

// Pinned counts what is.
func (w *WorkingSet) Pinned() int { return len(w.directories) + len(w.pages) }

// Release lets go of all that is pinned.
func (w *WorkingSet) Release() {
	w.ReleaseDirectories()
	w.pages, w.otherBytes = nil, 0
}

// ReleaseDirectories lets go of the directories alone.
func (w *WorkingSet) ReleaseDirectories() {
	w.directories, w.directoryBytes, w.used, w.soleSeeker = nil, 0, false, nil
}
