//go:build !linux || portable

package seal

import "errors"

func ownProgram() (string, error) {
	return "", errors.New("builders cannot run the client for macOS; " +
		"name a copy of quarry for Linux, by its path or by what 'quarry put' printed")
}
