# SIGTERM before SIGKILL

**The problem.** A step was killed at its `timeout`, so a hung test could not say where it hung, or write its report.

**The choice.** Every process of the step gets SIGTERM, and SIGKILL follows 5 s later. The step fails with `timeout` even if it then exits with 0.

| option | why not |
| --- | --- |
| Signal only the main process | That is usually a shell, which dies without passing the signal on. |
| Signal all, and end the step with its main process, as usual | The shell dies at once, and its test runner would be killed before it could speak. So the sweep waits for the others. |
| Tell init by a signal | A step can send init the same one. The builder shuts down its side of the cell's socket instead, which the supervisor sees at its next round, within 0.1 s. |

A step that ends by itself before the supervisor's round has not been signalled, and its result stands.

**A control that had to change.** The script that asked for this also had a control, whose test printed its line before it hung, and expected that line once. But it kept its handler for SIGTERM, which now prints the line again. No builder that sends the signal can pass both. `TestAStepThatTimesOutIsAskedToEndFirst` demands the exact log instead, with the lines from before and after the signal.

A second reader agrees: with that control the handler and the script each print the line, and the contract demands both the signal and the whole log.
