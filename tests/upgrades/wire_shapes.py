"""Lists what a program decodes, from the symbols that the codec and the bus leave in it.

`python tests/upgrades/wire_shapes.py LEVEL` records the list of the programs in build/ as that of a new level. To
record a level again that no release has yet, delete its file first.
"""

import re
import subprocess
import sys
from pathlib import Path

RECORDS = Path(__file__).with_name("levels")
# A node or a command makes these again if it cannot read them, and sends them to no other.
DERIVED = ("develop::", "rows::KeyFile::", "rows::Locator::")
# What the programs of a level decode no more. The rest of a level's predecessor must stay, if need be under a new name.
RETIRED = {
    3: (
        "AskOrders::",  # The reply, which nodes only give.
        "Correct",  # Requests of commands, which must be of the nodes' release.
        # A mirror of PostgreSQL is copied anew, so these parts of its note are passed over as bytes.
        "follow::PgFingerprint",
        "follow::PgKeySpellings",
        "follow::PgNote::Proof",
        "follow::PgStaleKeys",
        "rows::Run",  # These four were of derived files.
        "slices::Crown",
        "slices::Record",
        "slices::Slice",
        "query::GroupPlan",  # It never left its coordinator.
    ),
    # What only nodes of 0.8.0 sent, and the recipes of their caches.
    4: ("of_0_8::", "Refusing", "message 303", "message 320", "message 401"),
}
RENAMED = {
    3: {
        "AskOrders": "of_0_8::AskOrders",
        "AskOrders::Reply": "of_0_8::AskOrders::Reply",
        "slices::AskRecipes": "of_0_8::AskRecipes",
        "slices::ForgetSlices": "sums::PurgeSums",
        "slices::Grain::Memo": "of_0_8::Recipe::Grain",
        "slices::Recipe": "of_0_8::Recipe",
        "follow::Gaps::Compaction": "follow::Compaction",
        "follow::Note": "follow::TopicNote",
        "follow::RejectedKeys": "follow::TopicNote::UnusedRejects",
        "follow::RowOrder::Placement": "follow::TopicNote::Placement",
        "follow::RowOrder::State": "follow::TopicNote::UnusedOrder",
    }
}
SPELLINGS = {
    " >": ">",
    "std::__cxx11::basic_string<char, std::char_traits<char>, std::allocator<char>>": "text",
    "std::basic_string_view<char, std::char_traits<char>>": "text",
    "(anonymous namespace)::": "",
    "(unsigned short)": "",
    "unsigned long": "u64",
    "unsigned int": "u32",
    "unsigned short": "u16",
    "unsigned char": "u8",
    "tallyhost::": "",
    "std::": "",
    "th::": "",
}

Encoding = tuple[str, tuple[str, ...]]  # A name, and its fields or alternatives.


def split(arguments: str) -> list[str]:
    parts, depth = [""], 0
    for char in arguments:
        depth += (char in "<(") - (char in ">)")
        if char == "," and depth == 0:
            parts.append("")
        else:
            parts[-1] += char
    return [part.strip() for part in parts]


def shorten(kind: str) -> str:
    """Leaves out what does not decide the bytes. A variant is named by its first alternative, and has its own line."""
    template = re.fullmatch(r"([\w:]+)<(.*)>", kind)
    if template is None:
        return kind
    name = template[1]
    kept = {"variant": 1, "vector": 1, "map": 2}.get(name)
    return f"{name}<{', '.join(map(shorten, split(template[2])[:kept]))}>"


def of_program(program: Path) -> set[Encoding]:
    symbols = subprocess.run(["llvm-nm-19", "--demangle", program], capture_output=True, text=True, check=True).stdout
    found: set[Encoding] = set()
    for marker, arguments in re.findall(r"::(kFieldsOf|kTakenAs)<(.*)>$", symbols, re.MULTILINE):
        plain = arguments
        for long, short in SPELLINGS.items():
            plain = plain.replace(long, short)
        name, *fields = split(plain)
        if marker == "kTakenAs":
            found.add((f"message {fields[0]}", (shorten(name), shorten(fields[1]))))
        elif not name.startswith(DERIVED):
            fields = split(name.removeprefix("variant<")[:-1]) if name.startswith("variant<") else fields
            found.add((shorten(name), tuple(map(shorten, fields))))
    return found


def of_build(folder: Path) -> set[Encoding]:
    return of_program(folder / "bin" / "tallyhost") | of_program(folder / "bin" / "tallyhost-follow")


def spell(encodings: set[Encoding]) -> str:
    return "".join(f"{name} = {', '.join(fields)}\n" for name, fields in sorted(encodings))


def of_level(level: int) -> set[Encoding]:
    lines = (line.partition(" = ") for line in (RECORDS / f"{level}.txt").read_text().splitlines())
    return {(name, tuple(split(fields))) for name, _, fields in lines}


def carried_into(level: int) -> set[Encoding]:
    """Those of the level before that this one must still read, under their present names."""

    def rename(text: str) -> str:
        return re.sub(r"[\w:]+", lambda name: RENAMED.get(level, {}).get(name[0], name[0]), text)

    kept = (encoding for encoding in of_level(level - 1) if not encoding[0].startswith(RETIRED.get(level, ())))
    return {(rename(name), tuple(map(rename, fields))) for name, fields in kept}


def broken(before: set[Encoding], after: set[Encoding], level: int) -> set[Encoding]:
    """Those that the level has changed other than by further alternatives, or by fields of Since<level> at the end."""

    def extends(old: Encoding, new: Encoding) -> bool:
        (name, fields), more = old, new[1][len(old[1]) :]
        may_grow = name.startswith("variant<") or all(field.startswith(f"Since<{level}u,") for field in more)
        return new[0] == name and new[1][: len(fields)] == fields and may_grow

    return {old for old in before - after if not any(extends(old, new) for new in after)}


if __name__ == "__main__":
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    listed = spell(of_build(Path(__file__).parents[2] / "build"))
    with (RECORDS / f"{int(sys.argv[1])}.txt").open("x") as record:
        record.write(listed)
