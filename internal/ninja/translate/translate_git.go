package translate

import "github.com/quarrylabs/quarry/internal/ninja/offline"

const noGitStep = "|no git"

// hideAnswers lays a file over each of git's answers, for a step that depends on all of its inputs. That step would
// otherwise run again for each commit.
func hideAnswers(r recipeJSON, b Build, s *stepJSON) {
	if len(b.Answers) == 0 {
		return
	}
	cover := &stepJSON{Inputs: map[string]string{}}
	for _, name := range b.Answers {
		cover.Inputs[offline.BuildMount+"/"+name] = b.Base[offline.PartsMount+"/"+offline.PlanFile] // which it has anyway
	}
	r.Steps[noGitStep], s.Layers = cover, append(s.Layers[:len(s.Layers):len(s.Layers)], output(noGitStep))
}
