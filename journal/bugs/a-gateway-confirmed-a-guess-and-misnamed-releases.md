# A gateway confirmed a guess, and other releases were misnamed

Status: fixed.

**Found** as leads of the model-run tests of the fixes of 94699a4e, and by reading the audit's paths.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `--where "station=hermit hill"` was refused for its case, and a name that no row has for its spelling. That confirmed a withheld label. | Three places refused a filter, each in its own words. | The gateway counts each label first, and has one refusal for a rare, a respelled and an absent one. It also names the label, where the job's message read `...`. | `test_a_refusal_confirms_no_guess_of_a_rare_label` |
| A token that was revoked amid an export's files left no line in the audit record. | That path cuts the connection. | It records first. | `test_a_token_that_is_revoked_amid_its_files_leaves_a_line` |
| `status` called the running nodes of 94699a4e down. | They answer no probe of another wire format. | If none answers and the lease has an earlier format, it says so. | `test_a_releases_running_nodes_are_not_called_down` |
| A gateway of 94699a4e told a new client that a fit "needs the cluster's own file and keys". | It does not know `hello.NAME`. | The client names the release. | `test_an_earlier_releases_gateway_is_named` |

**What failed.** At first every label of a filter needed ten riders. That refused an ordinary list of a district's stations, and gained nothing, since a lookup can form the same group. So a rare label may still stand beside others, and the difference of two such fits is [the limit of aggregates](../../docs/gateway.md#the-limit-of-aggregates) (K25).

**Cost.** One small query for each label that an analyst's filter names, which the gateway remembers for that version of the dataset.

**Left.** A client of 94699a4e can submit through a new gateway, and is told only at the export that it cannot read format 6; the job is kept. Its `dataset delete` has no ticket until it arrives, so a late one can reach a later dataset of that name. A filter's riders under an inherited `--absent unknown` are still counted without their values.
