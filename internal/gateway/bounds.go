package gateway

import (
	"sync"
	"time"

	"google.golang.org/genproto/googleapis/rpc/errdetails"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/durationpb"
)

const (
	// maxUserStreams is above the 10,000 that one Bazel opens at most by default.
	maxUserStreams = 1 << 15
	// retryDelay is what a refusal asks Bazel to wait. Its few retries then outlast a brief overload.
	retryDelay = 5 * time.Second
)

// overloaded returns a refusal that says when to try again.
func overloaded(message string) error {
	delay := &errdetails.RetryInfo{RetryDelay: durationpb.New(retryDelay)}
	refusal, err := status.New(codes.ResourceExhausted, message).WithDetails(delay)
	if err != nil {
		return err
	}
	return refusal.Err()
}

// streams counts each user's transfers and executions. Its zero value is ready.
type streams struct {
	mu     sync.Mutex
	byUser map[string]int
}

func (s *streams) open(user string) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.byUser[user] >= maxUserStreams {
		return overloaded("you have too many calls under way at this gateway: try again later, or lower --jobs")
	} else if s.byUser == nil {
		s.byUser = map[string]int{}
	}
	s.byUser[user]++
	return nil
}

func (s *streams) close(user string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.byUser[user]--; s.byUser[user] == 0 {
		delete(s.byUser, user)
	}
}
