package disk

import (
	"errors"
	"fmt"
	"log/slog"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
)

func (d *Disk) options() *pebble.Options {
	options := &pebble.Options{
		FS:                 d.fs,
		FormatMajorVersion: pebble.FormatValueSeparation,
		Merger:             tallyMerger,
		Logger:             pebbleLogger{},
		EventListener: &pebble.EventListener{
			DataCorruption: func(info pebble.DataCorruptionInfo) { _ = d.Damaged(info.Details) },
			BackgroundError: func(err error) {
				if _, writing := errors.AsType[trouble](err); writing && IsMediaError(err) {
					_ = d.Fail(fmt.Errorf("writing to %s: %w", d.dir, err))
				} else if IsMediaError(err) {
					_ = d.Damaged(err)
				}
				slog.Warn("the ledger's store will retry", "error", err.Error())
			},
		},
		CacheSize:                   d.cacheBytes, // allocated as it is used
		MaxOpenFiles:                maxOpenFiles(d.cacheBytes),
		MemTableSize:                32 << 20,
		MemTableStopWritesThreshold: 4,
		L0StopWritesThreshold:       40,
		LBaseMaxBytes:               256 << 20,
		CompactionConcurrencyRange:  func() (int, int) { return 1, 4 },
		FlushDelayDeleteRange:       time.Minute,
	}
	for level := range options.Levels {
		options.Levels[level].FilterPolicy = bloom.FilterPolicy(filterBits[level])
		// A filter is read whole, so tables stay small.
		options.TargetFileSizes[level] = 16 << 20
	}
	return options
}

// maxOpenFiles keeps tables open, since opening one takes three reads. Each takes about 2 KiB.
func maxOpenFiles(cacheBytes int64) int {
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // 0 gives Pebble's default
	return int(min(limit.Cur/4, uint64(cacheBytes>>15)))
}

type pebbleLogger struct{}

func (pebbleLogger) Infof(format string, args ...any)  { slog.Debug(fmt.Sprintf(format, args...)) }
func (pebbleLogger) Errorf(format string, args ...any) { slog.Error(fmt.Sprintf(format, args...)) }

// Fatalf must not return. A wrapped error stays recognisable to recoverInto's caller.
func (pebbleLogger) Fatalf(format string, args ...any) {
	for _, arg := range args {
		if cause, ok := arg.(error); ok {
			panic(fmt.Errorf("the store cannot go on: %w", cause))
		}
	}
	panic(fmt.Errorf(format, args...))
}
