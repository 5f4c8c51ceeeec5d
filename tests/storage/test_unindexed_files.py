"""The size of the files that a rebuilt catalog does not list yet."""

from unittest.mock import Mock

from polaris_relay.model.identifiers import FileKey, ObjectKey, ObjectKind
from polaris_relay.storage.files.unindexed_files import UnindexedFiles


def test_file_that_is_adopted_during_a_measurement_is_not_counted_twice(tmp_path):
    file = FileKey(ObjectKey(ObjectKind.IMAGE, "image"), "A.fits", 100, bytes(32))
    layout = Mock(get_object_directory=lambda key: tmp_path / "image")
    unindexed = UnindexedFiles(layout, Mock(rebuild_count=1))
    unindexed._list_shards = lambda: {(ObjectKind.IMAGE, tmp_path)}
    unindexed._measure_shard = lambda *shard: 300
    unindexed.measure_shards(1.0)
    assert unindexed.total_bytes == 300

    unindexed._measure_shard = lambda *shard: unindexed.record_adoption(file) or 300
    unindexed.measure_shards(1.0)
    assert unindexed.total_bytes == 200
