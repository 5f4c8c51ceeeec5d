"""The query process of a ledger, which reads the rows of a large listing and encodes their summaries."""

import contextlib
import pickle
from pathlib import Path

from aiohttp import web

from polaris_relay.ledger.summaries import CustodySnapshot, list_object_rows, select_newest
from polaris_relay.model.api import ObjectSummary
from polaris_relay.model.identifiers import ObjectKind
from polaris_relay.node.logs import configure_logging
from polaris_relay.runtime.http import create_json_response
from polaris_relay.runtime.query_process import serve_queries
from polaris_relay.storage.readers import BatchReader, CatalogReader


class LedgerQueries:
    def __init__(self, log_level: str, node_name: str, directory: Path) -> None:
        configure_logging(node_name, log_level)
        self._directory = directory

    async def read_rows(
        self,
        request: web.Request,
        snapshot: CustodySnapshot,
        kind: ObjectKind,
        since: float | None,
        until: float | None,
        limit: int,
    ) -> web.Response:
        """Reply with the rows that only the ledger can summarize, and with the others in encoded form."""
        with contextlib.closing(CatalogReader(self._directory)) as catalog:
            rows = list_object_rows(catalog, kind, since, until, limit)
        dependent_rows = [row for row in rows if not snapshot.is_self_contained(row)]
        encoded_rows = pickle.dumps(list(filter(snapshot.is_self_contained, rows)))
        return web.Response(body=pickle.dumps((dependent_rows, encoded_rows)))

    async def encode_listing(
        self,
        request: web.Request,
        snapshot: CustodySnapshot,
        encoded_rows: bytes,
        summaries: list[ObjectSummary],
        limit: int,
    ) -> web.Response:
        with contextlib.closing(BatchReader(self._directory)) as batches:
            summaries += [
                snapshot.summarize_row(row, batches.get_summary) for row in pickle.loads(encoded_rows)
            ]
        return create_json_response(select_newest(summaries, limit))


if __name__ == "__main__":
    serve_queries(LedgerQueries)
