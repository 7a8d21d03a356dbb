package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quarrylabs/quarry/internal/fakerepo/runner"
)

const (
	// evaluationCommits is how many distinct commits are built first, and then submitted again and again.
	evaluationCommits = 40
	// clientsPerScheduler keep a line at each, though a client spends most of its time on other things.
	clientsPerScheduler = 28
)

// projectScript writes $STEPS sources, and a recipe that copies each, gathers them by the hundred, and hashes all.
const projectScript = `mkdir src; awk -v n="$STEPS" 'BEGIN {
	printf "{\"steps\": {"
	for (i = 0; i < n; i++) {
		d = int(i / 100); file = "src/d" d "/f" i
		if (i % 100 == 0) system("mkdir src/d" d)
		print i > file; close(file)
		printf "\"d%d/f%d\": {\"inputs\": {\"in\": \"./%s\"}, \"run\": [\"cp\", \"in\", \"out\"], \"outputs\": {\"out\": \"out\"}},\n", d, i, file
		members[d] = members[d] (i % 100 ? ", " : "") sprintf("\"f%d\": \"d%d/f%d^out\"", i, d, i)
	}
	gather = "\"run\": [\"sh\", \"-c\", \"cat [fd]* | sha256sum >out\"], \"outputs\": {\"out\": \"out\"}"
	for (j = 0; j <= d; j++) {
		printf "\"d%d\": {\"inputs\": {%s}, %s},\n", j, members[j], gather
		all = all (j ? ", " : "") sprintf("\"d%d\": \"d%d^out\"", j, j)
	}
	printf "\"all\": {\"inputs\": {%s}, %s}}, \"outputs\": {\"out\": \"all^out\"}}\n", all, gather
}' >project.json`

// writeCommit returns a recipe that is small to submit, and generates the project's with one source changed.
func (b *benchmark) writeCommit(n int) (string, error) {
	type step struct {
		listedStep
		Env     map[string]string `json:"env,omitempty"`
		Layers  []string          `json:"layers,omitempty"`
		Recipes map[string]string `json:"recipes,omitempty"`
	}
	recipe, err := json.Marshal(struct {
		Steps   map[string]step   `json:"steps"`
		Outputs map[string]string `json:"outputs"`
	}{map[string]step{
		"project": {
			listedStep: listedStep{Inputs: map[string]string{}, Run: []string{"sh", "-c", projectScript}, Outputs: map[string]string{"src": "src", "json": "project.json"}},
			Env:        map[string]string{"STEPS": fmt.Sprint(b.steps)},
		},
		"configure": {
			listedStep: listedStep{Inputs: map[string]string{"src": "project^src", "project.json": "project^json"}, Run: []string{"cp", "project.json", "build.json"}},
			Layers:     []string{"./edits"}, Recipes: map[string]string{"out": "build.json"},
		},
	}, map[string]string{"out": "configure^out^out"}})
	checkout, i := b.newPath("checkout"), n*7919%b.steps
	edited, path := filepath.Join(checkout, fmt.Sprintf("edits/src/d%d/f%d", i/100, i)), filepath.Join(checkout, "build.json")
	return path, errors.Join(err, os.MkdirAll(filepath.Dir(edited), 0o755),
		os.WriteFile(edited, fmt.Append(nil, "edit ", n, b.settings.Seed), 0o644), os.WriteFile(path, recipe, 0o644))
}

// runEvaluation loads only the evaluators: the clients have next to nothing to hash, and no step has to run.
func runEvaluation(ctx context.Context, b *benchmark) error {
	client, recipes, outputs := b.newClient(), make([]string, min(evaluationCommits, b.builds)), make([]runner.Outputs, evaluationCommits)
	for n := range recipes {
		var err error
		if recipes[n], err = b.writeCommit(n); err != nil {
			return err
		}
		build, err := b.build(ctx, client, recipes[n])
		if err != nil {
			return err
		}
		outputs[n] = build.Outputs
	}
	var clientCPU atomic.Int64
	submit := func(builds int) error {
		group, ctx := errgroup.WithContext(ctx)
		group.SetLimit(clientsPerScheduler * b.farm.schedulers)
		for i := range builds {
			group.Go(func() error {
				build, err := b.build(ctx, client, recipes[i%len(recipes)], "--user", fmt.Sprint("user", i%max(b.users, 1)))
				if clientCPU.Add(int64(build.CPU)); err == nil && !reflect.DeepEqual(build.Outputs, outputs[i%len(recipes)]) {
					err = fmt.Errorf("gate missed: build %s has other outputs than the first of its commit", build.ID)
				}
				return err
			})
		}
		return group.Wait()
	}
	// So far only the leader has evaluated anything.
	start := time.Now()
	if err := submit(b.builds / 10); err != nil {
		return err
	}
	b.printf("  %d builds took %.1f s while the schedulers filled their memo caches\n", b.builds/10, time.Since(start).Seconds())
	var took time.Duration
	clientCPU.Store(0)
	before := b.farm.usage()
	executions, err := b.farm.countExecutions(ctx, func() error {
		defer func(start time.Time) { took = time.Since(start) }(time.Now())
		return submit(b.builds)
	})
	if err = errors.Join(err, gateExecutions(executions, 0)); err != nil {
		return err
	}
	b.printf("  %s\nevaluation: %.1f builds a second\n", b.farm.usage().since(before, time.Duration(clientCPU.Load()), 0, b.builds), float64(b.builds)/took.Seconds())
	return nil
}
