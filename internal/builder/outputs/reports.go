package outputs

import (
	"context"
	"errors"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/step"
)

// CollectReports returns a directory that holds, by name, those of the reports that are there, and adds its blobs to
// the result's bundle. The run may have failed, and then the result is a new one.
// If some are past a limit, it returns the others, with a *step.Failure.
func CollectReports(ctx context.Context, source Source, declared []step.Report, result *Result) (content.Ref, error) {
	var found reports
	written := result.Written // no step will read the others
	_, err := unlocking(source, func(c *collector) (err error) {
		c.result = result
		found, err = c.collectReports(ctx, declared)
		return err
	})
	if result.Written = written; err != nil {
		return content.Ref{}, err
	}
	directory := content.NewDirectory(found.kept)
	result.Bundle.Add(directory.Blob())
	if len(found.dropped) > 0 {
		err = step.Fail(step.LimitExceeded, "some of its reports were not kept, %q: %s", found.dropped, found.limit)
	}
	return directory.Ref, err
}

type reports struct {
	kept    []content.Entry
	dropped []string
	limit   string // that the last of those passed
}

func (c *collector) collectReports(ctx context.Context, declared []step.Report) (found reports, _ error) {
	for _, report := range declared {
		listed, written, holes := c.listed, c.writtenBytes.Load(), c.holeBytes.Load()
		p, err := c.collectReport(ctx, report)
		if limit, isPast := errors.AsType[*step.Failure](err); isPast {
			found.dropped, found.limit = append(found.dropped, report.Name), limit.Message
			// The others must meet no place that it left half done, nor be charged for it.
			c.root, c.listed = newView(c.Upper, c.Lower).root, listed
			c.writtenBytes.Store(written)
			c.holeBytes.Store(holes)
		} else if err == nil {
			found.kept = append(found.kept, content.Entry{Name: report.Name, Node: p.node})
		} else if !isUnreachable(err) {
			return found, err
		}
	}
	if c.usesInputDirectory {
		for _, directory := range c.Inputs.Merged {
			c.result.Bundle.Add(directory.Blob())
		}
	}
	return found, nil
}

func (c *collector) collectReport(ctx context.Context, report step.Report) (*place, error) {
	p, err := c.resolve(report.Path, true, c.child)
	if err != nil {
		return nil, err
	}
	pending := batch{lenient: true} // a test that crashes leaves its sockets
	if err := c.gather(p, &pending); err != nil {
		return nil, err
	}
	return p, c.hash(ctx, &pending)
}
