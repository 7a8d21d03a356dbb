package execute

// This file decides whether a run needs its workspace's wrapper. Invariant: the decision follows from what the run's
// record holds, so it is the same in every tree that takes the result.

import (
	"cmp"
	"context"
	"io"
	"path"
	"slices"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/observe"
	"github.com/quarrylabs/quarry/internal/sandbox"
	"github.com/quarrylabs/quarry/internal/step"
)

func (w *workspace) wrap(spec *sandbox.Spec, hadTwins bool) {
	if hadTwins {
		spec.Env = append(spec.Env, step.TwinsVariable+"=1")
	}
	if hadTwins || slices.ContainsFunc(w.Wrapper.IfPresent, w.mayHave) {
		spec.Argv = slices.Concat(w.Wrapper.Run, spec.Argv)
	}
}

// mayHave reports whether the inputs have an absolute path, or a link on the way to it.
func (w *workspace) mayHave(absolute string) bool {
	inTree, _ := w.InTree(absolute)
	for at := inTree; at != "."; at = path.Dir(at) {
		if kind := w.inputs.Root.Find(at).Kind; kind != 0 {
			return at == inTree || kind == content.KindLink
		}
	}
	return inTree == "."
}

// checkTwins returns errTwins if the run must be repeated under its wrapper.
func (a *Attempt) checkTwins(ctx context.Context) error {
	w := a.workspace
	if w == nil || !w.Wrapper.IfTwins || w.record == nil || a.way.twins != nil {
		return nil
	}
	var inputs, system []observe.File
	for _, look := range w.record.Looks {
		if look.Sight == observe.Whole { // it may have read anything there
			return errTwins
		} else if node := w.inputs.Root.Find(look.Path); node.Kind == content.KindFile && !look.Sight.IsGlance() {
			read := func(into io.Writer) error { return a.executor.blobs.Copy(ctx, node.Ref, into) }
			inputs = append(inputs, observe.File{Ref: node.Ref, Read: read})
		}
	}
	for _, name := range w.report.System {
		if file, found := a.systemFile(ctx, name); found {
			system = append(system, file)
		}
	}
	if confused, err := observe.MayConfuse(inputs, system, a.executor.directives); confused || err != nil {
		return cmp.Or(err, errTwins)
	}
	return nil
}
