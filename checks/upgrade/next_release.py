"""Builds this source twice: as it is, and as a later release that has changed a message.

    python3 checks/upgrade/next_release.py FOLDER

It leaves FOLDER/old and FOLDER/new. The edits follow "Change the wire" in CONTRIBUTING.md. They give a new form to the
receipt for a block, so no input would be acknowledged if a node sent it too early, or if a source could not read it.
"""

import re
import shutil
import subprocess
import sys
from pathlib import Path

ROOT = Path(__file__).parents[2]
SOURCES = ["Cargo.toml", "Cargo.lock", "bench", "crates", "programs", "python", "scenarios", "xtask"]
PROTOCOL = "crates/protocol/src"
NOTICE = "heard a receipt in its new form"
"""Each process logs this once."""

VARIANT = "    TimedReceipt { clock: Time, receipt: SignedReceipt, label: Label },\n"
WRITE = """
        let message = match message {
            Message::Stored { label, receipt } if *self.view().cluster_version >= crate::view::Versions::OURS.newest => {
                Message::TimedReceipt { clock: self.now, receipt, label }
            }
            other => other,
        };"""
READ = f"""
        let message = match message {{
            Message::TimedReceipt {{ label, receipt, .. }} => {{
                static ONCE: std::sync::Once = std::sync::Once::new();
                ONCE.call_once(|| eprintln!("{NOTICE}"));
                Message::Stored {{ label, receipt }}
            }}
            other => other,
        }};"""
EDITS = [
    (
        "model/view/cluster_version.rs",
        r"(OURS: Versions = Versions::new)\(\d+, (\d+)\)",
        lambda found: f"{found[1]}({found[2]}, {int(found[2]) + 1})",
    ),
    ("wire/identity.rs", r'env!\("CARGO_PKG_VERSION"\)', r'concat!(\g<0>, "-next")'),
    ("wire/message.rs", r"}\n\nimpl Message ", VARIANT + r"\g<0>"),
    ("wire/bounds.rs", r"\| Stored { label, \.\. }", r"\g<0> | TimedReceipt { label, .. }"),
    ("agent/mod.rs", r"pub fn send_with\(.*{", r"\g<0>" + WRITE),
    ("agent/mod.rs", r"pub fn receive\(.*{", r"\g<0>" + READ),
]


def edited_files() -> dict[str, str]:
    files: dict[str, str] = {}
    for name, pattern, replacement in EDITS:
        files[name], count = re.subn(
            pattern, replacement, files.get(name) or (ROOT / PROTOCOL / name).read_text()
        )
        if count != 1:
            raise LookupError(f"{pattern} matches {count} times in {name}")
    return files


def build(folder: Path, name: str) -> None:
    words = ["cargo", "build", "--release", "--bin", "retune", "--target-dir", folder / "target"]
    subprocess.run(words, cwd=folder / "source", check=True)
    shutil.copy(folder / "target/release/retune", folder / name)


def main(folder: Path) -> None:
    shutil.rmtree(folder / "source", ignore_errors=True)
    (folder / "source").mkdir(parents=True)
    subprocess.run(["cp", "-r", *SOURCES, folder / "source"], cwd=ROOT, check=True)
    edits = edited_files()
    build(folder, "old")
    for name, text in edits.items():
        (folder / "source" / PROTOCOL / name).write_text(text)
    build(folder, "new")


if __name__ == "__main__":
    main(Path(sys.argv[1]).absolute())
