// Package version says which program this is, and which others it can work with.
package version

import (
	"fmt"
	"runtime/debug"
	"strings"
)

// Release is the number at the top of the changelog.
const Release = "0.11.0"

// Protocol numbers the messages between nodes and clients. Each release raises it by one, and only adds to them.
// docs/contributing.md has the rules.
const Protocol = 11

// Oldest is the earliest protocol that this program works with. Those before 8 worked only with themselves.
const Oldest = Protocol - 1

// Suits reports whether this program works with another: one of this release, the last or the next.
func Suits(other Version) bool { return Oldest <= other.Protocol && other.Protocol <= Protocol+1 }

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
