"""Prints src/xml/grammar.txt, given the XSD files of its messages as arguments."""

import sys
from pathlib import Path
from xml.etree import ElementTree
from xml.etree.ElementTree import Element

XS = "{http://www.w3.org/2001/XMLSchema}"
HEADER = """\
# The types of the ISO 20022 messages that Vatrena writes. generate_grammar.py generates this file.
# Each line is NAME KIND ARGUMENTS. A field of a sequence or a choice is ELEMENT:TYPE[:MIN:MAX]."""


def describe_field(element: Element) -> str:
    counts = [
        element.get("minOccurs", "1"),
        element.get("maxOccurs", "1").replace("unbounded", "n"),
    ]
    return ":".join(
        [element.attrib["name"], element.attrib["type"], *([] if counts == ["1", "1"] else counts)]
    )


def describe_complex_type(definition: Element) -> list[str]:
    if (extension := definition.find(f".//{XS}extension")) is not None:
        return ["amount", extension.attrib["base"]]
    if definition.find(f".//{XS}any") is not None:
        return ["any"]
    groups = [group for group in definition.iter() if group.tag in (f"{XS}sequence", f"{XS}choice")]
    (group,) = [group for group in groups if group.find(f"{XS}element") is not None]
    return [group.tag.removeprefix(XS), *map(describe_field, group)]


def describe_simple_type(definition: Element) -> list[str]:
    (restriction,) = definition
    facets = {facet.tag.removeprefix(XS): facet.attrib["value"] for facet in restriction}
    base = restriction.attrib["base"].removeprefix("xs:")
    if "enumeration" in facets:
        return ["code", *(facet.attrib["value"] for facet in restriction)]
    if "pattern" in facets:
        return ["pattern", facets["pattern"]]
    if base == "string":
        return ["text", facets["minLength"], facets["maxLength"]]
    if base == "decimal":
        sign = {None: "signed", "0": "unsigned"}[facets.get("minInclusive")]
        return ["decimal", facets["totalDigits"], facets["fractionDigits"], sign]
    if facets or base not in ("boolean", "date", "dateTime", "time"):
        raise ValueError(f"type {definition.attrib['name']} has the unsupported base {base}")
    return [base]


def main() -> None:
    types: dict[str, list[str]] = {}
    for path in map(Path, sys.argv[1:]):
        schema = ElementTree.parse(path).getroot()
        for definition in schema:
            if definition.tag == f"{XS}element":
                continue
            name = definition.attrib["name"]
            is_complex = definition.tag == f"{XS}complexType"
            words = (
                describe_complex_type(definition)
                if is_complex
                else describe_simple_type(definition)
            )
            if types.setdefault(path.stem if name == "Document" else name, words) != words:
                raise ValueError(f"{path} has another definition of type {name}")
    print(HEADER)
    for name, words in sorted(types.items()):
        print(name, *words)


if __name__ == "__main__":
    main()
