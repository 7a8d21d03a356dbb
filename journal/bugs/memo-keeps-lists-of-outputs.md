# A scheduler kept every step's list of outputs

**Found by** a tester of the limits.

**How it showed.** Steps with thousands of outputs took an idle scheduler to twice its `memory_bytes`.

**Cause.** Three things of fixed weight kept such a list: its resolution, the page of its step, and the page of any step that took one of the outputs.

**Fix.** A result with more than about two outputs lies only in a table that weighs it, and other pages get copies of its values. Charging the resolution would have left the pages.
`TestTheMemoIsWeighedWithItsStepsOutputs` and `TestPagesKeepNoListsOfOutputsAlive` show it.

**Cost.** A hit on such a step takes a look-up more. The memo holds about 30% fewer steps, since they had weighed too little.
On a loaded machine, evaluating one edit took 91 and 100 ms, where it had taken 75 and 82. Builds of hits showed no difference beyond the noise.
