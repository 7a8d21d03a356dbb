package ninja

import (
	"context"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/ninja/disk"
	"github.com/quarrylabs/quarry/internal/ninja/manifest"
	"github.com/quarrylabs/quarry/internal/ninja/snapshot"
)

func (b *build) outcome() *Outcome {
	b.adviseMaps()
	outcome := &Outcome{ID: b.builds.last, Unverified: b.reportUnverified()}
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

// describe gives a successful outcome an id, and as outputs the targets that steps made. Those of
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
	if outcome.ID == "" {
		r := &round{base: earlier}
		err = b.submit(ctx, r, b.options.Submit)
		outcome.ID, outcome.Failure = r.id, r.failure
	}
	return err
}
