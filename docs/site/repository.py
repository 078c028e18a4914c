"""A MkDocs hook that brings into the site whatever its pages link to outside the manual, without listing it.

The pages are written to be read in the repository, so they link to the journal and to source files by relative paths.
The repository has no address to send those links to, so each target becomes a page under repository/.
"""

import os
import re
from pathlib import Path

from mkdocs.exceptions import PluginError
from mkdocs.structure.files import File, InclusionLevel

ROOT = Path(__file__).resolve().parents[2]
DOCS = ROOT / "docs"
IMAGES = {".png", ".svg"}
# Code is matched first, so that `Call[any](ctx)` is not taken for a link.
CODE_OR_LINK = re.compile(r"```.*?```|`[^`\n]*`|\]\((?P<path>[^)#:\s]+)(?P<anchor>#[^)\s]*)?\)", re.DOTALL)

sources: dict[str, Path] = {}  # the file or directory behind each page


def target(source: Path, path: str) -> Path:
    found = (source.parent / path).resolve()
    if not found.exists():
        raise PluginError(f"{source.relative_to(ROOT)} links to {path}, which does not exist")
    return found / "README.md" if (found / "README.md").exists() else found


def is_page(source: Path) -> bool:
    return source.parent == DOCS


def address(source: Path) -> str:
    if is_page(source):
        return source.relative_to(DOCS).as_posix()
    name = "repository/" + source.relative_to(ROOT).as_posix()
    return name if source.suffix in {".md", *IMAGES} else name + ".md"


def content(source: Path) -> str | bytes:
    if source.suffix in IMAGES:
        return source.read_bytes()
    if source.suffix == ".md":
        return source.read_text()
    title = f"---\nsearch:\n  exclude: true\n---\n# {source.relative_to(ROOT)}\n\n"
    if source.is_dir():
        return title + "".join(f"- `{entry.name}`\n" for entry in sorted(source.iterdir()))
    return f"{title}````{source.suffix[1:]}\n{source.read_text()}````\n"


def on_files(files, config):
    sources.clear()
    waiting = [*DOCS.glob("*.md")]
    while waiting:
        source = waiting.pop()
        if address(source) in sources:
            continue
        sources[address(source)] = source
        if not is_page(source):
            files.append(
                File.generated(config, address(source), content=content(source), inclusion=InclusionLevel.NOT_IN_NAV)
            )
        if source.suffix == ".md":
            waiting += [
                target(source, link["path"]) for link in CODE_OR_LINK.finditer(source.read_text()) if link["path"]
            ]
    return files


def on_page_markdown(markdown, page, **_):
    source = sources[page.file.src_uri]
    if source.suffix != ".md":
        return markdown
    if not is_page(source):
        page.meta["search"] = {"exclude": True}  # the protocol and the journal are not for users

    def rewrite(link):
        if not link["path"]:
            return link[0]
        path = os.path.relpath(address(target(source, link["path"])), os.path.dirname(page.file.src_uri) or ".")
        return f"]({path}{link['anchor'] or ''})"

    return CODE_OR_LINK.sub(rewrite, markdown)
