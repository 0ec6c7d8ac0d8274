# An analyst's answers came from the stripped copy

Status: fixed.
Cases: gateway-5a, gateway-5b, gateway-14a, gateway-14b, pages 5 and 6

**Found by** a model-run test of 94699a4e.

**How it showed.** With one staff card, an analyst's `score` of the fitted rows was -2.013, where the keys gave 0.686. `--names` went to the wrong component in a warm start on the analyst's own file. A fit with a lookup could not be questioned at all. The browser's pages lost their comparisons with that card, and never named an outage.

**Cause.** The gateway answered from the stripped copy, which lacks a handful's components and the lookup's table.

**Fix.** A dataset is questioned with the whole result, and [the answer is withheld from last](../riders-are-counted-at-the-load.md). Of over a million riders the gateway fetches no rows, and puts back the lists that such an export lacks. A page has the copy's components, and the whole result's outages and counts. `score` refuses a copy that lacks components. The gateway renumbers names when it starts from the copy; moving all renumbering there would have misnamed the components of clients that are already installed.

**Test.** `test_the_pages_have_the_changes_and_outages_of_a_fit_that_lacks_a_component`, `test_sizes_and_names_go_by_the_numbers_of_the_stripped_result` and `test_an_analyst_can_question_a_fit_that_has_a_lookup` in `tests/gateway/test_privacy.py`.
