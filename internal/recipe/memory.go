package recipe

import (
	"errors"
	"strings"

	"github.com/dustin/go-humanize"

	"github.com/quarrylabs/quarry/internal/step"
)

var errNoSize = errors.New(`want a size above zero and up to 1PiB, such as "512MiB" or "1.5GB"`)

// ParseMemory reads an amount of memory as people write it.
func ParseMemory(text string) (int64, error) {
	bytes, err := humanize.ParseBytes(text)
	// The library drops commas, and so would read "1,5GB" as 15 GB.
	if err != nil || bytes == 0 || bytes > step.MaxMemory || strings.Contains(text, ",") {
		return 0, errNoSize
	}
	return int64(bytes), nil
}
