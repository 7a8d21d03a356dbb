package raftnode

import (
	"fmt"
	"log/slog"
)

// raftLogger passes on Raft's warnings. The replica reports elections itself.
type raftLogger struct{}

func (raftLogger) Debug(...any)                        {}
func (raftLogger) Debugf(string, ...any)               {}
func (raftLogger) Info(...any)                         {}
func (raftLogger) Infof(string, ...any)                {}
func (raftLogger) Warning(args ...any)                 { slog.Warn(fmt.Sprint(args...)) }
func (raftLogger) Warningf(format string, args ...any) { slog.Warn(fmt.Sprintf(format, args...)) }
func (raftLogger) Error(args ...any)                   { slog.Error(fmt.Sprint(args...)) }
func (raftLogger) Errorf(format string, args ...any)   { slog.Error(fmt.Sprintf(format, args...)) }
func (raftLogger) Fatal(args ...any)                   { panic(fmt.Sprint(args...)) }
func (raftLogger) Fatalf(format string, args ...any)   { panic(fmt.Sprintf(format, args...)) }
func (raftLogger) Panic(args ...any)                   { panic(fmt.Sprint(args...)) }
func (raftLogger) Panicf(format string, args ...any)   { panic(fmt.Sprintf(format, args...)) }
