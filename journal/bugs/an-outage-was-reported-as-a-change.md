# A declared outage was reported as lost ridership, an anomaly or drift

Status: fixed. Cases: reports-1, reports-2, answers-6, answers-7a, answers-7b, answers-7c, answers-7d.

**Found by** independent testing of an analyst's quarter (model-run), and of the report.

**How it showed.** A dark Wednesday was "-51%", and "+104%" a week later. A station that was dark for a week came back as new, as seven anomalies, and as drift. `expected` gave 0 for dark hours. `anomalies` listed an outage that only the dataset had declared. The report gave two totals without saying which was observed.

**Cause.** A row of which nothing was observed is zero or absent, and each command took it for a count.

**Fix.** [One record of what was observed](../what-was-observed.md), which all of them ask. A dataset's sums come with the list that they were read with.

**Tests.** tests/cli/test_unobserved.py and test_later_questions.py. One earlier test expected "Saturday is new" after a period without a Saturday. It now expects that day to be named as not compared.

**Cost.** The export folds the list once more. A real closure is missed in cells that every earlier period had dark; the command says how much that is. The fix also [hid other closures and refused some questions](a-dark-label-hid-closures-and-refused-questions.md) at first.
