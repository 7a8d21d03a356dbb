package skim

// This file reads the scripts of CMake and Meson for what they do while they configure.

import (
	"maps"
	"path"
	"regexp"
	"slices"
	"strings"
)

var runsCommand = regexp.MustCompile(`(?i:execute_process|run_command)\s*\((?:[^()]|\([^()]*\))*\)`)

// mesonsMake matches the start of a call with a variable for make.
var mesonsMake = regexp.MustCompile(`^run_command\(\s*(\w+_)?g?make(_\w+)?`)

// Configures reports whether a file is such a script.
func Configures(file string) bool {
	return slices.Contains([]string{"CMakeLists.txt", "meson.build"}, path.Base(file)) || path.Ext(file) == ".cmake"
}

// Configuring takes the texts of the scripts by their paths. Of the signs, it gives only Copies, and those of the
// commands that start make. CMake's own nested builds work in directories that it has just made.
func Configuring(scripts map[string]string, root string) *Signs {
	s := &Signs{root: root, absent: map[string]bool{}}
	for _, name := range slices.Sorted(maps.Keys(scripts)) {
		text := comments.ReplaceAllString(scripts[name], "")
		s.readCopies(text)
		for _, call := range runsCommand.FindAllString(text, -1) {
			own := &Signs{root: root, texts: []string{mesonsMake.ReplaceAllString(call, "(make")}}
			for dir := path.Dir(name); dir != path.Dir(root); dir = path.Dir(dir) { // a variable may stand for any
				own.enter(dir)
			}
			if strings.Contains(call, "--build") || strings.Contains(call, "--version") || !own.readAll().Builds {
				continue
			}
			s.texts = append(s.texts, own.texts[0])
			for _, dir := range slices.Concat(own.dirs, own.found(words, call)) { // Meson joins paths with an operator
				s.enter(dir)
			}
		}
	}
	return s.readAll()
}
