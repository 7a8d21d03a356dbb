package audit

import (
	"testing"
	"time"

	"github.com/quarrylabs/quarry/tools/chaos/record"
	"github.com/quarrylabs/quarry/tools/chaos/workload"
)

func notFound(second float64, op record.Op, digest string) record.Event {
	return during(second, second, record.Event{Op: op, Subject: digest, Exit: record.ExitFailed, Args: []string{"lost"}})
}

func called(op record.Op, job workload.Job) record.Event {
	return record.Event{Op: op, Job: &job, Files: job.ActionFiles(nil), Stdout: `{"code": "OK"}`}
}

func TestWhatAGatewayNamesOrConfirmsIsKept(t *testing.T) {
	for _, op := range []record.Op{record.OpLookUp, record.OpExecute, record.OpResume, record.OpUpload} {
		call := called(op, workload.Job{})
		file, other := call.Files["o1"], call.Files["o2"]
		read := record.Event{Op: record.OpRead, Subject: file.Digest, Blob: &file, Stdout: `{"code": "OK"}`}
		expectCaught(t, Clocks{Retention: time.Minute}, func() events {
			return events{
				during(99, 99, read), during(0, 1, call), during(50, 51, call), notFound(111, record.OpRead, file.Digest),
			}
		},
			forgery{"read lost", adding(notFound(109, record.OpRead, file.Digest))},
			forgery{" printed &{", edit(0, func(e *record.Event) { e.Blob = &other })},
			forgery{"want one of", edit(0, func(e *record.Event) { e.Blob, e.Stdout = nil, `{"code": "Internal"}` })},
			forgery{file.Digest + " was not fetched", func(all events) events { return all[:3] }},
		)
	}
}

func TestAnyGatewayFinishesAnothersAction(t *testing.T) {
	job := workload.Job{}
	expectCaught(t, Clocks{}, func() events {
		return events{during(2, 3, called(record.OpResume, job)), during(0, 1, called(record.OpExecute, job))}
	},
		forgery{"want one of", edit(0, func(e *record.Event) { e.Files, e.Stdout = nil, `{"code": "NotFound"}` })},
		forgery{" names ", edit(0, func(e *record.Event) { delete(e.Files, "o4") })},
		forgery{"other outputs", edit(0, func(e *record.Event) {
			e.Files = job.ActionFiles(map[string]workload.File{"o1": {Text: "another run"}})
		})},
	)
}

func TestEachUseKeepsAStoredImage(t *testing.T) {
	job := workload.Job{Shape: workload.Rooted, Reference: "directory:1:sha256:a"}
	put := record.Event{Op: record.OpPut, Job: &job, Stdout: `{"reference": "directory:1:sha256:a"}`}
	refused := record.Event{Op: record.OpExecute, Job: &job, Stdout: `{"code": "FailedPrecondition"}`}
	lacking := record.Event{Op: record.OpBuild, Job: new(job.OnLackingImage()), Exit: record.ExitUsage}
	for _, use := range (events{built("one", job, ""), called(record.OpExecute, job), called(record.OpLookUp, job)}) {
		expectCaught(t, Clocks{Retention: time.Minute}, func() events {
			return events{
				during(2, 3, lacking), during(0, 1, put), during(50, 51, use),
				notFound(111, record.OpCat, "sha256:a"), during(111, 111, refused),
			}
		},
			forgery{"cat lost", adding(notFound(109, record.OpCat, "sha256:a"))},
			forgery{"want one of", adding(during(109, 109, refused))},
			forgery{"want exit 2", edit(0, func(e *record.Event) { e.Exit = 0 })},
		)
	}
}
