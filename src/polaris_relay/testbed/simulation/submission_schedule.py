"""Random histories of cameras that reuse image IDs, abandon files and outlive the summit's disks.

After each step, every client asks every summit ledger for its milestone without declaring again, which is
the least that a client may do. The oracle reads the disks: a reply must list each file that the client has
uploaded, only files of its own exposure, and only files that two sites hold.
"""

import contextlib
import random
from collections import Counter
from dataclasses import dataclass, field

from msgspec.structs import replace

from polaris_relay.config.cluster import Settings
from polaris_relay.ledger.core import LedgerCore
from polaris_relay.ledger.ingest.core import IngestCore
from polaris_relay.ledger.ingest.tickets import decode_ticket
from polaris_relay.model.api import Abandonment, Declaration, DeclaredFile
from polaris_relay.model.errors import ConflictError, NotFoundError, RetryableError
from polaris_relay.model.identifiers import FileKey, ObjectKey, ObjectKind
from polaris_relay.model.manifest import Exposure
from polaris_relay.model.submissions import Wait, WaitState
from polaris_relay.testbed.simulation.checker import REQUIRED_SITE_COUNT, PromiseViolationError
from polaris_relay.testbed.simulation.cluster import Scope, SimulatedCluster, SimulationOptions
from polaris_relay.testbed.simulation.ledger_process import LedgerProcess
from polaris_relay.testbed.simulation.process import WALL_CLOCK_ORIGIN
from polaris_relay.testbed.simulation.scheduler import Scheduler

_NAMES = ("D0.fits", "D1.fits", "D2.fits")
_IMAGE_IDS = ("first", "second")
_STEP_COUNT = 40


@dataclass(eq=False)
class _Client:
    """A readout host, or a coordinator if it has no `files`."""

    declaration: Declaration
    files: list[FileKey]
    exposure_files: list[FileKey]
    """Shared by the clients of one exposure."""
    submission_id: bytes | None = None
    uploaded_files: set[FileKey] = field(default_factory=set)


def _get_ingest(ledger: LedgerProcess) -> IngestCore:
    assert isinstance(ledger.machine, LedgerCore) and ledger.machine.ingest is not None
    return ledger.machine.ingest


