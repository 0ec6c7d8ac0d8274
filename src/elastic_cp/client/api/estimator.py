"""A scikit-learn transformer. Its jobs run on the given cluster or on one that it starts."""

from typing import Any, Self

import numpy as np
import pyarrow.parquet as pq

from elastic_cp.client.api import temporary_jobs
from elastic_cp.client.api.assignments import assign
from elastic_cp.client.api.result import Result
from elastic_cp.client.api.score_job import score
from elastic_cp.client.api.whole_fit import fit
from elastic_cp.client.options import Location
from elastic_cp.client.scratch import working_folder
from elastic_cp.client.tables import Coordinates
from elastic_cp.model.block import Array
from elastic_cp.model.losses import loss_named
from elastic_cp.model.problem import Settings
from elastic_cp.model.training.lone_slices import LoneSlices
from elastic_cp.resources import work_folder

try:
    from sklearn.base import BaseEstimator, ClassNamePrefixFeaturesOutMixin, TransformerMixin
    from sklearn.utils import check_random_state
    from sklearn.utils.validation import check_is_fitted, check_non_negative, validate_data
except ImportError as error:
    raise ImportError("ElasticCP needs scikit-learn: pip install 'elastic-cp[sklearn]'") from error

_SAMPLES = "mode1"


class ElasticCP(ClassNamePrefixFeaturesOutMixin, TransformerMixin, BaseEstimator):  # type: ignore[misc]
    """CP of a dense or sparse array whose first axis is the samples. Of a matrix it is like `NMF`.

    `cluster` is a path, so that the estimator can be cloned and pickled. The other arguments are `fit`'s.
    After `fit`, `factors_` has an (indices, components) matrix for each further axis, and `result_` the rest.
    """

    def __init__(
        self,
        n_components: int = 2,
        *,
        loss: str = "poisson",
        ridge: float = 0.0,
        random_state: int | np.random.RandomState | None = 0,
        time_limit: float | None = None,
        cluster: Location | None = None,
        nodes: int | None = None,
    ) -> None:
        self.n_components = n_components
        self.loss = loss
        self.ridge = ridge
        self.random_state = random_state
        self.time_limit = time_limit
        self.cluster = cluster
        self.nodes = nodes

    def fit(self, X: Any, y: object = None) -> Self:
        seed = check_random_state(self.random_state).randint(2**31)
        entries = self._entries(X, reset=True)
        result = self._job(entries, rank=self.n_components, loss=self.loss, seed=seed)
        self.result_, self._n_features_out = result, result.rank
        self.factors_ = [result.matrix(mode).astype(np.float64) for mode in result.modes[1:]]
        self._alone = None
        if loss_named(self.loss).log_link and not self.ridge:
            settings = Settings(rank=result.rank, loss=self.loss)
            self._alone = LoneSlices(settings, *_parts(entries)[1:], *self._model())
        return self

    def transform(self, X: Any) -> Array:
        """Each sample's weights, fitted to `factors_`. Under `poisson` they are counts."""
        entries = self._entries(X, reset=False)
        if not np.size(entries.values) and not loss_named(self.result_.summary.loss_name).log_link:
            assert entries.shape
            return np.zeros((entries.shape[0], self.result_.rank))
        if self.result_.summary.has_counts:  # Then a sample's row does not depend on which others come too.
            with working_folder(work_folder()) as folder:
                out = folder / "counts"
                assign(self.result_, entries, out=out, mode=_SAMPLES, cluster=self.cluster, nodes=self.nodes)
                table = pq.read_table(out).sort_by("label")
            return np.column_stack([table[name] for name in self.result_.components]).astype(np.float64)
        if not hasattr(self, "_alone"):  # An earlier release pickled it.
            self._alone, result = None, self.result_
            if loss_named(self.loss).log_link and not self.ridge:
                self._alone = LoneSlices.of_model(Settings(rank=result.rank, loss=self.loss), *self._model())
        if self._alone:
            return np.asarray(self._alone.rows(*_parts(entries)))
        fitted = self._job(entries, warm_start=self.result_, fix=self.result_.modes[1:])
        return np.asarray(fitted.matrix(_SAMPLES) * fitted.weights)

    def inverse_transform(self, X: Any) -> Array:
        """The dense model of samples with these weights, as `Result.predict` gives it."""
        check_is_fitted(self)
        operands: list[Any] = []
        for axis, matrix in enumerate([np.asarray(X), *self.factors_], 1):
            operands += [matrix, [axis, 0]]
        return np.asarray(np.einsum(*operands))

    def score(self, X: Any, y: object = None) -> float:
        """The share of these samples' deviance that `factors_` explain. It tends to rise with the rank."""
        entries = self._entries(X, reset=False)
        return score(self.result_, entries, mode=_SAMPLES, **self._settings()).fit

    def _model(self) -> tuple[list[Array], int]:
        """The factors of every axis, and the one that the job took for its slices."""
        result = self.result_
        return [result.matrix(_SAMPLES) * result.weights, *self.factors_], result.summary.slice_mode

    def _job(self, entries: Coordinates, **options: Any) -> Result:
        with temporary_jobs.deleted_if_failed(self.cluster, None) as watch:
            result = fit(entries, on_status=watch, **self._settings(), **options)
        temporary_jobs.delete(self.cluster, result.summary.job)
        return result

    def _settings(self) -> dict[str, Any]:
        return {name: getattr(self, name) for name in ("ridge", "time_limit", "cluster", "nodes")}

    def _entries(self, X: Any, reset: bool) -> Coordinates:
        if not reset:
            check_is_fitted(self, "result_")
        array = validate_data(self, X, reset=reset, accept_sparse=["coo"], allow_nd=True, dtype=np.float64)
        if not loss_named(self.loss).signed:
            check_non_negative(array, f"{type(self).__name__} with the {self.loss} loss")
        if not reset and array.shape[1:] != (fitted := self.result_.shape[1:]):
            raise ValueError(
                f"each sample has the shape {array.shape[1:]}, but those of the fit had {fitted}"
            )
        if isinstance(array, np.ndarray):
            return Coordinates(np.argwhere(array), array[array != 0], array.shape)
        return Coordinates(
            np.column_stack(array.coords)[array.data != 0], array.data[array.data != 0], array.shape
        )

    def __sklearn_tags__(self) -> Any:
        tags = super().__sklearn_tags__()
        tags.input_tags.sparse = tags.input_tags.three_d_array = True
        tags.input_tags.positive_only = not loss_named(self.loss).signed
        return tags


def _parts(entries: Coordinates) -> tuple[int, Array, Array]:
    """The number of samples, the cells and their values."""
    assert entries.shape
    return entries.shape[0], np.asarray(entries.indices), np.asarray(entries.values)
