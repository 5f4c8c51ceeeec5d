from polaris_relay.cli.fetch import format_cutout_stem


def test_detectors_that_differ_only_in_replaced_characters_get_their_own_files():
    stems = {format_cutout_stem(f"image:{name}:3") for name in ("北", "南", "_", "a b", "a/b", "a_b")}
    assert len(stems) == 6 and all(stem.isascii() and "/" not in stem for stem in stems)
    assert format_cutout_stem("image+supp1:D000:3") == "image+supp1_D000_3"
