"""An `Anchor` that goes by the ratios of its sample's counts. See journal/the-weekly-phases.md."""

from elastic_cp.model.kernel import column_sums, mixed
from elastic_cp.model.training.pass_estimates import UNSEEN, Anchor


class AnchorByRatios(Anchor):
    def estimate(self, sampled):
        counts = []
        for whole, before, now in zip(self.whole, self.sampled, sampled, strict=True):
            rows = whole * ((now + UNSEEN) / (before + UNSEEN))
            counts.append(rows * (whole.sum(axis=1) / (rows.sum(axis=1) + UNSEEN))[:, None])
        mass = column_sums(min(counts, key=len))
        return [mixed((rows, mass / (column_sums(rows) + UNSEEN))) for rows in counts]
