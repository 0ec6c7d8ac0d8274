"""A job's id, whether a client or the leader submits it."""

import secrets
import time


def new_job_id(submitted_at: float, mark: str = "") -> str:
    """It ends with the first hexadecimal digits of `mark`, or with random ones."""
    return f"{time.strftime('%Y%m%d-%H%M%S', time.gmtime(submitted_at))}-{mark[:6] or secrets.token_hex(3)}"
