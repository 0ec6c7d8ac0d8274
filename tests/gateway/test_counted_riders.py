"""What is no rider does not count as one."""

import pyarrow as pa
import pyarrow.compute as pc
import pytest

import elastic_cp
from elastic_cp import Forbidden
from tests.gateway.site import LONELY_STATION, week


@pytest.mark.parametrize("riders", [1, 60])
def test_the_unused_indices_of_a_shape_are_no_riders(site, riders):
    rows = {"card": [at % riders for at in range(180)], "station": [at // 3 for at in range(180)]}
    (job := site.cluster.submit(rows, 1, shape=[400, 60])).wait()
    assert (site.of("viewer").job(job.id).status().nnz is None) == (riders == 1)


@pytest.mark.parametrize("column", ["card_hash", "account"])
def test_trips_are_not_taken_for_riders(site, column):
    rows = week(0).rename_columns({"card": column})
    rows = pa.concat_tables([rows, *[rows.filter(pc.equal(rows["station"], LONELY_STATION))] * 50])
    rows = rows.append_column("trip_id", [[f"T{at}" for at in range(len(rows))]])
    site.cluster.dataset(column).add(rows, modes=[column, "station", "tapped_at", "trip_id"], no_key=True)
    options = {"modes": ["tapped_at:weekday", "tapped_at:hour"], "where": {"station": LONELY_STATION}}
    with pytest.raises(Forbidden, match="fewer than 50 riders"):
        elastic_cp.fit(f"dataset:{column}", 1, cluster=site.of("analyst"), **options)
