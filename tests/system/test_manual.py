"""The manual as it is installed."""

import re
import subprocess

from harness import SUVI


def list_anchors(page):
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-")
            for heading in re.findall(r"^#+ (.*)", page.read_text(), re.MULTILINE)}


def test_installed_manual_has_no_broken_link(tmp_path):
    subprocess.run(["cmake", "--install", SUVI.parents[1], "--prefix", tmp_path], check=True,
                   capture_output=True)
    links = [(page, link) for page in tmp_path.rglob("*.md")
             for link in re.findall(r"\]\(([^):\s]+)\)", page.read_text())]
    assert len(links) > 50
    broken_links = []
    for page, link in links:
        path, _, anchor = link.partition("#")
        target = page.parent / path if path else page
        if not target.exists() or (anchor and anchor not in list_anchors(target)):
            broken_links.append(f"{page.name}: {link}")
    assert broken_links == []
