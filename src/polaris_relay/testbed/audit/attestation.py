"""The audit's operator runs `polaris attest --yes` when `status` suggests it and the statement is true."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Iterable

from polaris_relay.client.operator import AsyncOperatorClient
from polaris_relay.model.errors import RetryableError
from polaris_relay.testbed.audit.product import ClientError, Product
from polaris_relay.testbed.audit.record import AuditRecord, SummitLoss
from polaris_relay.testbed.scenario.record import RunClock

_POLL_INTERVAL_S = 2.0


class Attestor:
    def __init__(
        self, product: Product, operator: AsyncOperatorClient, record: AuditRecord, clock: RunClock
    ) -> None:
        self._product = product
        self._operator = operator
        self._record = record
        self._clock = clock
        self._ledgers = operator.config.list_ledgers("summit")
        self._losses: dict[str, SummitLoss] = {}
        """By summit ledger, the disk loss from which it has not recovered."""
        self._lock = asyncio.Lock()
        """Keeps a disk loss from falling between the operator's check and the command."""

    @contextlib.asynccontextmanager
    async def record_loss(self, nodes: Iterable[str]) -> AsyncIterator[None]:
        """`nodes` start on an old or empty disk in this context."""
        ledgers = set(nodes).intersection(self._ledgers)
        async with self._lock if ledgers else contextlib.nullcontext():
            yield
            for ledger in ledgers:
                self._end_loss(ledger)
                self._losses[ledger] = SummitLoss(ledger, self._clock.elapsed_s)
                self._record.summit_losses.append(self._losses[ledger])

    async def attest_periodically(self) -> None:
        while True:
            await asyncio.sleep(_POLL_INTERVAL_S)
            losses = dict(self._losses)
            hints = await asyncio.gather(
                *(self._read_hint(ledger, losses.get(ledger)) for ledger in self._ledgers)
            )
            async with self._lock:
                if any(hints) and not self._losses:
                    self._record.attestation_times_s.append(self._clock.elapsed_s)
                    with contextlib.suppress(ClientError):  # Other faults may keep it from most ledgers.
                        await self._product.run_command("operator", "attest", "--yes")

    async def _read_hint(self, ledger: str, loss: SummitLoss | None) -> bool:
        """Return whether `ledger` suggests the command, and end `loss` if it has recovered."""
        try:
            status = await self._operator.get_ledger_status(ledger)
        except RetryableError:
            return False
        if status.is_recovered and self._losses.get(ledger) is loss:
            self._end_loss(ledger)
        return any("`polaris attest --yes`" in reason for reason in status.commit_waits.values())

    def _end_loss(self, ledger: str) -> None:
        if loss := self._losses.pop(ledger, None):
            loss.recovery_s = self._clock.elapsed_s
