"""Generates the models and operations from api/openapi.yaml, and the synchronous code from the asynchronous code.

Run it with bin/python/bin/python. With --check it writes nothing, and fails if a generated file is out of date.
"""

import argparse
import keyword
import re
import subprocess
import sys
import textwrap
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import yaml

Schema = dict[str, Any]

PROJECT_DIRECTORY = Path(__file__).resolve().parent
PACKAGE_DIRECTORY = PROJECT_DIRECTORY / "src/gitfleet"
SPECIFICATION: Schema = yaml.safe_load((PROJECT_DIRECTORY / "../../api/openapi.yaml").read_bytes())

OMITTED_OPERATIONS = {"callBackupOperation", "getOpenAPI", "getHealth", "getReadiness", "getMetrics"}
# Every other operation that is not a GET must take an Idempotency-Key.
READ_ONLY_OPERATIONS = {"prewarmClones", "searchObjects"}
SLOW_OPERATIONS = {"collectGarbage", "forceRecover", "prewarmClones", "recreateShard"}
METHOD_NAMES = {"deleteNamespace": "delete_namespace_batch"}

SCALAR_TYPES = {"string": "str", "integer": "int", "number": "float", "boolean": "bool"}
SYNCHRONOUS_REPLACEMENTS = {
    r"\b(async|await) ": "",
    r"Awaitable\[(\w+)\]": r"\1",
    r"\basyncio\b": "time",
    r"\bAsync(?=[A-Z])": "",
    r"\ba(?=(close|read|iter_bytes|next)\b)": "",
    r"\b__a(?=(enter|exit|iter)__)": "__",
    r"\basynccontextmanager\b": "contextmanager",
    r"\bAbstractAsync": "Abstract",
    r"pytestmark = pytest.mark.anyio\n": "",
}


def resolve_reference(node: Schema) -> Schema:
    if "$ref" not in node:
        return node
    section, name = node["$ref"].split("/")[-2:]
    return resolve_reference(SPECIFICATION["components"][section][name])


def format_identifier(name: str) -> str:
    identifier = re.sub(r"(?<=[a-z])(?=[A-Z])", "_", name).lower()
    return identifier + "_" * keyword.iskeyword(identifier)


def format_docstring(paragraphs: list[str]) -> str:
    text = "\n\n".join(textwrap.fill(paragraph, 100) for paragraph in paragraphs if paragraph)
    return '"""' + text.replace("\\", "\\\\").replace('"', "'") + "\n" * ("\n" in text) + '"""' if text else ""


def get_description(node: Schema) -> str:
    return str(node.get("description") or resolve_reference(node).get("description", ""))


class Models:
    """Collects the class of each object schema that is used, after the classes of its fields."""

    def __init__(self) -> None:
        self.classes: dict[str, str] = {}

    def format_type(self, node: Schema, *, is_input: bool, prefix: str = "") -> str:
        """Returns the annotation of node. prefix precedes class names."""
        schema = resolve_reference(node)
        if "properties" in schema:
            name = node["$ref"].split("/")[-1] + "Input" * is_input
            if name not in self.classes:
                self.classes[name] = self.format_class(name, schema, is_input=is_input)
            return f"{prefix}{name}"
        if schema["type"] == "array":
            item_type = self.format_type(schema["items"], is_input=is_input, prefix=prefix)
            return f"list[{item_type}]"
        if schema["type"] == "object":
            value_type = self.format_type(schema["additionalProperties"], is_input=is_input, prefix=prefix)
            return f"dict[str, {value_type}]"
        # An enumeration in a response is a str, because a newer server may add values.
        if "enum" in schema and is_input:
            return f"Literal{schema['enum']}"
        if schema.get("format") == "date-time":
            return "datetime"
        if schema.get("format") == "byte":
            return "bytes" if is_input else "Base64Bytes"
        return SCALAR_TYPES[schema["type"]]

    def format_class(self, name: str, schema: Schema, *, is_input: bool) -> str:
        lines = [format_docstring([get_description(schema)])]
        for field, node in schema["properties"].items():
            annotation, is_required = self.format_type(node, is_input=is_input), field in schema.get("required", [])
            if is_input:
                lines.append(f"{field}: {annotation if is_required else f'NotRequired[{annotation}]'}")
            else:
                lines.append(format_response_field(field, annotation, resolve_reference(node), is_required))
            lines.append(format_docstring([get_description(node)]))
        body = "\n".join(filter(None, lines))
        return f"class {name}({'TypedDict' if is_input else 'Model'}):\n{textwrap.indent(body, '    ')}\n"

    def format_module(self) -> str:
        return (
            '"""The objects of the REST API. A class whose name ends with Input describes a dict in a request."""\n'
            "from datetime import datetime\nfrom typing import Literal, NotRequired, TypedDict\n"
            "from pydantic import Base64Bytes, Field\nfrom ._model import Model\n" + "".join(self.classes.values())
        )


