# The dashboard gave false figures

**Found by.** A tester of the dashboard.

**How it showed.** More steps were "running" than there were slots. A shared run counted as a miss for each build, and so did the reruns of `--check`. Steps that never ran led those that failed most, and a count was lost after 200 other names. Stopped steps, and those that spanned a failover, were never among the slowest. Samples passed for exact times. A long command's "was" and "now" were equal. A waiting step had "Why it ran", and one in conflict had no log.

**Cause.** Each figure was the nearest that was at hand: steps on builders, the sum of builds' results, and only the times that builders reported.

**Fix.** Steps that have left their slots count as storing, also in the metric `quarry_steps_running` and the command's progress. The hit rate counts a run once, and no check. A step without a reported time goes by its lease. Long texts are shown from where they differ. A result that differs keeps its log. The page says what is sampled, and what covers only this leader's time.

**Cost and limits.** Counts are exact up to 1,000 failing names in five minutes, which the page says. Usage is still not kept across leaders.

**Tests.** Those of `test/dashboard/figures_test.go` and `internal/insight/usage/truth_test.go`.
