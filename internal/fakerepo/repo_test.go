package fakerepo_test

import (
	"fmt"
	"testing"

	"github.com/quarrylabs/quarry/internal/fakerepo"
	"github.com/quarrylabs/quarry/internal/fakerepo/plan"
	"github.com/quarrylabs/quarry/internal/fakerepo/toolchain"
)

func TestFullSizeHasTheShapeOfARealMonorepo(t *testing.T) {
	repo := fakerepo.New(fakerepo.Options{Settings: plan.Settings{Seed: 1, TimeScale: 1, OutputScale: 1}, Steps: 40000, SourceScale: 1})
	var steps, outputs, outputBytes, large, treeBytes, compiles, quickCompiles float64
	for _, step := range repo.Root(repo.Modules).Steps {
		if step.Verb != plan.Group {
			steps++
		}
		if step.Verb == plan.Compile {
			compiles++
			if step.Duration.Seconds() < 1.7 {
				quickCompiles++
			}
		}
		for _, output := range step.Outputs {
			outputs++
			outputBytes += float64(output.Size)
			if output.Size > 2<<20 {
				large++
			}
		}
	}
	for file := range repo.Files {
		treeBytes += float64(len(repo.Content(file, fakerepo.Version{})))
	}
	for _, c := range []struct {
		name      string
		got, want float64
	}{
		{"steps", steps, 40000},
		{"share of compiles under 1.7 s", quickCompiles / compiles, 0.5},
		{"mean output size", outputBytes / outputs, 125e3},
		{"share of outputs over 2 MiB", large / outputs, 0.04},
		{"tree size", treeBytes, 300e6},
	} {
		t.Logf("%s: %g", c.name, c.got)
		if c.got < 0.9*c.want || c.got > 1.1*c.want {
			t.Errorf("%s is not within 10%% of %g", c.name, c.want)
		}
	}
}

func TestCommitsAreDistinct(t *testing.T) {
	repo := fakerepo.New(fakerepo.Options{Steps: 70})
	for _, commits := range [][]fakerepo.Commit{repo.History(300, 1), repo.History(300, 40), repo.Branches(300)} {
		seen := map[string]bool{fmt.Sprint(fakerepo.Commit{}): true}
		for i, commit := range commits {
			if seen[fmt.Sprint(commit)] {
				t.Fatalf("commit %d repeats an earlier one", i)
			}
			seen[fmt.Sprint(commit)] = true
		}
	}
}

func TestCommentsOfAnyLengthChangeNoCode(t *testing.T) {
	repo := fakerepo.New(fakerepo.Options{Steps: 500, SourceScale: 0.1})
	for index, file := range repo.Files {
		before, after := repo.Content(index, fakerepo.Version{}), repo.Content(index, fakerepo.Version{Comment: 1e9})
		if toolchain.SourceMeaning(before) != toolchain.SourceMeaning(after) {
			t.Fatalf("a longer comment changed the code of %s", file.Path)
		}
	}
}