class _History:
    def __init__(self, seed: int) -> None:
        self._scheduler = Scheduler(random.Random(seed))
        self._rng = rng = random.Random(f"submissions-{seed}")
        settings = Settings(deadline_s=6.0, seal_timeout_s=rng.choice((4.0, 60.0)))
        ledger_counts = {"summit": rng.choice((1, 1, 3))}
        options = SimulationOptions(Scope.SYSTEM, 1, 0, ledger_counts, settings=settings, tick_interval_s=0.5)
        self._cluster = SimulatedCluster(options, self._scheduler)
        self._clients: list[_Client] = []
        self.counts = Counter[str]()

    def run_steps(self) -> None:
        self._cluster.start_cluster()
        weights = {
            self._take_exposure: 3,
            self._submit_files: 12,
            self._abandon_files: 3,
            self._toggle_link: 2,
            self._empty_summit: 1,
        }
        self._take_exposure()
        for step in self._rng.choices(list(weights), list(weights.values()), k=_STEP_COUNT):
            step()
            self._scheduler.advance_clock(self._rng.choice((0.05, 0.5, 3.0)))
            self._check_replies()
        if self._cluster.network.cuts:
            self._toggle_link()
        for _ in range(4):
            self._scheduler.advance_clock(5.0)
            self._check_replies()

    def _take_exposure(self) -> None:
        rng, key = self._rng, ObjectKey(ObjectKind.IMAGE, self._rng.choice(_IMAGE_IDS))
        files = [FileKey(key, name, 1000, rng.randbytes(32)) for name in _NAMES]
        exposure = Exposure(WALL_CLOCK_ORIGIN + self._scheduler.now + rng.random())
        token = self._choose_ledger().machine.publisher.issue_token(self._scheduler.now)
        if rng.random() < 0.3:
            exposure = replace(exposure, key=rng.randbytes(4).hex())
            files.append(replace(files[0], digest=rng.randbytes(32)))  # A version.
            for file in files:
                declared = [DeclaredFile(file.name, detector=file.name, digest=file.digest)]
                declaration = Declaration(key, exposure, declared, token=token, file_count=len(_NAMES))
                self._clients.append(_Client(declaration, [file], files))
            return
        has_fingerprints = rng.random() < 0.5
        declared = [DeclaredFile(f.name, fingerprint=f.digest if has_fingerprints else None) for f in files]
        declaration = Declaration(key, exposure, declared, token=token, camera_id=rng.choice("AB"))
        shares = rng.choice(([files], [[], files[:2], files[2:]]))
        declaration = replace(declaration, is_single_host=len(shares) == 1)
        self._clients += [_Client(declaration, share, files) for share in shares]

    def _choose_ledger(self) -> LedgerProcess:
        return self._rng.choice(self._cluster.camera.ledgers)

    def _submit_files(self) -> None:
        for client in self._rng.choices(
            self._clients[-6:] if self._rng.random() < 0.7 else self._clients, k=2
        ):
            ledger = self._choose_ledger()
            ledger.run_event(self._declare_and_upload, ledger, client)

    def _declare_and_upload(self, ledger: LedgerProcess, client: _Client) -> None:
        files = {file.name: file for file in client.files}
        try:
            plan = _get_ingest(ledger).declare_object(client.declaration, self._scheduler.now)
        except (ConflictError, RetryableError):
            self.counts["refused_declarations"] += 1
            return
        if any(item.stored and files.get(item.name, item.stored) != item.stored for item in plan.uploads):
            return
        client.submission_id = plan.submission_id
        for upload in plan.uploads:
            if upload.name in files and self._rng.random() < 0.85:
                client.uploaded_files.add(file := files[upload.name])
                relay = self._cluster.relays[upload.relays[0]]
                store_upload = relay.create_callback(relay.store_upload)
                self._scheduler.call_later(
                    self._rng.uniform(0, 0.3), store_upload, file, decode_ticket(upload.ticket)
                )

    def _abandon_files(self) -> None:
        def send_abandonment(client: _Client) -> None:
            key, abandonment = client.declaration.object_key, Abandonment(None, client.submission_id)
            with contextlib.suppress(ConflictError, NotFoundError, RetryableError):
                _get_ingest(ledger).abandon_files(key, abandonment, self._scheduler.now)
                self.counts["abandonments"] += 1

        if clients := [client for client in self._clients if client.submission_id]:
            ledger = self._choose_ledger()
            ledger.run_event(send_abandonment, self._rng.choice(clients))

    def _toggle_link(self) -> None:
        network, links = self._cluster.network, self._cluster.config.links
        names = () if network.cuts else ("summit-base", "public-internet")
        network.cuts = [(name, site) for name in names for site in links[name].sites]
        self._cluster.update_topology()

    def _empty_summit(self) -> None:
        self.counts["summit_losses"] += 1
        for process in self._cluster.list_site_processes("summit"):
            process.replace_disk(None)
            process.start_process()
        self._scheduler.advance_clock(2 * self._cluster.config.settings.link_timeout_s)

    def _check_replies(self) -> None:
        for client in (client for client in self._clients if client.submission_id):
            for ledger in self._cluster.camera.ledgers:
                self._check_reply(ledger, client)

    def _check_reply(self, ledger: LedgerProcess, client: _Client) -> None:
        assert client.submission_id is not None
        key, is_keyed = client.declaration.object_key, client.declaration.exposure.key is not None
        own_files = tuple((file.name, file.digest) for file in sorted(client.uploaded_files))
        wait = Wait(key, client.submission_id, files=own_files, is_per_file=is_keyed)
        update = _get_ingest(ledger).waits.examine_wait(wait, self._scheduler.now)
        self.counts[f"{'keyed_' * is_keyed}{update.state}"] += 1
        if update.state is not WaitState.REACHED:
            return
        files = {(file.name, file.digest): file for file in client.exposure_files}
        for pair in (*update.files, *own_files):
            if pair not in files:
                raise PromiseViolationError(f"P1: {ledger.name} lists {pair[0]} of another exposure of {key}")
            if (
                pair not in update.files
                or len(self._cluster.checker.find_file_sites(files[pair])) < REQUIRED_SITE_COUNT
            ):
                raise PromiseViolationError(f"P1: {ledger.name} reports {key} as saved without {pair[0]}")


def run_submission_schedule(seed: int) -> Counter[str]:
    """Return the numbers of faults and replies by kind. Raises PromiseViolationError."""
    history = _History(seed)
    history.run_steps()
    return history.counts
