"""The routes, limits and result formats of alert searches. docs/search.md describes them."""

import enum

import msgspec

ALERTS_PATH = "/v1/alerts"
ALERT_PATH = "/v1/alerts/{alert_id}"
CONE_SEARCH_PATH = "/v1/scs"
COMPLETE_HEADER = "Polaris-Complete"
"""Is "false" if a search or a listing may lack images, so that another gateway may have a better answer."""
WARNING_HEADER = "Polaris-Warning"
ALLOW_PARTIAL = "allow_partial"
"""Unless this query parameter is "true", a search that may lack alerts fails."""
INCLUDE_WITHDRAWN = "include_withdrawn"
"""If this query parameter is "true", a search also returns withdrawn alerts, and the column `withdrawnBy`."""
MAX_UNLIMITED_ALERTS = 100_000
"""A search without `limit` is refused if it has more results, so no result is cut off unnoticed."""
MAX_LIMIT = 1_000_000


class ResultFormat(enum.StrEnum):
    JSON = "json"
    CSV = "csv"
    PARQUET = "parquet"
    VOTABLE = "votable"
    COLUMNS = "columns"
    """JSON lines: a list of ResultField, and then for each group of rows a list of columns."""


CONTENT_TYPES = {
    ResultFormat.JSON: "application/json",
    ResultFormat.CSV: "text/csv; charset=utf-8",
    ResultFormat.PARQUET: "application/vnd.apache.parquet",
    ResultFormat.VOTABLE: "text/xml; charset=utf-8",
    ResultFormat.COLUMNS: "application/jsonl",
}


class ResultField(msgspec.Struct, frozen=True):
    name: str
    type: str
    """The name of an Avro type."""
    unit: str | None = None
    description: str | None = None
