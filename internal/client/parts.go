package client

import (
	"context"

	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// PartsOf returns the builds of the command that submitted one, if that may submit several.
func (c *Client) PartsOf(ctx context.Context, id string) ([]string, error) {
	page, err := c.Builds(ctx, &wire.BuildsRequest{Id: id})
	if err != nil || len(page.GetBuilds()) == 0 {
		return nil, err
	}
	return page.GetBuilds()[0].GetParts(), nil
}

// StepsOfCommand is Steps for all builds of the command that submitted one.
func (c *Client) StepsOfCommand(ctx context.Context, id string) ([]Step, error) {
	return c.ofAllParts(ctx, id, c.Steps)
}

// StepsByName is StepsOfCommand with a line for each name, where that has one for each identity. It has no Also.
// It also has the steps whose identity was known and that had no result when the build ended. Their How is empty.
func (c *Client) StepsByName(ctx context.Context, id string) ([]Step, error) {
	return c.ofAllParts(ctx, id, func(ctx context.Context, id string) (all []Step, _ error) {
		steps, named, err := c.listSteps(ctx, &wire.BuildName{Id: id, WithNames: true})
		if len(named) == 0 {
			return steps, err
		}
		byID := make(map[step.ID]Step, len(steps))
		for _, s := range steps {
			byID[s.ID] = s
		}
		for _, n := range named {
			s := byID[wire.ToDigest(n.GetId())]
			s.Name, s.Route, s.ID, s.Also = string(n.GetName()), string(n.GetRoute()), wire.ToDigest(n.GetId()), nil
			if !step.IsSealerName(s.Name) && s.ID != (step.ID{}) {
				all = append(all, s)
			}
		}
		return all, err
	})
}

// ofAllParts lists a step that several builds of one command had as the last one did, or the one that ran it.
func (c *Client) ofAllParts(
	ctx context.Context, id string, list func(context.Context, string) ([]Step, error),
) (steps []Step, _ error) {
	parts, err := c.PartsOf(ctx, id)
	if err != nil {
		return nil, err
	} else if len(parts) < 2 {
		return list(ctx, id)
	}
	places := map[string]int{}
	for _, part := range parts {
		more, err := list(ctx, part)
		if err != nil {
			return nil, err
		}
		for _, s := range more {
			name := step.FullName(s.Route, s.Name)
			if at, met := places[name]; !met {
				places[name], steps = len(steps), append(steps, s)
			} else if s.ID != steps[at].ID || steps[at].Entry == nil {
				steps[at] = s
			}
		}
	}
	return steps, nil
}
