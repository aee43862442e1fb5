"""A gateway edits only a catalog whose every field it knows. So the format's number must rise with the fields."""

from __future__ import annotations

import re
from pathlib import Path

SOURCES = Path(__file__).parents[2] / "src"
LISTS = Path(__file__).with_name("releases")
FIELD = r"([\w.<>, ]+ \w+ = \d+);"


def messages_in(text: str) -> dict[str, str]:
    return dict(re.findall(r"^message (\w+) \{$(.*?)^\}", re.sub(r" *//.*", "", text), re.MULTILINE | re.DOTALL))


def fields_and_keys() -> list[str]:
    protocol = SOURCES / "common/protocol"
    records = messages_in((protocol / "catalog.proto").read_text())
    others = messages_in("\n".join(path.read_text() for path in protocol.glob("*.proto") if path.stem != "catalog"))
    bodies = list(records.items())
    for _, body in bodies:
        bodies += [(name, others[name]) for name in set(re.findall(r"\w+", body)) & set(others) - set(dict(bodies))]
    fields = [f"{name}: {field.strip()}" for name, body in bodies for field in re.findall(FIELD, body)]
    keys = re.findall(r'(k\w+ \+ )?"([a-z][\w/-]*)"[,;]', (SOURCES / "catalog/records/keys.h").read_text())
    return sorted(fields) + sorted(f"key: {table}{key}" for table, key in keys)


def test_the_format_rises_when_a_record_gains_a_field_or_the_catalog_a_key() -> None:
    (own,) = re.findall(r"kOwnFormat = (\d+);", (SOURCES / "catalog/records/keys.h").read_text())
    listed = (LISTS / f"catalog-format-{own}.txt").read_text().splitlines()
    assert fields_and_keys() == listed, "raise kOwnFormat in keys.h, and save what this file prints as its list"


if __name__ == "__main__":
    print(*fields_and_keys(), sep="\n")
