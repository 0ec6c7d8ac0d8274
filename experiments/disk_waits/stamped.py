#!/usr/bin/env python
"""For `benchmarks/questions.py --command`: notes when `assign` or `verify` says each line."""

import subprocess
import sys
import time

command = [sys.executable, "-m", "elastic_cp", *sys.argv[1:]]
if sys.argv[1] not in ("assign", "verify"):
    sys.exit(subprocess.call(command))
began = time.monotonic()
with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as process:
    said = [
        f"{time.monotonic() - began:.1f} {line.split('] ')[-1].split('(')[-1][:6]}" for line in process.stdout
    ]
print(" ".join(" ".join(said).split()))
sys.exit(process.returncode)
