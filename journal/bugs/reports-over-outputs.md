# `--reports` replaced a part of an output

**Found by.** A tester of the clients.

**How it showed.** With `-o out --reports out`, and an output named as its step, the output held a report's bytes after exit 0.

**Cause.** Each flag guarded only sources.

**Fix.** A command notes what it has written, and spares that as it does sources. A report that would land there gets its step's id. Any other clash is refused.

**Tests.** `TestNoFlagReplacesWhatAnotherWrites`.
