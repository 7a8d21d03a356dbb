package content

import "unsafe"

// Footprint estimates the memory that entries take, with their names and targets.
func Footprint(entries []Entry) int64 {
	const slackBytes = 8 // by which the allocator rounds a text up
	bytes := len(entries) * int(unsafe.Sizeof(Entry{})+slackBytes)
	for i := range entries {
		bytes += len(entries[i].Name) + len(entries[i].Target)
	}
	return int64(bytes)
}

// Footprint estimates the memory that the directory takes. For short links that is ten times its Size.
func (d *Directory) Footprint() int64 { return int64(unsafe.Sizeof(*d)) + Footprint(d.Entries) }
