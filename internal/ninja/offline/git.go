package offline

import "github.com/quarrylabs/quarry/internal/sandbox/tracer"

// pathsLookedUp implements standin.Looks. A builder of release 0.9 tells of none.
func pathsLookedUp() (paths []string) {
	accesses, _ := tracer.Recall()
	for _, access := range accesses {
		paths = append(paths, access.Path)
	}
	return paths
}
