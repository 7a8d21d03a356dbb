package main

import (
	"context"
	cryptorand "crypto/rand"
	"fmt"
	"time"

	"github.com/quarrylabs/quarry/tools/chaos/record"
	"github.com/quarrylabs/quarry/tools/chaos/workload"
)

func newFan(width int) workload.Job {
	run := cryptorand.Text()[:8]
	return workload.Job{Run: run, Shape: workload.Fan, Revision: width, User: "operator", Key: run}
}

// share has several users build one new, wide recipe on an idle cluster with no faults. Most of them cancel, and
// still each step must run once.
func share(ctx context.Context, client record.Client, width int) error {
	const builds, cancelled = 8, 6
	s := session{ctx: ctx, client: client}
	job := newFan(width)
	job.Detach = true
	began, before := time.Now(), s.executions()
	var ids []string
	for i := range builds {
		job.User, job.Key = users[i%len(users)], fmt.Sprint(job.Run, "-", i)
		ids = append(ids, s.submit(job).ID)
	}
	for _, id := range ids[:cancelled] {
		s.ask(record.OpCancel, id)
	}
	for _, id := range ids[cancelled:] {
		s.ask(record.OpWait, id)
	}
	_, steps := job.Expected(nil)
	if ran := s.executions() - before; ran != steps && s.err == nil {
		client.Log.Add(record.Event{
			Op: record.OpProblem, Subject: string(record.RunsOnce), Start: began, End: time.Now(),
			Stderr: fmt.Sprintf("builds %v share %d steps, and the builders ran %d", ids, steps, ran),
		})
	}
	return s.err
}

func (s *session) executions() int {
	time.Sleep(record.StatusAge)
	return record.Answer[record.Status](s.ask(record.OpStatus, "")).Executions
}
