package layout

import (
	"encoding/json"
	"os"
	"path"
	"strings"
)

// recordedSource returns the source directory that the generator of dir has noted there, or "".
func recordedSource(dir string) string {
	var meson struct{ Directories struct{ Source string } }
	if data, err := os.ReadFile(path.Join(dir, "meson-info/meson-info.json")); err == nil && json.Unmarshal(data, &meson) == nil {
		return meson.Directories.Source
	}
	cache, _ := os.ReadFile(path.Join(dir, "CMakeCache.txt")) // without one, the manifest is another's
	_, rest, _ := strings.Cut(string(cache), "\nCMAKE_HOME_DIRECTORY:INTERNAL=")
	value, _, _ := strings.Cut(rest, "\n")
	return strings.TrimSuffix(value, "\r")
}
