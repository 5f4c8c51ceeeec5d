"""Finds the routes in the source, so that no server and no conditional route is missed."""

import ast
import importlib
import re
from pathlib import Path

import polaris_relay
from tests.programs.routes import GATEWAY_PROBES, POLICIES, SEPARATELY_TESTED_HANDLERS, Policy

METHODS = {"get", "post", "put", "patch", "delete", "head", "options", "route", "view", "static"}


def is_registration(node):
    if not (isinstance(node, ast.Call) and isinstance(node.func, ast.Attribute)):
        return False
    owner, name = ast.unparse(node.func.value), node.func.attr
    return (owner == "web" and name in METHODS) or (
        name.startswith("add_") and name[4:] in METHODS and "router" in owner
    )


def find_routes(source):
    """Yield the name of each handler, and the expression that registers it."""
    for node in ast.walk(ast.parse(source)):
        if is_registration(node):
            handler = node.args[-1]
            inner = handler.args[0] if isinstance(handler, ast.Call) else handler
            yield ast.unparse(inner).rpartition(".")[2], ast.unparse(handler)
        elif isinstance(node, ast.AsyncFunctionDef):
            for decorator in node.decorator_list:
                if isinstance(decorator, ast.Call) and getattr(decorator.func, "attr", None) in METHODS:
                    yield node.name, ast.unparse(decorator)


def list_product_routes():
    root = Path(polaris_relay.__file__).parent
    return [
        ((path.relative_to(root).parts[0], name), expression)
        for path in root.rglob("*.py")
        if "testbed" not in path.relative_to(root).parts
        for name, expression in find_routes(path.read_text())
    ]


def list_served_routes():
    """Yield the policy, the method and the path template of each route of a ledger, relay or gateway."""
    root = Path(polaris_relay.__file__).parent
    for path in [*root.glob("node/*.py"), *root.glob("gateway/*.py")]:
        tree = ast.parse(path.read_text())
        calls = [
            (node, next(find_routes(ast.unparse(node)))[0])
            for node in ast.walk(tree)
            if is_registration(node)
        ]
        calls += [
            (decorator, node.name)
            for node in ast.walk(tree)
            if isinstance(node, ast.AsyncFunctionDef)
            for decorator in node.decorator_list
            if isinstance(decorator, ast.Call) and getattr(decorator.func, "attr", None) in METHODS
        ]
        for call, handler in calls:
            names = vars(importlib.import_module(f"polaris_relay.{path.parent.name}.{path.stem}"))
            if (expression := ast.unparse(call.args[0])) == "path":  # One function registers several routes.
                templates = [value for name, value in names.items() if name.endswith("_PATH")]
                assert templates, f"cannot find the paths of {handler} in {path}"
            else:
                templates = [eval(expression, names | {"objects_path": "/v1/objects/{kind}"})]
            method = call.func.attr.removeprefix("add_").upper()
            for template in templates:
                yield (
                    POLICIES[path.parent.name, handler],
                    method,
                    re.sub(r"\{(\w+):[^}]*\}", r"{\1}", template),
                )


def test_scan_finds_each_form_of_registration():
    source = (
        "web.get('/a', require_role(self.first, ROLE))\napp.router.add_put('/b', second)\n"
        "@table.post('/c')\nasync def third(request): ...\nvalues.get('d', fourth)"
    )
    assert {name for name, _ in find_routes(source)} == {"first", "second", "third"}


def test_every_route_is_classified():
    assert {route for route, _ in list_product_routes()} == POLICIES.keys(), "see tests/programs/routes.py"


def test_trusted_routes_of_nodes_admit_no_reader():
    for route, expression in list_product_routes():
        if route[0] == "node" and POLICIES.get(route) is Policy.TRUSTED:
            assert expression.startswith("require_role(") and "READER" not in expression.upper(), route


def test_gateway_has_no_trusted_route_and_a_probe_for_each_filtered_one():
    policies = {name: policy for (package, name), policy in POLICIES.items() if package == "gateway"}
    assert Policy.TRUSTED not in policies.values()
    filtered = {name for name, policy in policies.items() if policy is Policy.FILTERED}
    assert filtered == GATEWAY_PROBES.keys() | SEPARATELY_TESTED_HANDLERS
