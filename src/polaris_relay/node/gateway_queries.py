"""The query process of a gateway."""

from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.node.logs import configure_logging
from polaris_relay.runtime.query_process import serve_queries
from polaris_relay.search.service import QueryService


def create_service(log_level: str, config: ClusterConfig, node_name: str) -> QueryService:
    configure_logging(node_name, log_level)
    return QueryService(config, node_name)


if __name__ == "__main__":
    serve_queries(create_service)
