"""Certificates that peers refuse, or soon will."""

from collections.abc import Iterator

from polaris_relay.config.cluster import CA_NAME
from polaris_relay.health.problems import HealthProblem, ProblemKind, create_problem
from polaris_relay.health.sites import Observation
from polaris_relay.model.times import format_time

EXPIRY_WARNING_DAYS = 30
_AUTHORITY_ACTION = "Run `polaris certificates add-ca`, and follow its steps."


def create_public_certificate_problem(gateway: str, cause: str) -> HealthProblem:
    message = f"The public certificate of {gateway}: {cause}"
    return create_problem(ProblemKind.PUBLIC_CERTIFICATE_FAILING, gateway, message)


def find_certificate_problems(observation: Observation) -> Iterator[HealthProblem]:
    for name, cause in sorted(observation.public_certificate_problems.items()):
        yield create_public_certificate_problem(name, cause)
    for name in sorted(observation.untrusted_nodes):
        message = f"Clients refuse {name}: {observation.node_errors[name]}"
        yield create_problem(ProblemKind.CERTIFICATE_INVALID, name, message)
    for name, expiry_time in observation.certificate_expiry_times.items():
        if expiry_time < observation.time + EXPIRY_WARNING_DAYS * 86_400:
            has_expired = expiry_time < observation.time
            verb = "expired" if has_expired else "expires"
            yield create_problem(
                ProblemKind.CERTIFICATE_INVALID if has_expired else ProblemKind.CERTIFICATE_EXPIRING,
                name,
                f"The certificate of {name} {verb} on {format_time(expiry_time)}",
                _AUTHORITY_ACTION if name == CA_NAME else None,
            )
