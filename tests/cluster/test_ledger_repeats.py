"""A request that is still crossing a thin link is not sent over it again."""

import asyncio
import ssl

from elastic_cp.cluster.ledger.gateway import Gateway


def copies_sent(size, at_most_s):
    async def run():
        gateway, sent = Gateway(["member"], ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)), []

        async def answer_the_first_late(*request):
            sent.append(request)
            await asyncio.sleep(at_most_s if len(sent) == 1 else 0)

        gateway._post_once = answer_the_first_late
        await gateway.post("kv/txn", {"value": "x" * size})
        return len(sent)

    return asyncio.run(run())


def test_a_large_request_is_given_time():
    assert copies_sent(1_000_000, at_most_s=2) == 1


def test_a_small_request_is_repeated_at_once():
    assert copies_sent(10_000, at_most_s=5) == 2
