package step

import (
	"unsafe"

	"github.com/quarrylabs/quarry/internal/content"
)

// TextBytes counts the task's name, its command, and its inputs' paths and link targets, shared or not.
func (t *Task) TextBytes() int64 {
	bytes := len(t.Name) + len(t.Command)
	for i := range t.Inputs {
		bytes += len(t.Inputs[i].Path) + len(t.Inputs[i].Node.Target)
	}
	return int64(bytes)
}

// Weight is about the memory that a copy of the task takes, with its place in an index.
func (t *Task) Weight() int64 {
	const indexBytes = 80
	return t.TextBytes() + int64(indexBytes+int(unsafe.Sizeof(*t))+len(t.Inputs)*int(unsafe.Sizeof(content.Mount{})))
}
