# `why` failed for a step with a very long list of outputs

**Found by** a tester of the limits.

**How it showed.** "trying to send message larger than max".

**Cause.** The answer held the commands and the outputs of two runs, each of up to 100 MiB.

**Fix.** It leaves out the outputs, which explain nothing. Two commands that still do not fit are refused, and the message has the limit. `TestStepsWithTheLongestListsOfOutputsCanBeCompared` shows it.

**Cost.** None.
