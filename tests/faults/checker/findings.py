"""What a check found, and how much it looked at, since a check that saw nothing proves nothing."""

import statistics
from collections import Counter, defaultdict

MOST_SHOWN = 5


class Findings:
    def __init__(self):
        self.checked = Counter()
        self.broken = defaultdict(list)
        self.faults = Counter()
        self.seen = Counter()
        """Circumstances that a test wants to have met."""
        self.measured = defaultdict(list)

    def require(self, holds, rule, detail):
        self.checked[rule] += 1
        if not holds:
            self.broken[rule].append(detail)
        return holds

    def __str__(self):
        lines = [f"{count:>9,} x {rule}" for rule, count in sorted(self.checked.items())]
        for title, counts in (("faults", self.faults), ("seen", self.seen)):
            lines.append(f"{title}: " + ", ".join(f"{name} ({n:,})" for name, n in sorted(counts.items())))
        for name, values in sorted(self.measured.items()):
            spread = f"{min(values):.3g} / {statistics.median(values):.3g} / {max(values):.3g}"
            lines.append(f"{name}: least / median / most {spread}, of {len(values)}")
        for rule, details in sorted(self.broken.items()):
            lines.append(f"BROKEN {len(details)} times: {rule}")
            lines += [f"    {detail}" for detail in details[:MOST_SHOWN]]
        return "\n".join([*lines, "promises were broken" if self.broken else "no promise was broken"])
