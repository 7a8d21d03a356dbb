// Package version says which program this is, and which others it can work with.
package version

import (
	"fmt"
	"runtime/debug"
	"strings"
)

// Release is the number at the top of the changelog.
const Release = "0.8.0"

// Protocol numbers the meaning of the messages between nodes and clients. Nodes work
// together only if theirs are equal. Raise it when an earlier program would misread or drop
// something that matters, such as a new kind of fact.
const Protocol = 8

// A Version identifies a program.
type Version struct {
	Program  string
	Protocol int
}

// Unstated stands for a peer that states no version, in the message that refuses it.
var Unstated = Version{Program: "from before version checks", Protocol: 1}

// Own returns this program's version: its release, and the commit if Go has noted one.
func Own() Version {
	if info, ok := debug.ReadBuildInfo(); ok {
		for _, setting := range info.Settings {
			if setting.Key == "vcs.revision" {
				return Version{fmt.Sprintf("%s+%.12s", Release, setting.Value), Protocol}
			}
		}
	}
	return Version{Release, Protocol}
}

func (v Version) String() string { return fmt.Sprintf("%s (protocol %d)", v.Program, v.Protocol) }

const (
	agentFormat = "quarry/%s protocol/%d"
	maxProgram  = 100
)

// UserAgent returns the version as a client states it. Its form must never change.
func (v Version) UserAgent() string { return fmt.Sprintf(agentFormat, v.Program, v.Protocol) }

// OfUserAgent returns the version that a user agent starts with, or Unstated.
func OfUserAgent(agent string) Version {
	var v Version
	_, err := fmt.Sscanf(agent, agentFormat, &v.Program, &v.Protocol)
	if err != nil || len(v.Program) > maxProgram || strings.ContainsFunc(v.Program, func(r rune) bool { return r < '!' || r > '~' }) {
		return Unstated
	}
	return v
}
