//go:build !linux || portable

package filetree

import "os"

// hasWriter knows of none: only Linux tells.
func hasWriter(*os.Root, string) bool { return false }
