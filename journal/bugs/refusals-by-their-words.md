# Two words in its log failed a sound step

**How it showed.** A step printed "checking for fallocate... yes", met a `ulimit -f` of its own, handled that, and exited with 0. It failed with `limit_exceeded`, for "27596 MiB of disk". Another wrote to `/dev/full` after the same line, and on a small disk failed with `builder_lost`.

**Cause.** The sandbox refused a [huge reservation](unseen-refusals.md) with `EFBIG`, which a step's own limit gives too. And the builder looked for the call and the error anywhere in the log.

**Fix.** The sandbox answers `ENOBUFS`, which neither a disk nor a `ulimit` gives that call. The error must follow the call on one line, or as in a traceback.

**Tests.** `TestOnlyTheBuildersRefusalOfAReservationFailsAStep` fails without the fix. `TestARunIsJudgedByWhatWasMeasured` has rows for the words.

**Cost.** A refusal that the log tells far from the call's name is no longer caught.
