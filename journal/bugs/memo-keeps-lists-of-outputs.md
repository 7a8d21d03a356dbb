# A scheduler keeps every step's list of outputs

**Open.** Found by a tester of the limits.

**How it shows.** Steps with thousands of outputs take an idle scheduler to twice its `memory_bytes`. `TestTheMemoIsWeighedWithItsStepsOutputs` shows it.

**Cause.** A resolution has a fixed weight.

**To try.** Charge the outputs when the result is set. No fix was tried.
