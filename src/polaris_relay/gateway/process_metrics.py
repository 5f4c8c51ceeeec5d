"""The standard `process_*` metrics of a gateway as a whole. Any one of its workers can receive a scrape."""

from collections.abc import Iterable

from prometheus_client import GC_COLLECTOR, PROCESS_COLLECTOR, REGISTRY, ProcessCollector
from prometheus_client.core import Metric

_CPU_TIME = "process_cpu_seconds"
_SUMMED_GAUGES = ("process_resident_memory_bytes", "process_virtual_memory_bytes")
_MAXIMIZED_GAUGES = ("process_open_fds",)
"""The limit on open files applies to each process."""


def _read_process_metrics(pid: int | str) -> list[Metric]:
    """Return no metrics if the process has exited or the system has no /proc."""
    return list(ProcessCollector(pid=lambda: pid, registry=None).collect())


class ProcessTotals:
    """Runs in the main process. The CPU time never decreases, because exited workers stay in the sum."""

    def __init__(self) -> None:
        self._worker_cpu_s: dict[int, float] = {}
        """By process ID, the CPU time of each running worker at the latest scrape."""
        self._exited_cpu_s = 0.0

    def add_worker(self, pid: int) -> None:
        self._worker_cpu_s[pid] = 0.0

    def remove_worker(self, pid: int) -> None:
        self._exited_cpu_s += self._worker_cpu_s.pop(pid)

    def collect_metrics(self) -> list[Metric]:
        workers = []
        for pid, cpu_s in self._worker_cpu_s.items():
            workers.append({metric.name: metric.samples[0].value for metric in _read_process_metrics(pid)})
            self._worker_cpu_s[pid] = workers[-1].get(_CPU_TIME, cpu_s)
        metrics = _read_process_metrics("self")
        for metric in metrics:
            values = [metric.samples[0].value, *(worker.get(metric.name, 0) for worker in workers)]
            if metric.name == _CPU_TIME:
                total = round(values[0] + self._exited_cpu_s + sum(self._worker_cpu_s.values()), 3)
            elif metric.name in _MAXIMIZED_GAUGES:
                total = max(values)
            else:
                total = sum(values) if metric.name in _SUMMED_GAUGES else values[0]
            metric.samples[0] = metric.samples[0]._replace(value=total)
        return metrics


class TotalsCollector:
    """Runs in a worker, and exports the output of ProcessTotals instead of the worker's own counters."""

    def __init__(self) -> None:
        self.metrics: list[Metric] = []

    def replace_default_collectors(self) -> None:
        for collector in (PROCESS_COLLECTOR, GC_COLLECTOR):
            REGISTRY.unregister(collector)
        REGISTRY.register(self)

    def collect(self) -> Iterable[Metric]:
        return self.metrics
