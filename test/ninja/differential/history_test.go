package differential

import (
	"path"
	"regexp"
	"strings"
)

// A history tells which of a checkout's stale files Quarry may leave.
type history struct {
	projects []*project // the present one is last
	// unseen has the files of which Quarry can have no record: ninja or a killed build wrote them, or its records were removed.
	unseen map[string]bool
}

func (h *history) noteUnseen(before, after tree) {
	for name, now := range after {
		h.unseen[name] = h.unseen[name] || now != before[name]
	}
}

var edgeLine = regexp.MustCompile(`(?m)^  description = edge (\S+)$`)

// mayStay is false for what an edge that is still there was seen to create. A directory may stay for what it holds.
func (h *history) mayStay(name string, files tree) bool {
	if h.unseen[name] {
		return true
	}
	for other := range files {
		if path.Dir(other) == name {
			return true // that one is judged by itself
		}
	}
	for _, earlier := range h.projects {
		for source := range earlier.files { // the user has emptied its directory
			if strings.HasPrefix(source, path.Join(earlier.build, name)+"/") && !strings.HasPrefix(source, earlier.build+"/") && files[name].mode.IsDir() {
				return true
			}
		}
		for _, match := range edgeLine.FindAllStringSubmatch(earlier.manifest.String(), -1) {
			// An edge's depfile and side outputs are named after its output, whose directory stays too.
			output := match[1]
			if !h.projects[len(h.projects)-1].declares(output) && (strings.HasPrefix(output+"/", name+"/") || strings.HasPrefix(name, strings.TrimSuffix(output, path.Ext(output))+".")) {
				return true
			}
		}
	}
	return false
}
