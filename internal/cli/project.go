package cli

// This file has what all commands that build do for a recipe of "quarry init".

import (
	"bytes"
	"context"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/quarrylabs/quarry/internal/client"
	"github.com/quarrylabs/quarry/internal/project"
	"github.com/quarrylabs/quarry/internal/safe"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// defaultRecipe is the file that "quarry init" writes.
const defaultRecipe = "build.json"

// openSource reads FILE or FILE^NAME. A project's target may be a path.
func (b *buildCommand) openSource(text string) (client.Source, error) {
	source, err := client.ParseSource(text)
	if b.project = project.Open(source.File); b.project != nil && source.Output != nil &&
		!strings.Contains(*source.Output, "^") {
		b.target, source.Output, err = *source.Output, new(project.OutputName(*source.Output)), nil
	}
	if b.project != nil {
		source.Text = renewRecord(b.project)
	}
	return source, err
}

// openProject is openSource for a command that needs one. With no argument it takes the default.
func (b *buildCommand) openProject(args []string) (client.Source, error) {
	source, err := b.openSource(append(args, defaultRecipe)[0])
	if err == nil && b.project == nil {
		if _, err = client.Seal(context.Background(), source); err == nil { // which says best what is wrong with a file
			err = usageErrorf("%s is not a recipe that 'quarry init' has written; use 'quarry build'", source.File)
		}
	}
	return source, err
}

// forTarget returns own, which is the source's text, if the recipe serves as it is.
func (b *buildCommand) forTarget(own []byte) ([]byte, error) {
	if b.target == "" || b.project.Has(b.target) {
		return own, nil
	}
	b.echoes = b.target != "install"
	text, err := b.project.ForTarget(b.target)
	if err != nil {
		return nil, usageErrorf("%w", err)
	}
	return text, nil
}

// describe leaves a project's user out of the steps that only merge and check.
func (w *watcher) describe(id string, failure *step.Failure) string {
	if w.project == nil {
		return describeFailure(id, failure)
	}
	plain := *failure
	plain.Chain = slices.DeleteFunc(slices.Clone(plain.Chain), func(name string) bool {
		return strings.HasPrefix(name, "|")
	})
	plain.Message = w.project.Localise(safe.Plain(plain.Message))
	return describeFailure(id, &plain)
}

// printWarnings prints those of a project's steps that have run. Trouble with that changes no verdict.
func (w *watcher) printWarnings(ctx context.Context, farm *client.Client, id string, result *client.Result) {
	if w.project == nil || result.Progress.Ran == 0 && !w.echoes || ctx.Err() != nil {
		return
	}
	steps, err := farm.Steps(ctx, id)
	warnings := make([]string, len(steps))
	var readers errgroup.Group
	readers.SetLimit(16)
	for i, s := range steps {
		isAsked := w.echoes && project.RunsTarget(s.Name, w.target)
		if s.How != "ran" && !isAsked || s.Entry == nil || s.Entry.Log.Size == 0 || !project.MayWarn(s.Name) {
			continue
		}
		readers.Go(func() error {
			var printed bytes.Buffer
			err := farm.Log(ctx, id, s.ID.String(), false, func(piece *wire.LogPiece) error {
				_, err := printed.Write(piece.GetData())
				return err
			})
			if warnings[i] = strings.TrimRight(safe.Plain(printed.String()), "\n"); !isAsked {
				warnings[i] = w.project.Warnings(s.Name, warnings[i]+"\n")
			}
			return err
		})
	}
	if err == nil {
		err = readers.Wait()
	}
	for _, text := range warnings {
		if text != "" {
			w.notef("%s", w.project.Localise(text))
		}
	}
	if err != nil && ctx.Err() == nil {
		w.notef("Some warnings of build %s may be missing: %v", id, err)
	}
}