def format_response_field(field: str, annotation: str, schema: Schema, is_required: bool) -> str:
    """The server omits a false or empty optional field. Any other absent field is None."""
    empty_value = {"boolean": "False", "array": "[]", "object": "{}"}.get(schema["type"])
    # An absent push_refs allows every ref, and an empty one none.
    if "properties" in schema or schema.get("nullable") or field == "push_refs":
        empty_value = None
    if schema.get("nullable") or not (is_required or empty_value):
        annotation += " | None"
    options = [] if is_required else [f"default={empty_value}"]
    if field == "token":
        options.append("repr=False")
    if format_identifier(field) != field:
        options.append(f"alias={field!r}")
    return f"{format_identifier(field)}: {annotation}" + (f" = Field({', '.join(options)})" if options else "")


@dataclass
class Argument:
    """A parameter of a method. location is path, query or body."""

    name: str
    location: str
    annotation: str
    is_required: bool
    description: str

    def format_declaration(self) -> str:
        if self.is_required:
            return f"{format_identifier(self.name)}: {self.annotation}"
        if self.name == "cursor":
            return "cursor: str | None = None"
        return f"{format_identifier(self.name)}: {self.annotation} | Omitted = OMITTED"


def list_arguments(models: Models, parameters: list[Schema], operation: Schema) -> list[Argument]:
    fields = [
        (item["name"], item["in"], item["schema"], item.get("required", False), get_description(item))
        for item in parameters
        if item["in"] != "header"
    ]
    if "requestBody" in operation:
        body = resolve_reference(operation["requestBody"]["content"]["application/json"]["schema"])
        fields += [
            (name, "body", node, name in body.get("required", []), get_description(node))
            for name, node in body["properties"].items()
        ]
    return [
        Argument(name, location, models.format_type(node, is_input=True, prefix="models."), is_required, description)
        for name, location, node, is_required, description in fields
    ]


def format_methods(models: Models, path: str, method: str, operation: Schema, parameters: list[Schema]) -> str:
    """Returns the method of one operation, or for a download its two methods."""
    operation_id = operation["operationId"]
    arguments = list_arguments(models, parameters, operation)
    if "{namespace}/{name}" in path:
        arguments[:2] = [Argument("repo", "path", "str", True, "")]
    path = re.sub(r"\{(\w+)\}", r"{escape_segment(\1)}", path.replace("{namespace}/{name}", "{repo}"))
    path = path.replace("escape_segment(repo)", "escape_repository(repo)")
    successes = {int(status): value for status, value in operation["responses"].items() if status.startswith("2")}
    success = next(iter(successes.values()))
    content = success.get("content", {})

    options = [repr(method.upper()), f"f{path!r}" if "{" in path else repr(path)]
    options += [f"statuses={tuple(successes)}", f"media_types={tuple(content)}"]
    for location in ("query", "body"):
        if items := [
            f"{item.name!r}: {format_identifier(item.name)}" for item in arguments if item.location == location
        ]:
            options.append(f"{location}={{{', '.join(items)}}}")
    keywords = [item.format_declaration() for item in arguments if item.location != "path"]
    if any(item["name"] == "Idempotency-Key" for item in parameters):
        keywords.append("idempotency_key: str | Omitted = OMITTED")
        options.append("idempotency_key=choose_idempotency_key(idempotency_key)")
    elif method != "get" and operation_id not in READ_ONLY_OPERATIONS:
        raise ValueError(f"{operation_id} takes no Idempotency-Key and is not in READ_ONLY_OPERATIONS")
    if any(item["name"] == "Range" for item in parameters):
        keywords.append("byte_range: range | Omitted = OMITTED")
        options.append("byte_range=byte_range")
    if operation_id in SLOW_OPERATIONS:
        options.append("is_slow=True")
    positionals = [item.format_declaration() for item in arguments if item.location == "path"]
    signature = ", ".join(["self", *positionals, *(["*", *keywords] if keywords else [])])
    docstring = format_docstring(
        [operation["summary"] + ".", operation.get("description", ""), "Result: " + success["description"]]
        + [f"{format_identifier(item.name)}: {item.description}" for item in arguments if item.description]
    )

    def format_method(prefix: str, name: str, result_type: str, statement: str) -> str:
        body = f"{docstring}\nrequest = Request({', '.join(options)})\n{statement}\n"
        return f"{prefix} {name}({signature}) -> {result_type}:\n{textwrap.indent(body, '    ')}"

    name = METHOD_NAMES.get(operation_id, format_identifier(operation_id))
    if not content:
        return format_method("async def", name, "None", "await self._transport.fetch_bytes(request)")
    if "text/event-stream" in content:
        return format_method("def", name, "AsyncRefFeed", "return AsyncRefFeed(self._transport, request)")
    if "application/json" not in content:
        return format_method("async def", name, "bytes", "return await self._transport.fetch_bytes(request)") + (
            format_method(
                "def",
                "open_" + name.removeprefix("get_"),
                "AbstractAsyncContextManager[AsyncIterator[bytes]]",
                "return self._transport.open_download(request)",
            )
        )
    node = content["application/json"]["schema"]
    result_type = models.format_type(node, is_input=False, prefix="models.")
    fields = resolve_reference(node)["properties"]
    if "next_cursor" not in fields:
        statement = f"return await self._transport.fetch_model(request, {result_type})"
        return format_method("async def", name, result_type, statement)
    # The items of a page are its first array.
    field = next(field for field, value in fields.items() if value.get("type") == "array")
    item_type = models.format_type(fields[field]["items"], is_input=False, prefix="models.")
    statement = f"return AsyncListing(self._transport, request, {result_type}, lambda page: page.{field})"
    return format_method("def", name, f"AsyncListing[{result_type}, {item_type}]", statement)


