package manifest

import "slices"

// Files puts in the place of each phony target the files that it stands for.
func Files(targets []*Node) (files []*Node) {
	seen := map[*Node]bool{}
	for pending := slices.Clone(targets); len(pending) > 0; pending = pending[1:] {
		switch node := pending[0]; {
		case seen[node]:
		case node.Producer != nil && node.Producer.Phony:
			seen[node], pending = true, append(pending, node.Producer.AllInputs()...)
		default:
			seen[node], files = true, append(files, node)
		}
	}
	return files
}
