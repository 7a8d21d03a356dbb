package scheduler

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/evaluator/query"
	"github.com/quarrylabs/quarry/internal/message"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/steplog"
	"github.com/quarrylabs/quarry/internal/wire"
)

const (
	// logPoll is soon enough for a person who reads along.
	logPoll = 100 * time.Millisecond
	// After a shorter excerpt a follower pauses, so that a step that prints a steady trickle costs little.
	caughtUpBytes = 64 << 10
	// A reader whose step is not running rests this many times as long as evaluating its build took.
	restPerQuery = 10
)

// A logReader pulls a running step's output from its builder, so a builder sends nothing
// unasked and no more than the reader takes. Once the step has ended it goes on in the stored log.
type logReader struct {
	*term
	request *wire.LogRequest
	stream  wire.Insight_LogServer
	logPlace
	noted string
}

// Log implements wire.InsightServer.
func (s *scheduler) Log(request *wire.LogRequest, stream wire.Insight_LogServer) error {
	return s.answer(stream.Context(), func(ctx context.Context, t *term) error {
		r := &logReader{term: t, request: request, stream: stream, logPlace: placeOf(request)}
		if request.GetFailedAttempt() > 0 {
			return r.sendFailedAttempt(ctx)
		}
		for {
			if done, err := r.advance(ctx); done || err != nil {
				return err
			}
		}
	})
}

func (r *logReader) advance(ctx context.Context) (done bool, err error) {
	began := time.Now()
	record, found, err := r.resolve(ctx, r.request.GetStep(), stepSearch{waits: r.request.GetFollow(), forLog: true})
	again := time.Now().Add(max(restPerQuery*time.Since(began), logPoll))
	unfinished := record != nil && record.GetResult() == nil
	switch {
	case unfinished && r.request.GetFollow() && status.Code(err) == codes.NotFound:
		return false, errors.Join(r.note("the build has not reached a step of that name yet"), sleep(ctx, time.Until(again)))
	case err != nil:
		return true, err
	}
	for relayed := false; unfinished; {
		running, err := r.relay(ctx, record.GetId(), found.runID)
		switch relayed = relayed || running; {
		case err != nil || running && !r.request.GetFollow():
			return true, err
		case !relayed && found.How != query.Unfinished:
			return true, r.sendStored(ctx, record, found)
		case !running && (relayed || time.Now().After(again)):
			return false, nil
		case !running:
			err = r.note(notOnBuilder)
		}
		if err != nil || !r.request.GetFollow() {
			return true, err
		}
		if err := sleep(ctx, logPoll); err != nil {
			return true, err
		}
	}
	return true, r.sendStored(ctx, record, found)
}

const (
	notOnBuilder = "the step is not on a builder; 'quarry why' says what it waits for"
	startedAgain = "the step started again, on "
	// firstRun stands for the attempt that made the entry which a rerun is compared with.
	firstRun = "first"
)

// note holds until the next piece. The empty text takes the last one back.
func (r *logReader) note(text string) error {
	if r.noted == text {
		return nil
	}
	r.noted = text
	return r.send(&wire.LogPiece{Note: []byte(text), Waits: text == notOnBuilder})
}

func (r *logReader) send(piece *wire.LogPiece) error {
	r.mark(piece)
	return r.stream.Send(piece)
}

// begin starts over if the attempt is another than the reader has seen.
func (r *logReader) begin(attempt, builder string) error {
	last := r.attempt
	if r.attempt = attempt; last == attempt {
		return nil
	}
	if last == "" {
		return r.send(&wire.LogPiece{Builder: builder})
	}
	return r.startOver(builder)
}

func (r *logReader) startOver(builder string) error {
	r.logPlace = logPlace{attempt: r.attempt}
	if err := r.send(&wire.LogPiece{Builder: builder}); err != nil {
		return err
	}
	r.noted = ""
	return r.note(startedAgain + builder)
}

func (r *logReader) beginFirstRun(builder string) error {
	if r.attempt == firstRun {
		return nil
	}
	r.logPlace = logPlace{attempt: firstRun}
	note := "a rerun does not replace the log. This is the log of the first run, on " + builder
	return r.send(&wire.LogPiece{Builder: builder, Earlier: true, Note: []byte(note)})
}

// relay sends what a running step has printed so far, or as much as is kept of any log.
func (r *logReader) relay(ctx context.Context, build string, id step.ID) (running bool, err error) {
	for sent := 0; sent < steplog.MaxBytes; {
		at, err := r.askAbout(ctx, message.BuildQuestion{Build: build, Topic: message.Location, Step: id})
		if at.Lease == nil {
			return false, err
		}
		attempt := fmt.Sprintf("%s %d.%d", at.Builder, at.Lease.GetTerm(), at.Lease.GetSerial())
		if err := r.begin(attempt, at.Builder); err != nil {
			return true, err
		}
		excerpt := r.askBuilder(ctx, at.Builder, at.Lease)
		if silent := at.Builder + " does not answer"; excerpt == nil && !r.request.GetFollow() {
			return true, status.Error(codes.FailedPrecondition, silent+", and only it has the log so far; -f waits for it")
		} else if excerpt == nil {
			return true, r.note(silent)
		}
		if !strings.HasPrefix(r.noted, startedAgain) {
			if err := r.note(""); err != nil {
				return true, err
			}
		}
		data := excerpt.GetData()
		if len(data) == 0 {
			break
		}
		sent += len(data)
		if dropped := excerpt.GetOffset() - r.offset; dropped > 0 {
			data = append(steplog.Gap(dropped), data...)
		}
		r.pass(excerpt)
		if err := r.send(&wire.LogPiece{Data: data}); err != nil || r.request.GetFollow() && len(data) < caughtUpBytes {
			return true, err
		}
	}
	return true, nil
}

