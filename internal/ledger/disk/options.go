package disk

import (
	"fmt"
	"log/slog"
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
				if IsMediaError(err) {
					_ = d.Damaged(err)
				}
				slog.Warn("the ledger's store will retry", "error", err.Error())
			},
		},
		// Room for the filters of 100 million trace entries. It is allocated as it is used.
		CacheSize:                   256 << 20,
		MemTableSize:                32 << 20,
		MemTableStopWritesThreshold: 4,
		L0StopWritesThreshold:       40,
		LBaseMaxBytes:               256 << 20,
		CompactionConcurrencyRange:  func() (int, int) { return 1, 4 },
		FlushDelayDeleteRange:       time.Minute,
	}
	for level := range options.Levels {
		options.Levels[level].FilterPolicy = bloom.FilterPolicy(10)
		// A filter is read whole, so tables stay small.
		options.TargetFileSizes[level] = 16 << 20
	}
	return options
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
