package ninja

// A command that is not observed finds its old outputs. This file tells whether it has added to one, or emptied it and written the same beginning.

import (
	"crypto/sha256"
	"io"
	"runtime/debug"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/ninja/disk"
)

// watchGrowth precedes a run, and the function that it returns must follow that. It fills in grown.
func (a *attempt) watchGrowth() (end func()) {
	var ends []func()
	for _, id := range a.task.outputs {
		was, name := a.files.Stat(id), a.files.Path(id)
		if !a.plain || a.task.action || !was.IsRegular() || was.Size == 0 {
			continue
		}
		if page, signature, digest := markPage(name), a.files.Sign(id, disk.Bytes), a.files.Node(id).Digest; page != nil {
			ends = append(ends, func() {
				if now := disk.StatOf(name); a.seen.Files == nil && now.Inode == was.Inode && now.Size > was.Size && keptItsBytes(name, page, was.Size, digest) {
					a.grown[id] = signature
				}
				_ = unix.Munmap(page) // it is a mapping
			})
		}
	}
	return func() {
		for _, end := range ends {
			end()
		}
	}
}

// markPage maps a file privately, and changes the first byte of that copy. Linux drops the copy if the file is emptied. It returns nil if it cannot.
func markPage(name string) []byte {
	file, err := disk.Open(name)
	if err != nil {
		return nil
	}
	defer file.Close()
	page, err := unix.Mmap(int(file.Fd()), 0, 1, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE)
	if err == nil {
		orFault(func() { page[0] = ^page[0] })
	}
	return page
}

// keptItsBytes reports whether a file still begins as it did, and has not been emptied since its page was marked.
func keptItsBytes(name string, page []byte, size int64, digest content.Digest) (kept bool) {
	file, err := disk.Open(name)
	if err != nil {
		return false
	}
	defer file.Close()
	first, hash := make([]byte, 1), sha256.New()
	if _, err := file.ReadAt(first, 0); err != nil {
		return false
	}
	orFault(func() { kept = page[0] != first[0] })
	_, _ = io.CopyN(hash, file, size) // the digest will differ
	return kept && content.Digest(hash.Sum(nil)) == digest
}

// orFault gives up on a page whose file another program has just emptied.
func orFault(use func()) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() { _ = recover() }()
	use()
}
