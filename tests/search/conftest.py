from tests.end_to_end.conftest import cluster as cluster
