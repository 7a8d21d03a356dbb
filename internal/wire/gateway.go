package wire

import "time"

const (
	// OutlookInterval is the longest pause between a gateway's requests for a ClusterOutlook.
	OutlookInterval = 200 * time.Millisecond
	// OutlookLife is for how long after such a request its answer serves new calls.
	OutlookLife = 800 * time.Millisecond
)
