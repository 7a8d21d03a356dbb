# A banner moved the chart under a test's mouse

**How it showed.** `TestATimelineFollowsItsBuild` failed once: after its click, no log appeared.

**Found by.** CI, on a busy machine.

**Cause.** The test measures where the chart is, and then drags and clicks there. The dashboard's warnings lie above the chart, and come and go with the machine's state. Minutes later, every run showed one about low disk space.
That run kept no record of the page, so this is inferred. Moving the chart between the drag and the click fails the test at the same line. A first guess, that a stale timeline put the steps in another order, does not fit: the second step appears only once the first has ended.

**Fix.** The test pins the chart to the window first. Its gestures and assertions are as before, and it passes with that same movement.

**Cost.** None in the product.
