DISPATCH = "8fca4d406ff3cfba3729a618738d77af5ff34e01956b43990d39ff7d1bb08092"  # as in inventory_test.star
CASE = {"case": "C1", "lot": "L1", "packs": ["P1", "P2"], "dispatch": DISPATCH}
SENDER = {"company": "maker", "collection": "maker+distributor-a"}
RECEIVER = dict(SENDER, company = "distributor-a")
NOW = 1893456000  # the default time of t.call

def release_lot(t):
    t.put("lot/L1", "released", collection = "all")
    t.put_json("heartbeat/time", NOW, collection = "all")

def ship_case(t):
    release_lot(t)
    t.call("ship", CASE, **SENDER)

def test_case_is_shipped_and_received_once(t):
    t.assert_contains(t.expect_refusal("receive", CASE, **RECEIVER), "not in transit")
    ship_case(t)
    t.assert_contains(t.expect_refusal("ship", CASE, **SENDER), "already shipped")
    t.call("receive", dict(CASE, packs = ["P2", "P1"]), **RECEIVER)
    t.assert_contains(t.expect_refusal("receive", CASE, **RECEIVER), "not in transit")

def test_only_released_lots_ship(t):
    t.assert_equal(t.expect_refusal("ship", CASE, **SENDER), "the lot is not released")
    t.put("lot/L1", "recalled", collection = "all")
    t.assert_equal(t.expect_refusal("ship", CASE, **SENDER), "the lot is recalled")

def test_contents_are_checked(t):
    ship_case(t)
    for scanned in [dict(CASE, packs = ["P1"]), dict(CASE, lot = "L2")]:
        t.assert_contains(t.expect_refusal("receive", scanned, **RECEIVER), "contents differ")

def test_caller_is_checked(t):
    t.assert_contains(t.expect_refusal("ship", CASE, **RECEIVER), "only the sender")
    ship_case(t)
    t.assert_contains(t.expect_refusal("receive", CASE, **SENDER), "only the receiver")

def test_stale_recalls_block_the_step(t):
    release_lot(t)
    for time in [NOW + 61, NOW - 61]:
        for reason in [None, " ", True]:
            args = dict(CASE, override_reason = reason)
            t.assert_contains(t.expect_refusal("ship", args, time = time, **SENDER), "a recall may be missing")
    t.assert_equal(t.call("ship", CASE, time = NOW + 60, **SENDER).events, [])

def test_override_is_recorded_and_skips_no_known_recall(t):
    release_lot(t)
    args = dict(CASE, override_reason = "confirmed by phone")
    t.put("lot/L1", "recalled", collection = "all")
    t.assert_equal(t.expect_refusal("ship", args, time = NOW + 61, **SENDER), "the lot is recalled")
    t.put("lot/L1", "released", collection = "all")
    events = t.call("ship", args, time = NOW + 61, client = "ana", **SENDER).events
    expected = {"lot": "L1", "reason": "confirmed by phone", "client": "ana", "time": NOW + 61, "heartbeat_time": NOW}
    t.assert_equal(events, [("recall_check_overridden", expected)])
    t.assert_equal(t.get_json("override/case/C1"), expected)

def test_cancellation_excludes_a_later_shipment(t):
    release_lot(t)
    t.assert_contains(t.expect_refusal("cancel_shipment", CASE, **RECEIVER), "only the sender")
    t.call("cancel_shipment", CASE, **SENDER)
    t.call("cancel_shipment", CASE, **SENDER)
    t.assert_equal(t.expect_refusal("ship", CASE, **SENDER), "the case is cancelled")
    t.assert_contains(t.expect_refusal("receive", CASE, **RECEIVER), "not in transit")

def test_only_a_dispatched_case_ships(t):
    release_lot(t)
    for args in [dict(CASE, dispatch = None), dict(CASE, case = "C2"), dict(CASE, packs = ["P1", "P3"])]:
        t.assert_contains(t.expect_refusal("ship", args, **SENDER), "dispatch_case")
    t.assert_contains(t.expect_refusal("ship", CASE, company = "maker", collection = "maker+distributor-b"), "dispatch_case")

def test_sender_is_not_bound_to_its_private_stock(t):
    """The sender's stock is its own statement, so a digest that it computes without dispatch_case passes. No other company's does."""
    release_lot(t)

    # The SHA-256 of ["maker+distributor-a","C2","L1",["P1","P2"]], which has no secret.
    forged = dict(CASE, case = "C2", dispatch = "5f2e9f8b3676b19dda7fc14c2900cc8159ca9c0d5a08a7fa0bd44a03dec377b9")
    t.assert_contains(t.expect_refusal("ship", forged, **RECEIVER), "only the sender ships")
    t.call("ship", forged, **SENDER)
    t.assert_equal(t.get_json("shipment/C2")["status"], "in_transit")
