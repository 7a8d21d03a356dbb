package ninja

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/client"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/ninja/disk"
	"github.com/quarrylabs/quarry/internal/ninja/manifest"
	"github.com/quarrylabs/quarry/internal/ninja/snapshot"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

const (
	endPatience = 20 * time.Second
	endRecipe   = `{"steps": {"end": {}}, "outputs": {"end": "end^out"}}`
)

func (b *build) outcome() *Outcome {
	b.adviseMaps()
	outcome := &Outcome{Unverified: b.reportUnverified()}
	counts := map[how]*int{upToDate: &outcome.UpToDate, cached: &outcome.Cached, ranOnCluster: &outcome.Ran, ranHere: &outcome.Here}
	for _, t := range b.tasks {
		if !b.runsNothing(t) && (t.phase == done || t.how != upToDate) {
			*counts[t.how]++
		}
	}
	if len(b.failures) > 0 {
		outcome.Failure, outcome.Position = b.failures[0].Failure, b.failures[0].position
	}
	return outcome
}

// describe gives a successful outcome as outputs the targets that steps made. Those of
// edges on this machine stay here. It sees to it that each digest can be fetched.
func (b *build) describe(ctx context.Context, outcome *Outcome) (err error) {
	earlier, none := snapshot.New(b.files, func(disk.ID) bool { return true }), true
	var links []content.Ref
	texts := new(content.Bundle)
	for _, node := range manifest.Files(b.targets) {
		if node.Producer == nil {
			continue
		}
		t, id := b.byEdge[node.Producer.ID], b.locate(node.Path)
		if w := t.record.Write(id); w == nil || !t.record.Remote || w.After != b.files.Sign(id, disk.Bytes) || b.files.Stat(id).IsDir() {
			continue
		}
		made := b.files.Node(id)
		if outcome.Outputs = append(outcome.Outputs, content.Entry{Name: node.Path, Node: made}); made.Kind == content.KindLink {
			texts.Add(content.BytesBlob([]byte(made.Target))) // in a directory, a link has no blob
			links = append(links, made.Ref)
		} else if t.how == upToDate {
			earlier.Add(id)
			none = false
		}
	}
	if earlier.Finish(b.parts()); !none {
		if err := earlier.Upload(ctx, b.farm.Store()); err != nil {
			return err
		}
	}
	if len(links) > 0 {
		if _, err := b.farm.Store().Upload(ctx, texts, links); err != nil {
			return err
		}
	}
	return nil
}

// announce tells the cluster how the command has ended, which no round's result says. Without an outcome, it was
// interrupted. A command that has had no round tells nothing, unless it must have an id.
func (p *Project) announce(ctx context.Context, outcome *Outcome) error {
	if outcome == nil {
		outcome = &Outcome{Failure: &step.Failure{Name: step.Cancelled}}
	}
	if outcome.ID = p.builds.first; outcome.ID != "" {
		p.noteEnd(outcome.ID, outcome.Failure)
	}
	if p.offline && !p.lacksBuilders || outcome.ID == "" && (!p.options.Describe || outcome.Failure != nil) {
		return nil
	} else if outcome.ID == "" {
		return p.unlessUnreachable(p.submitEnd(ctx, outcome))
	}
	patience := endPatience
	if ctx.Err() != nil {
		ctx, patience = context.WithoutCancel(ctx), cancelPatience
	}
	ctx, stop := context.WithTimeout(ctx, patience)
	defer stop()
	if err := p.submitEnd(ctx, outcome); err != nil {
		p.report.Note(fmt.Sprintf("warning: the cluster may go on listing build %s as unfinished: %v", outcome.ID, err))
	} else {
		p.forgetEnd(outcome.ID)
	}
	return nil
}

// EndKilled tells the cluster that the command with this id has died, which it takes as a cancellation.
func EndKilled(ctx context.Context, farm *client.Client, options Options, id string) error {
	ctx, stop := context.WithTimeout(ctx, endPatience)
	defer stop()
	_, _ = farm.Cancel(ctx, id) // there may be no round left to cancel
	p := &Project{options: options, farm: farm}
	return p.submitEnd(ctx, &Outcome{ID: id, Failure: &step.Failure{Name: step.Cancelled}})
}

func (p *Project) submitEnd(ctx context.Context, outcome *Outcome) error {
	sealed, err := snapshot.New(nil, nil).Seal(ctx, []byte(endRecipe))
	if err != nil {
		return err
	}
	options := p.options.Submit
	options.Labels = append(slices.Clip(options.Labels), wire.EndLabel(outcome.ID, outcome.Failure))
	options.Waits = true
	id, err := p.farm.Submit(ctx, sealed, options)
	if outcome.ID = cmp.Or(outcome.ID, id); err == nil {
		_, err = p.farm.Follow(ctx, id, client.Listener{Part: true})
	}
	return err
}
