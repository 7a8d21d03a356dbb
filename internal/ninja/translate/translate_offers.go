package translate

// This file offers one target without gathering the build directory. The target must be as the last edge leaves it, so
// its tree has the layers of its edge and that one's ancestors, and then of all others that may write there: the edges
// that are not plain, and the plain ones that say so.

import (
	"path"
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/ninja/offline"
)

type offering struct {
	*Translator
	Build
	*layering
	custom  []int            // the steps that have a command and are not plain
	writers map[string][]int // by offered path: the plain steps that write there, or below
}

// newOffering adds the step that fails all offers if two writers of a file have no order. That needs no layer of a plain
// edge, whose outputs are in the plan, so an edit to a source seldom runs it.
func (t *Translator) newOffering(b Build, l *layering) *offering {
	o := &offering{Translator: t, Build: b, layering: l, writers: map[string][]int{}}
	for _, offer := range b.Offers {
		o.writers[offer.Path] = nil
	}
	check := o.finisher(offline.CheckArguments(), offline.PlanFile)
	for i, s := range b.Steps {
		if run := b.Runs[s]; s.Text != "" && !run.Plain {
			o.custom = append(o.custom, i)
		} else if o.noteWriter(i, run.Outputs); !o.noteWriter(i, s.AlsoWrites) {
			continue
		}
		check.Inputs[layerPath(s)] = output(s.Name())
	}
	l.recipe[checkStep] = check
	return o
}

func layerPath(s *Step) string { return offline.LayersDir + "/" + offline.Key(s.Output) }

// noteWriter reports whether one of a step's files is offered, or lies in an offer.
func (o *offering) noteWriter(step int, files []string) (found bool) {
	for _, file := range files {
		for ; file != "/"; file = path.Dir(file) {
			if others, offered := o.writers[file]; offered {
				o.writers[file], found = append(others, step), true
			}
		}
	}
	return found
}

// finisher returns an ordinary step that has the program, and some other parts.
func (o *offering) finisher(run []string, parts ...string) *stepJSON {
	s := &stepJSON{Inputs: map[string]string{}, Run: run, Platform: o.platform, Timeout: stepTimeout}
	for _, part := range append(parts, offline.ProgramFile) {
		s.Inputs[offline.PartsMount+"/"+part] = o.Base[offline.PartsMount+"/"+part]
	}
	return s
}

// offer returns the reference to a target, which has that path in the steps' trees.
func (o *offering) offer(name string, offer Offer, inTree string) string {
	maker := o.index[offer.Maker]
	view, s := o.views[maker], &stepJSON{Inputs: map[string]string{}}
	if len(o.custom) > 0 { // only those remove what another edge has made
		s = o.finisher(offline.RemoveArguments(o.Own))
		s.Outputs = map[string]string{offline.BuildMount: offline.BuildMount}
	}
	var later []string
	for _, i := range slices.Compact(slices.Sorted(slices.Values(slices.Concat(o.custom, o.writers[offer.Path])))) {
		if view.ancestors.Bit(i) == 0 {
			later = append(later, output(o.Steps[i].Name()))
		}
	}
	if offer.Exists {
		s.Layers = []string{output(baseStep)}
	}
	s.Layers, s.Inputs["checked"] = slices.Concat(s.Layers, view.layers, o.stack(later)), output(checkStep)
	if o.recipe[offerPrefix+name] = s; s.Run == nil {
		inTree = "out/" + inTree
	}
	return offerPrefix + name + "^" + strings.ReplaceAll(inTree, "^", "^^")
}
