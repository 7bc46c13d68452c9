"""Link settings and the named sets of them."""

import math
from dataclasses import asdict, dataclass

from testbed.system import TestbedError


@dataclass(frozen=True)
class Link:
    """The link between one host and the switch. Every setting applies to each direction."""

    rate_mbit: float = 0  # 0 is unlimited.
    delay_ms: float = 0
    jitter_ms: float = 0  # The upper bound of a uniformly distributed extra delay.
    loss_percent: float = 0
    spike_ms: float = 0  # The link forwards nothing for this long, at random times.
    spike_interval_ms: float = 5000  # The mean time between spikes.

    def __post_init__(self) -> None:
        for name, value in asdict(self).items():
            if not 0 <= value < math.inf:
                raise TestbedError(f"{name} must be finite and at least 0, got {value}")
        if self.loss_percent > 100 or self.spike_interval_ms < 1:
            raise TestbedError("loss_percent must be at most 100 and spike_interval_ms at least 1")

    def needs_relay(self) -> bool:
        return any((self.delay_ms, self.jitter_ms, self.loss_percent, self.spike_ms))


@dataclass(frozen=True)
class Location:
    """What a host shares with others. The first host of a channel or a floor sets its rate."""

    channel: int = 0  # The hosts with one number above 0 share a half-duplex medium.
    channel_mbit: float = 300
    floor: int = 0  # Each floor above 0 has its own switch, with one uplink to floor 0.
    uplink_mbit: float = 1000
    has_client_isolation: bool = False  # It cannot reach the other hosts of its channel.
    is_behind_nat: bool = False  # It accepts no connection, but keeps its address.


@dataclass(frozen=True)
class Profile:
    node_links: tuple[Link, ...]  # A larger cluster repeats them.
    client_link: Link
    thread_count: int = 4
    node_locations: tuple[Location, ...] = (Location(),)  # Repeated as the links are.
    client_location: Location = Location()


def build_wifi_link(rate_mbit: float) -> Link:
    return Link(rate_mbit, delay_ms=2, jitter_ms=10, loss_percent=0.1)


OFFICE_LINKS = (
    Link(900),
    Link(900),
    Link(900),
    Link(500),
    build_wifi_link(300),
    build_wifi_link(100),
)

PROFILES = {
    "office-local": Profile(OFFICE_LINKS, client_link=build_wifi_link(300)),
    "office-shared": Profile(
        OFFICE_LINKS,
        client_link=build_wifi_link(300),
        node_locations=(Location(),) * 4 + (Location(channel=1),) * 2,
        client_location=Location(channel=1),
    ),
    "two-floors": Profile(
        (Link(900),) * 6, client_link=Link(900), node_locations=(Location(), Location(floor=1))
    ),
    "wired": Profile((Link(900),) * 6, client_link=Link(900)),
    "unshaped": Profile((Link(),) * 6, client_link=Link()),
}
