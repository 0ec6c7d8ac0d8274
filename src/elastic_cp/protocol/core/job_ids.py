"""A job's id, whether a client or the leader submits it."""

import secrets
import time


def new_job_id(submitted_at: float) -> str:
    return f"{time.strftime('%Y%m%d-%H%M%S', time.gmtime(submitted_at))}-{secrets.token_hex(3)}"
