from polaris_relay.model.identifiers import validate_identifier
from polaris_relay.model.supplements import format_supplement_id, is_supplement_id


def test_ids_of_long_parents_are_valid_and_distinct():
    parent_ids = ["E1", "E1+2", "E1+truncated", *("a" * length for length in range(110, 129))]
    image_ids = [
        format_supplement_id(parent_id, number) for parent_id in parent_ids for number in (1, 999_999)
    ]
    for image_id in image_ids:
        validate_identifier(image_id, "image ID")
    assert len(set(image_ids)) == len(image_ids)
    assert all(map(is_supplement_id, image_ids))
    assert not any(map(is_supplement_id, parent_ids))
