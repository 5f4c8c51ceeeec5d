import pytest
from msgspec.structs import replace

from polaris_relay.config.cluster import ObjectStoreConfig
from polaris_relay.config.file import load_config, write_config
from polaris_relay.deployment.layout import HostLayout, create_config
from polaris_relay.deployment.topology import STANDARD_SITES
from polaris_relay.model.errors import ConfigError


def load_with_stores(directory, **stores):
    config = create_config(HostLayout({site: [f"{site}.example"] for site in STANDARD_SITES}))
    sites = {name: replace(site, object_store=stores.get(name)) for name, site in config.sites.items()}
    write_config(replace(config, sites=sites), directory / "polaris.toml")
    return load_config(directory / "polaris.toml")


@pytest.mark.parametrize(
    ("key", "value"),
    [
        ("bucket", "s3://survey"),
        ("prefix", "a/../b"),
        ("endpoint_url", "minio.example:9000"),
        ("endpoint_url", "https://user:secret@minio.example"),
        ("region", "eu west"),
        ("min_free_fraction", 20),
    ],
)
def test_invalid_value_names_its_key(tmp_path, key, value):
    with pytest.raises(ConfigError, match=rf"object_store.*\.{key}") as error:
        load_with_stores(tmp_path, archive=replace(ObjectStoreConfig("survey"), **{key: value}))
    assert "secret" not in str(error.value)


def test_two_sites_cannot_count_the_same_keys(tmp_path):
    archive = ObjectStoreConfig("survey", "archive")
    with pytest.raises(ConfigError, match="two sites' copies"):
        load_with_stores(tmp_path, archive=archive, main=ObjectStoreConfig("survey"))
    config = load_with_stores(tmp_path, archive=archive, main=ObjectStoreConfig("survey", "archive-2"))
    assert config.sites["archive"].object_store == archive


@pytest.mark.parametrize(
    ("endpoint_url", "other_url"),
    [
        ("https://minio.example:9000", "https://minio.example:9000/"),
        ("https://minio.example", "http://MinIO.example"),
        ("https://minio.example", "https://minio.example:443"),
        (None, "https://s3.eu-west-1.amazonaws.com"),
    ],
)
def test_two_forms_of_one_endpoint_are_the_same_bucket(tmp_path, endpoint_url, other_url):
    archive, main = (ObjectStoreConfig("survey", endpoint_url=url) for url in (endpoint_url, other_url))
    with pytest.raises(ConfigError, match="two sites' copies"):
        load_with_stores(tmp_path, archive=archive, main=main)
    load_with_stores(tmp_path, archive=archive, main=replace(main, endpoint_url="https://minio.example:9001"))
