#!/usr/bin/env python3
"""Checks that every relative link in the tracked Markdown files has a target file and anchor.

Prints one line for each broken link, and exits with 1 if there is any.
"""

import collections
import functools
import re
import subprocess
import sys
import urllib.parse
from collections.abc import Iterator
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parent.parent
CODE_BLOCK = re.compile(r"^ *```.*?^ *```", re.MULTILINE | re.DOTALL)
CODE_SPAN = re.compile(r"`[^`\n]*`")
HEADING = re.compile(r"^#+ +(.+?) *$", re.MULTILINE)
LINK_TARGET = re.compile(r"\]\(([^()\s]+)\)")


def read_prose(path: Path) -> str:
    """Return the text of `path` with each code block replaced by as many empty lines."""
    return CODE_BLOCK.sub(lambda block: "\n" * block[0].count("\n"), path.read_text("utf-8"))


@functools.cache
def list_anchors(path: Path) -> set[str]:
    """Return the anchors that GitHub derives from the headings of `path`."""
    heading_counts = collections.Counter(
        re.sub(r"[^\w -]", "", LINK_TARGET.sub("", heading).lower()).replace(" ", "-")
        for heading in HEADING.findall(read_prose(path))
    )
    return {
        f"{anchor}-{index}" if index else anchor
        for anchor, count in heading_counts.items()
        for index in range(count)
    }


def find_broken_links(path: Path) -> Iterator[str]:
    """Yield a message for each relative link of `path` whose file or anchor does not exist."""
    for line_number, line in enumerate(read_prose(path).split("\n"), start=1):
        for link in LINK_TARGET.findall(CODE_SPAN.sub("", line)):
            url = urllib.parse.urlsplit(urllib.parse.unquote(link))
            if url.scheme:
                continue
            target = path.parent / url.path if url.path else path
            location = f"{path.relative_to(REPOSITORY)}:{line_number}"
            is_anchor_link = bool(url.fragment) and target.suffix == ".md"
            if not target.exists():
                yield f"{location}: no such file: {link}"
            elif is_anchor_link and url.fragment not in list_anchors(target):
                yield f"{location}: no such anchor: {link}"


def main() -> int:
    command = ["git", "ls-files", "*.md"]
    names = subprocess.check_output(command, cwd=REPOSITORY, text=True).splitlines()
    messages = [message for name in names for message in find_broken_links(REPOSITORY / name)]
    for message in messages:
        print(message)
    return 1 if messages else 0


if __name__ == "__main__":
    sys.exit(main())
