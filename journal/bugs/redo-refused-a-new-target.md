# --redo refused a target that only the new manifest has

**Found** while extending a test. A change that ninja overlooks added a target, and `quarry ninja --redo TARGET` called it unknown.

**Cause.** Targets were looked up before the generator was checked.

**Fix.** They are looked up afterwards. So a mistyped target may wait for the generator's try.

**Test.** `rules/regeneration_that_ninja_would_skip`.
