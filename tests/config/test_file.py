"""Configuration as people type it gives the same result, or an error that names the key."""

import pytest
from msgspec.structs import replace

from polaris_relay.config.file import format_config, load_config, parse_address, validate_config
from polaris_relay.deployment.layout import HostLayout, create_config
from polaris_relay.model.errors import ConfigError

HOSTS = {"summit": ["summit.test"], "base": ["base.test"], "main": ["main.test"], "archive": ["archive.test"]}
CONFIG = create_config(
    HostLayout(HOSTS, relays_per_site=1, link_addresses={("main.test", "base-main-backup"): "backup.test"})
)
TEXT = "[cluster]\ndeadline_s = 60.0\n\n" + format_config(CONFIG)


@pytest.fixture
def load_text(tmp_path):
    def load_text(text, encoding="utf-8"):
        (tmp_path / "polaris.toml").write_bytes(text.encode(encoding))
        return load_config(tmp_path / "polaris.toml")

    return load_text


@pytest.mark.parametrize(
    ("old", "new"),
    [("", ""), ("[cluster]", "\ufeff[cluster]"), ("\n", "\r\n"), ("= 7400", '= "7400"'), ("60.0", "60")],
)
def test_equivalent_spellings_give_the_same_configuration(load_text, tmp_path, old, new):
    settings = replace(CONFIG.settings, credentials_directory=str(tmp_path / "credentials"))
    assert load_text(TEXT.replace(old, new)) == replace(CONFIG, settings=settings)


def test_relative_paths_are_relative_to_the_file(load_text, tmp_path):
    config = load_text(TEXT.replace("/var/lib/polaris", "data"))
    assert config.nodes["base-ledger"].data_directory == str(tmp_path / "data/base-ledger")


@pytest.mark.parametrize(
    ("old", "new", "expected_message"),
    [
        ("deadline_s", "deadline", "cluster.deadline: unknown key; did you mean 'deadline_s'?"),
        ("[cluster]", "[Cluster]", "Cluster: unknown key; did you mean 'cluster'?"),
        ("[cluster]", "[[cluster]]", "cluster: expected a table"),
        ("[cluster]", "format_version = 2\n[cluster]", "format_version: invalid value 2"),
        ("60.0", '"60 s"', "cluster.deadline_s: invalid value '60 s'; expected float"),
        ("60.0", "-1", "cluster.deadline_s: invalid value -1; expected float > 0"),
        ("60.0", "nan", "cluster.deadline_s: invalid value nan"),
        ("60.0", "60,5", "(at line 2, column 16): 'deadline_s = 60,5'"),
        ('"source"', "\u201csource\u201d", r"role = \u201csource\u201d"),
        ('"ledger"', '"Ledger"', "nodes.summit-ledger.role: invalid value 'Ledger'; did you mean 'ledger'?"),
        ('"ledger"', '"relay"', 'expected one or three ledgers with site = "summit"'),
        ('"relay"', '"relay"\ndraining = true', 'a relay with site = "summit" that is not draining'),
        ('"standby"', '"archive"', 'expected exactly one site with role = "standby"'),
        ('site = "base"', 'site = "bsae"', "base-ledger.site: unknown site 'bsae'; did you mean 'base'?"),
        ("port = 7400\n", "", "nodes.summit-ledger.port: missing required key"),
        ("7400", "74000", "nodes.summit-ledger.port: invalid value 74000; expected int <= 65535"),
        ("7401", "8400", "relay-0.port: 8400 on host summit.test is also nodes.summit-ledger.http_port"),
        ("polaris/base-relay-0", "polaris/base-ledger/", "is also nodes.base-ledger.data_directory"),
        ("/var/lib/polaris/base-ledger", "", "nodes.base-ledger.data_directory: invalid value ''"),
        ("base.test", "base.test:7400", "nodes.base-ledger.host: invalid value 'base.test:7400'"),
        ("base.test", "127.0.0.256", "nodes.base-ledger.host: invalid value '127.0.0.256'"),
        ("backup.test", "backup.test:http", "link_addresses.base-main-backup: invalid value"),
        ("base-main-backup =", "base-main-bakup =", "no such link; did you mean 'base-main-backup'?"),
        ("nodes.base-ledger", 'nodes."../ledger"', "nodes.../ledger: invalid name"),
        ("nodes.base-ledger", "nodes.admin", "nodes.admin: the name is reserved"),
    ],
)
def test_error_names_the_key_and_the_correction(load_text, old, new, expected_message):
    with pytest.raises(ConfigError, match=r"polaris\.toml: ") as raised:
        load_text(TEXT.replace(old, new, 1))
    assert expected_message in str(raised.value)


def test_unreadable_file_is_refused_with_the_cause(load_text, tmp_path):
    with pytest.raises(ConfigError, match="No such file"):
        load_config(tmp_path / "absent.toml")
    with pytest.raises(ConfigError, match="save the file as UTF-8"):
        load_text(TEXT, "utf-16")
    with pytest.raises(ConfigError, match="exceeds the limit"):
        load_text("#" * 2**21)
    with pytest.raises(ConfigError, match="invalid TOML"):
        load_text("sites = " + "[" * 100_000)


def test_site_without_a_route_is_refused():
    links = {name: link for name, link in CONFIG.links.items() if "archive" not in link.sites}
    with pytest.raises(ConfigError, match="no relay links lead from 'summit' to 'archive'"):
        validate_config(replace(CONFIG, links=links))


@pytest.mark.parametrize(
    ("address", "expected"),
    [("a.test", ("a.test", 1)), ("a.test:2", ("a.test", 2)), ("::1", ("::1", 1)), ("[::1]:2", ("::1", 2))],
)
def test_link_address_has_an_optional_port(address, expected):
    assert parse_address(address, default_port=1) == expected
