"""Gives a new submission its program. Invariant: no later declaration changes or removes that program."""

from msgspec.structs import replace

from polaris_relay.ledger.context import LedgerContext
from polaris_relay.model.api import Declaration
from polaris_relay.model.errors import ConflictError, RetryableError
from polaris_relay.model.manifest import Exposure
from polaris_relay.model.programs import ProgramTerms


def assign_program(context: LedgerContext, declaration: Declaration) -> Exposure:
    """Return the exposure of a first declaration, with its program and the terms as of now."""
    config, exposure = context.config, declaration.exposure
    program = exposure.program or config.get_program(exposure.instrument) or declaration.default_program
    terms = None
    if program is not None:
        for name in context.replicas.list_live_ledgers(context.site):
            if name in context.replicas.siblings and not context.replicas.supports_programs(name):
                raise RetryableError(
                    f"cannot accept {declaration.object_key} with {program=}, because {name} runs release "
                    "0.6.0: upgrade or stop it"
                )
        table, start_time = config.programs.get(program), context.get_wall_time()
        terms = table.create_terms(start_time) if table else ProgramTerms(start_time)
    return replace(exposure, program=program, program_terms=terms)


def copy_program(exposure: Exposure, source: Exposure) -> Exposure:
    return replace(exposure, program=source.program, program_terms=source.program_terms)


def check_program(declaration: Declaration, existing: Exposure) -> None:
    if (program := declaration.exposure.program) not in (None, existing.program):
        actual = f"with program={existing.program!r}" if existing.program else "without a program"
        raise ConflictError(
            f"{declaration.object_key} already exists {actual}, which cannot change to {program!r}"
        )
