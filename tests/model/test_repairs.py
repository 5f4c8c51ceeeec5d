import pytest

from polaris_relay.model.batch import DetectorStatus
from polaris_relay.model.batch_outcome import BatchOutcome, ProblemCount
from polaris_relay.model.repairs import find_repaired_statuses


def create_outcome(*, failed="", completed="", missing_count=0, has_names=True):
    """Each character of `failed` and `completed` names a detector."""
    counts = {DetectorStatus.FAILED: len(failed), DetectorStatus.MISSING: missing_count}
    problems = tuple(ProblemCount(status, count, "", "") for status, count in counts.items() if count)
    names = (tuple(failed), tuple(completed)) if has_names else ()
    return BatchOutcome(len(failed + completed) + missing_count, len(completed), problems, *names)


@pytest.mark.parametrize(
    ("parent", "supplements", "expected"),
    [
        ({"failed": "a"}, [], []),
        ({"failed": "ab"}, [{"completed": "a", "failed": "b"}], []),
        ({"failed": "ab"}, [{"completed": "a", "failed": "b"}, {"completed": "b"}], ["failed"]),
        ({"failed": "a"}, [{"completed": "z"}], []),
        ({"failed": "a", "missing_count": 1}, [{"completed": "a"}], ["failed"]),
        ({"failed": "a", "missing_count": 1}, [{"completed": "z"}], ["missing"]),
        ({"failed": "ab", "has_names": False}, [{"completed": "a"}], []),
        ({"failed": "ab", "has_names": False}, [{"completed": "ab", "has_names": False}], ["failed"]),
    ],
)
def test_loss_is_repaired_only_by_its_own_detectors(parent, supplements, expected):
    outcomes = {f"E+supp{number}": create_outcome(**item) for number, item in enumerate(supplements, 1)}
    assert list(find_repaired_statuses("E", create_outcome(**parent), outcomes.get)) == expected


def test_failed_supplementary_image_is_repaired_by_the_next():
    outcomes = {"E+supp1": create_outcome(failed="a"), "E+supp2": create_outcome(completed="a")}
    assert find_repaired_statuses("E+supp1", outcomes["E+supp1"], outcomes.get) == ("failed",)