def format_operations(models: Models) -> str:
    methods = ""
    for path, item in SPECIFICATION["paths"].items():
        for method, operation in item.items():
            if method != "parameters" and operation["operationId"] not in OMITTED_OPERATIONS:
                parameters = item.get("parameters", []) + operation.get("parameters", [])
                methods += format_methods(models, path, method, operation, list(map(resolve_reference, parameters)))
    return (
        "from collections.abc import AsyncIterator\nfrom contextlib import AbstractAsyncContextManager\n"
        "from datetime import datetime\nfrom typing import Literal\nfrom .. import models\n"
        "from .._request import OMITTED, Omitted, Request, choose_idempotency_key, escape_repository, escape_segment\n"
        "from .feed import AsyncRefFeed\nfrom .listing import AsyncListing\nfrom .transport import AsyncTransport\n"
        "class AsyncOperations:\n    _transport: AsyncTransport\n" + textwrap.indent(methods, "    ")
    )


def convert_to_synchronous(source: str) -> str:
    for pattern, replacement in SYNCHRONOUS_REPLACEMENTS.items():
        source = re.sub(pattern, replacement, source)
    return source


def format_file(path: Path, origin: str, source: str) -> str:
    """Adds the header, removes unused imports, and formats the code."""
    source = f"# Generated by generate.py from {origin}. DO NOT EDIT.\n{source}"
    for arguments in (["check", "--fix-only", "--select=F401,I"], ["format"]):
        command = [sys.executable, "-m", "ruff", *arguments, "--quiet", "--no-cache", f"--stdin-filename={path}"]
        source = subprocess.check_output(command, input=source, encoding="utf-8", cwd=PROJECT_DIRECTORY)
    return source


def generate_files() -> dict[Path, str]:
    models = Models()
    operations = format_operations(models)
    for name in ("ErrorResponse", "RefEvent"):
        models.format_type({"$ref": f"#/components/schemas/{name}"}, is_input=False)
    files = {
        PACKAGE_DIRECTORY / "models.py": ("api/openapi.yaml", models.format_module()),
        PACKAGE_DIRECTORY / "_async/operations.py": ("api/openapi.yaml", operations),
        PACKAGE_DIRECTORY / "_sync/operations.py": ("api/openapi.yaml", convert_to_synchronous(operations)),
    }
    for path in [*PACKAGE_DIRECTORY.glob("_async/*.py"), *PROJECT_DIRECTORY.glob("tests/*_async.py")]:
        if path not in files:
            origin = str(path.relative_to(PROJECT_DIRECTORY))
            source = convert_to_synchronous(path.read_text("utf-8"))
            files[PROJECT_DIRECTORY / origin.replace("_async", "_sync")] = (origin, source)
    return {path: format_file(path, origin, source) for path, (origin, source) in files.items()}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--check", action="store_true")
    is_check = parser.parse_args().check
    for path, source in generate_files().items():
        if not is_check:
            path.write_text(source, "utf-8")
        elif not path.exists() or path.read_text("utf-8") != source:
            sys.exit(f"{path} is out of date: run bin/python/bin/python clients/python/generate.py")


if __name__ == "__main__":
    main()
