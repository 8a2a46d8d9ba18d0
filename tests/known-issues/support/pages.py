"""Finding and damaging a value in a node's pages."""

from pathlib import Path

from verdict import give_up


def files_with(directory: str, value: str) -> list[Path]:
    return [file for file in Path(directory).glob("**/pages*") if file.is_file() and value.encode() in file.read_bytes()]


def damage(directory: str, value: str) -> None:
    """Changes every copy of the value. The node must be stopped."""
    if not (files := files_with(directory, value)):
        give_up("the value is in no page")
    for file in files:
        with file.open("r+b") as pages:
            contents, place = pages.read(), -1
            while (place := contents.find(value.encode(), place + 1)) >= 0:
                pages.seek(place)
                pages.write(b"\0")
