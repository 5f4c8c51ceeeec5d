"""An import-linter contract that lists the packages which each package may import. See pyproject.toml."""

from grimp import ImportGraph
from importlinter import Contract, ContractCheck, fields, output


class PermittedImports(Contract):
    """Each row of `packages` is "PACKAGE: DEPENDENCY ...". A dependency needs an earlier row."""

    container = fields.StringField()
    packages = fields.ListField(subfield=fields.StringField())

    def check(self, graph: ImportGraph, verbose: bool) -> ContractCheck:
        permitted: dict[str, set[str]] = {}
        violations = []
        for row in self.packages:
            package, *dependencies = (f"{self.container}.{name}" for name in row.replace(":", " ").split())
            violations += [f"{name} needs a row above {package}" for name in dependencies - permitted.keys()]
            permitted[package] = {package, self.container, *dependencies}
        for importer in graph.find_descendants(self.container):
            violations += [
                f"{importer} -> {imported}"
                for imported in graph.find_modules_directly_imported_by(importer)
                if imported.startswith(self.container)
                and _get_package(imported) not in permitted.get(_get_package(importer), ())
            ]
        return ContractCheck(kept=not violations, metadata={"violations": sorted(violations)})

    def render_broken_contract(self, check: ContractCheck) -> None:
        for violation in check.metadata["violations"]:
            output.print_error(violation)


def _get_package(module: str) -> str:
    return ".".join(module.split(".")[:2])
