package recipe

import (
	"fmt"
	"time"

	"github.com/quarrylabs/quarry/internal/mirror"
	"github.com/quarrylabs/quarry/internal/step"
)

// FetchCommand returns the command of a fetch step.
func FetchCommand(fetch *step.Fetch, timeout time.Duration) *step.Command {
	return &step.Command{
		Platform: step.DefaultPlatform, CPUs: step.DefaultCPUs, Timeout: timeout,
		Outputs: []step.Output{{Name: step.FetchOutput, Path: step.FetchOutput}}, Traits: step.Traits{Fetch: fetch},
	}
}

// checkFetch must leave a forged command no say in the output, since all fetches of one integrity share an entry.
func checkFetch(c *step.Command) error {
	urls := c.Fetch.URLs
	if c.Encode() != FetchCommand(c.Fetch, c.Timeout).Encode() || c.Fetch.Integrity.String() == "" ||
		len(urls) == 0 || len(urls) > mirror.MaxURLs {
		return errNotCanonical
	}
	for _, url := range urls {
		if _, err := mirror.ParseURL(url); err != nil {
			return fmt.Errorf("bad URL: %w", err)
		}
	}
	return nil
}
