// Package chunk says how blobs are cut up, on the wire and on disk.
package chunk

// Bytes is the length of every chunk but a blob's last.
const Bytes = 2 << 20

// Large reports whether a blob of that size has several chunks.
func Large(size int64) bool { return size > Bytes }

// Count returns how many chunks a blob of that size has.
func Count(size int64) int64 {
	if size <= 0 {
		return 0
	}
	return (size-1)/Bytes + 1
}

// Length returns the length of one chunk of a blob, or 0 if it has no such chunk.
func Length(size, index int64) int {
	if index < 0 || index >= Count(size) {
		return 0
	}
	return int(min(Bytes, size-index*Bytes))
}

// Unread is the size that a node gives a reader for a copy which it cannot read for now.
const Unread = -2
