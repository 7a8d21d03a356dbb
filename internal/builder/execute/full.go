package execute

import (
	"errors"

	"github.com/quarrylabs/quarry/internal/cache"
	"github.com/quarrylabs/quarry/internal/step"
)

// untilFull calls upload, and once more if the cache had no room for as long as that waited. If it still has none, the
// error is a *step.Failure, since another run would make nothing smaller.
func untilFull(upload func() error) error {
	err := upload()
	if errors.Is(err, cache.ErrFull) && !errors.Is(err, cache.ErrOverShare) {
		err = upload()
	}
	if !errors.Is(err, cache.ErrFull) {
		return err
	}
	failure := step.Fail(step.CacheUnavailable, "the cache has no room for what the step left: %v", err)
	if errors.Is(err, cache.ErrOverShare) {
		return errors.Join(failure, cache.ErrOverShare)
	}
	return failure
}
