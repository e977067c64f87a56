def test_ship_moves_every_unit(t):
    t.call("pack", {"pallet": "1", "units": ["a", "b"]}, company = "maker")
    t.assert_equal(t.call("ship", {"pallet": "1", "to": "hospital"}, company = "maker").value, 2)
    t.assert_equal([t.get("unit/a"), t.get("unit/b")], ["hospital", "hospital"])
    t.assert_contains(t.expect_refusal("ship", {"pallet": "1", "to": "maker"}, company = "maker"), "another company's")

def test_unknown_pallet_is_refused(t):
    t.assert_contains(t.expect_refusal("ship", {"pallet": "1", "to": "hospital"}), "no such pallet")
