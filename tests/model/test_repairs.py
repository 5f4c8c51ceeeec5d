import pytest
from msgspec.structs import replace

from polaris_relay.model.batch import DetectorStatus
from polaris_relay.model.batch_outcome import BatchOutcome, ProblemCount
from polaris_relay.model.repairs import find_repaired_statuses, is_retracted
from polaris_relay.model.withdrawals import Withdrawal


def create_outcome(*, failed="", completed="", missing=(), absent_extension_count=0, has_names=True):
    """Each item of `failed`, `completed` and `missing` names a file."""
    missing_count = len(missing) + absent_extension_count
    counts = {DetectorStatus.FAILED: len(failed), DetectorStatus.MISSING: missing_count}
    problems = tuple(ProblemCount(status, count, "", "") for status, count in counts.items() if count)
    names = (tuple(failed), tuple(missing), tuple(completed)) if has_names else ()
    return BatchOutcome(len(failed + completed) + missing_count, len(completed), problems, *names)


@pytest.mark.parametrize(
    ("parent", "supplements", "expected"),
    [
        ({"failed": "a"}, [], []),
        ({"failed": "ab"}, [{"completed": "a", "failed": "b"}], []),
        ({"failed": "ab"}, [{"completed": "a", "failed": "b"}, {"completed": "b"}], ["failed"]),
        ({"failed": "a"}, [{"completed": "z"}], []),
        ({"failed": "a", "missing": "m"}, [{"completed": "a"}], ["failed"]),
        ({"failed": "a", "missing": "m"}, [{"completed": "m"}], ["missing"]),
        ({"missing": "m"}, [{"completed": "z"}], []),
        ({"missing": ["m", "unnamed/3"]}, [{"completed": "m"}], []),
        ({"missing": ["m", "unnamed/3"]}, [{"completed": "yz"}], []),
        ({"missing": ["m", "unnamed/3"]}, [{"completed": "m"}, {"completed": "z"}], ["missing"]),
        ({"failed": "a", "missing": ["unnamed/2"]}, [{"completed": "a"}], ["failed"]),
        ({"absent_extension_count": 1}, [{"completed": "z"}], []),
        ({"failed": "a", "has_names": False}, [{"completed": "z"}], []),
        ({"missing": "m", "has_names": False}, [{"completed": "z", "has_names": False}], []),
    ],
)
def test_loss_is_repaired_only_by_its_own_detectors(parent, supplements, expected):
    outcomes = {f"E+supp{number}": create_outcome(**item) for number, item in enumerate(supplements, 1)}
    assert list(find_repaired_statuses("E", create_outcome(**parent), outcomes.get)) == expected


def test_failed_supplementary_image_is_repaired_by_the_next():
    outcomes = {"E+supp1": create_outcome(failed="a"), "E+supp2": create_outcome(completed="a")}
    assert find_repaired_statuses("E+supp1", outcomes["E+supp1"], outcomes.get) == ("failed",)


@pytest.mark.parametrize(
    ("supplements", "is_expected"),
    [
        ([("z", None)], False),
        ([("", "E")], True),
        ([("z", None), ("", "E")], True),
        ([("", "E"), ("z", None), ("z", "E+supp2")], True),
        ([("", "E"), ("a", "E")], False),
        ([("a", "E"), ("a", "E+supp1")], False),
        ([("a", "E"), ("z", None), ("", "E+supp1")], True),
    ],
)
def test_only_a_superseding_image_replaces_a_withdrawn_one(supplements, is_expected):
    """K1042. Each supplement has its completed files and the ID that it withdraws. `z` reuses the key."""
    outcomes = {}
    for number, (completed, withdrawn_id) in enumerate(supplements, 1):
        outcome = create_outcome(completed=completed)
        outcomes[f"E+supp{number}"] = (
            replace(outcome, withdrawal=Withdrawal((withdrawn_id,), "bad")) if withdrawn_id else outcome
        )
    assert is_retracted("E", outcomes.get) is is_expected
