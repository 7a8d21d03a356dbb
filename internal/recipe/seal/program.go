package seal

// IsProgram reports whether a path that Files are asked for stands for recipe.ProgramReference.
func IsProgram(path string) bool {
	own, err := ownProgram()
	return err == nil && path == own
}