// askBuilder returns nil if no answer comes in time.
func (r *logReader) askBuilder(ctx context.Context, builder string, lease *wire.LeaseName) *wire.LogExcerpt {
	question := message.BuildQuestion{Topic: message.Excerpt, Builder: builder, Lease: lease, Offset: r.offset}
	reply, _ := r.askAbout(ctx, question) // the caller's next wait meets the end of its own context
	return reply.Excerpt
}

func (r *logReader) sendStored(ctx context.Context, record *wire.Build, found *resolved) error {
	failure := wire.FromFailure(found.Failure)
	if runs := found.FailedRuns(); runs > 0 && r.attempt == "" && r.request.GetFailedAttempt() == 0 {
		note := fmt.Sprintf("this is the log of attempt %d; 'quarry logs --attempt' prints those that failed", runs+1)
		if err := r.note(note); err != nil {
			return err
		}
	}
	if builder := failure.GetBuilder(); builder != "" && r.attempt != "" && r.builder() != builder {
		if err := r.begin(builder, builder); err != nil {
			return err
		}
	}
	switch {
	case found.How == query.Unfinished:
		return r.sendStopped(ctx, record, found)
	case found.How == query.Failed && failure.GetLog() == nil:
		explained := ". The step's failure is " + failure.GetName() + ": " + string(failure.GetMessage())
		if lacksLog(found.Failure) {
			return status.Error(codes.FailedPrecondition, "no log was stored"+explained)
		}
		return r.note("the step printed nothing" + explained)
	case found.How == query.Failed:
		return r.sendRest(ctx, wire.ToRef(failure.GetLog()), "", "the step's log")
	}
	if log, err := r.logOf(ctx, record, found.Entry); err != nil {
		return err
	} else if log != found.Entry.Log {
		return r.sendStandIn(ctx, found.Resolved, log)
	}
	builder, _, relayed := strings.Cut(r.attempt, " ")
	if isChecked(record, &found.Line) || found.How == query.Cached && (relayed || r.attempt == firstRun) {
		if err := r.beginFirstRun(found.Entry.Builder); err != nil {
			return err
		}
	} else if builder != found.Entry.Builder {
		if err := r.begin(found.Entry.Builder, found.Entry.Builder); err != nil {
			return err
		}
	}
	if found.Entry.Log.Size == 0 {
		return r.sendFrom(nil)
	}
	return r.sendRest(ctx, found.Entry.Log, found.Command, "the log of the step's first run")
}

// lacksLog takes a failure that names no log, and reports whether its step may have printed something all the same.
func lacksLog(failure *step.Failure) bool {
	switch failure.Name {
	case step.BuilderLost, step.CacheUnavailable, step.InternalError:
		return true
	case step.StepFailed, step.Timeout, step.MissingOutput: // a builder of 0.10 may have kept only the end, in the message
		return strings.Contains(failure.Message, "\n")
	default:
		return false
	}
}

// logOf returns the entry's log, or a rerun's if that is gone. For a finished build, it is the one that is listed.
func (t *term) logOf(ctx context.Context, record *wire.Build, entry *step.Entry) (content.Ref, error) {
	state := t.ledger.State()
	standIns, err := state.StandIns([]*step.Entry{entry}, query.SightOf(record, state.Quarantine))
	if err != nil || entry.Log.Size == 0 || standIns[0].Log.Size == 0 {
		return entry.Log, err
	}
	first, second := entry.Log, standIns[0].Log
	if record.GetResult() != nil {
		lines, err := t.stepsOf(ctx, record)
		if err != nil {
			return first, err
		}
		for line := range lines {
			if wire.ToDigest(line.GetId()) == entry.ID { // only a listing of release 0.8 leaves a choice
				first, second = wire.ToRef(line.GetEntry().GetLog()), wire.ToRef(line.GetLaterLog())
				break
			}
		}
	}
	if second.Size > 0 {
		if _, err = t.fetch(ctx, first); isMissing(err) {
			return second, nil
		}
	}
	return first, err
}

func (r *logReader) sendStandIn(ctx context.Context, found *query.Resolved, log content.Ref) error {
	if r.attempt == "" { // or else the reader has followed that rerun, and gets the rest
		if err := r.note("the log of the first run is gone. This is the log of the last rerun"); err != nil {
			return err
		}
	}
	return r.sendRest(ctx, log, found.Command, "the log of the step's first run, or of its last rerun")
}

// sendRest takes the command for which a generalised log is to be spelled, or "", and what to call the log if it is gone.
func (r *logReader) sendRest(ctx context.Context, log content.Ref, command step.EncodedCommand, name string) error {
	data, err := r.fetch(ctx, log)
	if isMissing(err) {
		return status.Error(codes.FailedPrecondition, "the cache no longer has "+name)
	} else if err != nil {
		return err
	}
	if command != "" && command.HasWorkspace() {
		decoded, err := command.Decode()
		if err != nil {
			return err
		}
		data = []byte(decoded.Workspace.Spellings().Localise(string(data)))
	}
	return r.sendFrom(data)
}

// sendFrom sends what the reader lacks of a stored log. That is all of it, if the reader has seen another run's, and
// the last run began and ended between two looks.
func (r *logReader) sendFrom(stored []byte) error {
	if !r.isIn(stored) {
		if err := r.startOver(r.builder()); err != nil {
			return err
		}
	}
	rest := steplog.Rest(stored, r.offset)
	r.offset = pastTheEnd
	return r.send(&wire.LogPiece{Data: rest})
}
