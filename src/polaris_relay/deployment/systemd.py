"""The systemd units of a node and of the camera's watcher."""

from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.runtime.host import OPEN_FILE_LIMIT
from polaris_relay.security.generations import MEMBERSHIP_DIRECTORY_NAME

EXECUTABLE_PATH = "/opt/polaris/bin/polaris"
INSTALLED_CONFIG_PATH = "/etc/polaris/polaris.toml"
_MEMBERSHIP_DIRECTORY = f"/etc/polaris/credentials/{MEMBERSHIP_DIRECTORY_NAME}"

WATCHER_UNIT_NAME = "polaris-watcher.service"
WATCHER_UNIT = f"""\
# Written by `polaris init`. Run `systemctl edit polaris-watcher` to set WATCH_DIRECTORY and WATCH_OPTIONS,
# and to set User to the one who writes the files: the watcher sees only that user's open files.
[Unit]
Description=Polaris Relay directory watcher
Wants=network-online.target
After=network-online.target remote-fs.target
StartLimitIntervalSec=0

[Service]
User=polaris
Environment=WATCH_DIRECTORY=/var/lib/camera WATCH_OPTIONS=
Environment=POLARIS_CONFIG=/etc/polaris-camera/polaris.toml POLARIS_JOURNAL_DIRECTORY=%S/polaris-watcher
ExecStart={EXECUTABLE_PATH} ingest --watch ${{WATCH_DIRECTORY}} \\
    --saved-directory %S/polaris-watcher/saved $WATCH_OPTIONS
Restart=always
RestartSec=1
StateDirectory=polaris-watcher
UMask=0027
NoNewPrivileges=yes
ProtectSystem=full

[Install]
WantedBy=multi-user.target
"""


def format_unit(config: ClusterConfig, node_name: str) -> str:
    node = config.nodes[node_name]
    data_directory = _quote_path(node.data_directory)
    return f"""\
# Written by `polaris init`. To override a setting, run `systemctl edit polaris-{node_name}`.
[Unit]
Description=Polaris Relay {node.role} {node_name}
Wants=network-online.target
After=network-online.target
RequiresMountsFor={data_directory}
StartLimitIntervalSec=0

[Service]
Type=notify
User=polaris
# "+" makes /etc writable. Root is dropped first, because the service user controls this path.
ExecStartPre=+setpriv --reuid=polaris --regid=polaris --clear-groups mkdir -p {_MEMBERSHIP_DIRECTORY}
ExecStart={EXECUTABLE_PATH} node {node_name} --config {INSTALLED_CONFIG_PATH}
Restart=always
RestartSec=1
# Twice cluster.watchdog_timeout_s, so that the node's own watchdog can name the hung thread first.
WatchdogSec={2 * config.settings.watchdog_timeout_s:.1f}
# The node replaces a worker process that the kernel kills for lack of memory.
OOMPolicy=continue
KillMode=mixed
LimitNOFILE={OPEN_FILE_LIMIT}
CacheDirectory=polaris
Environment=NUMBA_CACHE_DIR=%C/polaris
UMask=0027
NoNewPrivileges=yes
PrivateTmp=yes
ProtectSystem=full
# The node records here which hosts have been replaced.
ReadWritePaths=-{_MEMBERSHIP_DIRECTORY}

[Install]
WantedBy=multi-user.target
"""


def _quote_path(path: str) -> str:
    """Return `path` as one word without specifiers, as systemd.syntax(7) defines quoting."""
    for character, escaped in (("\\", "\\\\"), ('"', '\\"'), ("%", "%%")):
        path = path.replace(character, escaped)
    return f'"{path}"'
