package layout

import "strings"

// IsGits reports whether an absolute path is a .git, or lies in one. Git neither shares nor lists as ignored what is there.
func IsGits(name string) bool { return strings.Contains(name+"/", "/.git/") }
