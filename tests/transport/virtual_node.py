"""The sans-I/O transport classes of one node, with streams that record their frames."""

import random
from typing import Any

from msgspec.structs import replace

from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.protocol.custody_messages import Chunk, ChunkData
from polaris_relay.protocol.network import LinkEstimate, Priority
from polaris_relay.transport.channel import Channel
from polaris_relay.transport.channel_table import ChannelTable
from polaris_relay.transport.congestion import TcpStatistics
from polaris_relay.transport.frames import Feedback, Frame, LinkReport, LinkRoute, Padding
from polaris_relay.transport.link_state import LinkStateTable
from polaris_relay.transport.router import MessageRouter
from polaris_relay.transport.scheduler import Scheduler
from tests.transport.harness import CONFIG, MemoryChunkHandler

RTT_S = 0.15


class RecordingCongestionControl:
    def __init__(self) -> None:
        self.statistics = TcpStatistics(0, 0, 0.0)
        self.restart_count = 0
        self.pacing_limit = 0.0

    def sample_statistics(self) -> TcpStatistics:
        return self.statistics

    def has_left_startup(self) -> bool:
        return True

    def restart_startup(self) -> None:
        self.restart_count += 1

    def set_pacing_limit(self, rate_bytes_per_s: float) -> None:
        self.pacing_limit = rate_bytes_per_s


class RecordingStream:
    def __init__(self, frames: list[Frame]) -> None:
        self.is_writable = self.is_idle = True
        self.is_closed = False
        self.congestion = RecordingCongestionControl()
        self.write_frame = frames.append

    def set_unsent_limit(self, limit_bytes: int) -> None:
        pass

    def close(self) -> None:
        self.is_closed = True


class VirtualNode:
    """Every channel starts up, with two control streams."""

    def __init__(
        self,
        name: str,
        link_probe_mb: float = 0,
        data_stream_count: int = 2,
        *,
        rate_control: bool = True,
        config: ClusterConfig = CONFIG,
    ) -> None:
        config = replace(
            config, settings=replace(config.settings, link_probe_mb=link_probe_mb, rate_control=rate_control)
        )
        self.name, self.now = name, 0.0
        self.handler = MemoryChunkHandler()
        self.table = ChannelTable(config, name, uses_bbr=True)
        self.link_state = LinkStateTable(config, name)
        self.router = MessageRouter(config, name, self.table, self.link_state, random.Random(name))
        self.scheduler = Scheduler(self.table, self.router, self.handler, self._read_chunk)
        self.frames: dict[Channel, list[Frame]] = {channel: [] for channel in self.table.channels}
        for channel, frames in self.frames.items():
            channel.start_session(1, self.now)
            channel.control_streams = [RecordingStream(frames), RecordingStream(frames)]
            channel.data_streams |= {RecordingStream(frames): 0 for _ in range(data_stream_count)}
            self.receive_feedback(channel)
        self.router.clear_routes()

    def get_channel(self, peer: str, link: str | None = None) -> Channel:
        return next(channel for channel in self.table.by_peer[peer] if channel.spec.link == link)

    def receive_feedback(self, channel: Channel, **changes: Any) -> None:
        feedback = Feedback(
            self.now, self.now - RTT_S, 0, [], [], Priority.BULK, [], 1, None, accepts_bundles=True
        )
        self.scheduler.handle_feedback(channel, replace(feedback, **changes), self.now)

    def receive_report(self, sibling: str, *links: str) -> None:
        report = LinkReport(dict.fromkeys(links, LinkRoute(LinkEstimate(None, RTT_S), ())))
        self.link_state.put_report(self.get_channel(sibling).spec, report)
        self.router.clear_routes()

    def stall_links(self, *links: str) -> None:
        """Let the channels of `links` be silent for 0.75 s."""
        for channel in (channel for link in links for channel in self.table.by_link[link]):
            for count in range(1, 4):
                assert not channel.monitor.check_timeout(self.now + count * 0.25)
        self.router.clear_routes()
        self.scheduler.reroute_stalled_fragments()

    def take_frames(self, channel: Channel) -> list[Frame]:
        """Run the scheduler, and return the new frames of `channel`, without tail padding."""
        self.router.write_bundles(self.now)
        self.scheduler.schedule_peer(channel.spec.peer, self.now)
        frames = [frame for frame in self.frames[channel] if frame != Frame(Padding())]
        self.frames[channel].clear()
        return frames

    def _read_chunk(self, channel: Channel, transfer_id: int, chunks: list[Chunk]) -> None:
        contents = [ChunkData(b"", bytes(chunk.size)) for chunk in chunks]
        self.scheduler.handle_chunk_read(channel, transfer_id, contents, self.now)
