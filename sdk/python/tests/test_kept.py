"""What a write keeps of the stored JSON."""

import pytest

from sluice._values.kept import with_stored_parts


@pytest.mark.parametrize("order", ["ab", "abc", "cab", "ba"])
def test_an_item_keeps_its_stored_text_and_gains_the_members_that_are_written(order):
    def lines(names, spell, **more):
        return [{"name": spell(name), "taxes": [{"rate": 7, **more}], **more} for name in names]

    written, known = (lines(names, str, currency="EUR") for names in (order, "ab"))
    kept = with_stored_parts(written, lines("ab", str.upper), known)
    assert kept == lines(order, lambda name: name if name == "c" else name.upper(), currency="EUR")
