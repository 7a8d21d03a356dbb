package faults

import (
	"os"
	"regexp"
	"time"

	"github.com/quarrylabs/quarry/tools/chaos/record"
)

var voidLine = regexp.MustCompile(`(?m)^time=(\S+) level=\w+ msg="(?:running a step again|handing back a step)" .*` +
	`(?:reason|error)="((?:the builder held the step up|the step's reads waited too long for the cache).*)" id=(\S+)$`)

// VoidRuns returns the runs that the builders' logs say were held up, since a time.
func (c *Cluster) VoidRuns(since time.Time) (voids []record.Event, err error) {
	for _, n := range c.withRole(builder) {
		log, err := os.ReadFile(n.Log)
		if err != nil {
			return nil, err
		}
		for _, line := range voidLine.FindAllStringSubmatch(string(log), -1) {
			at, err := time.Parse(time.RFC3339, line[1])
			if err != nil {
				return nil, err
			} else if at.After(since) {
				voids = append(voids, record.Event{
					Op: record.OpVoid, Site: n.Name, Subject: line[3], Stderr: line[2], Start: at, End: at,
				})
			}
		}
	}
	return voids, nil
}
