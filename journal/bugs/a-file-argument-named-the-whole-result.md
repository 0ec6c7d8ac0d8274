# A file argument could name the whole result

Status: fixed.
Cases: gateway-2

**Found by** a model-run test of 94699a4e, with a call written by hand.

**How it showed.** `unknown` named a factor of the unstripped result that the gateway had fetched for the call's warm start. The refusal quoted a card.

**Cause.** The gateway refused to store a file under the fetched result's folder, but read any name in the call's folder.

**Fix.** A file argument must be one of the files that the call has sent. Inputs were already confined to the folder of uploads.

**Test.** `test_no_argument_names_a_result_that_the_gateway_has_fetched` in `tests/gateway/test_privacy.py`.
