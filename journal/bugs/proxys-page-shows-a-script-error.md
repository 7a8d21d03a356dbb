# A proxy's own page makes the dashboard show an error of JavaScript

**Found by** a tester of the dashboard. It is open.

**How it shows.** A proxy answers 502 with HTML, or a sign-on has expired. The open page says "Cannot read properties of null".

**Cause, as read.** `get`, in `refresh.js`, takes every page for one of the dashboard's.

**A fix to try.** Show the status, and ask for a reload, if the page lacks the dashboard's elements.

**Test.** `TestAProxysOwnErrorPageIsExplained` is marked.
