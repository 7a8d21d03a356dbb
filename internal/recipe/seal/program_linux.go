//go:build !portable

package seal

// ownProgram returns the path that recipe.ProgramReference stands for.
func ownProgram() (string, error) { return "/proc/self/exe", nil }
